package rowstore

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// defaultMaxBaseFileCount is the number of files in the base layer above which small ones are merged.
	defaultMaxBaseFileCount = 2048
	// maxMergedBytes bounds the input of one merge. It is below the target size of the files in the last level.
	maxMergedBytes = 24 << 20
	minMergedCount = 4
	// The bytes per second at which files are merged rise with the square of the excess files, up to fullExcessFactor
	// times the limit. A table of moderate size is thus hardly rewritten.
	minMergeRate, maxMergeRate = 256 << 10, 32 << 20
	fullExcessFactor           = 2
)

// consolidator merges small files in the base layer. Each chunk of each shard is ingested as a file
// of the last level, where Pebble rewrites a file only if a newer one overlaps it.
type consolidator struct {
	engine *Engine
	// writtenBytes is the cost of the merge that started at mergedAt.
	// Pending deletions can extend a merge far beyond the chosen files.
	writtenBytes uint64
	mergedAt     time.Time
}

func (c *consolidator) isMergeDue(fileCount int) bool {
	limit := c.engine.options.maxBaseFileCount
	share := min(float64(fileCount-limit)/float64(fullExcessFactor*limit), 1)
	rate := max(maxMergeRate*share*share, minMergeRate)
	return fileCount > limit && rate*time.Since(c.mergedAt).Seconds() >= float64(c.writtenBytes)
}

// mergeSmallFiles merges one run of files, if that is due.
func (c *consolidator) mergeSmallFiles(ctx context.Context) error {
	e := c.engine
	before := e.base.Metrics().Total()
	if !c.isMergeDue(int(before.TablesCount)) {
		return nil
	}
	levels, err := e.base.SSTables()
	if err != nil {
		return err
	}
	files := levels[len(levels)-1]
	// A chunk that arrived within a merged file's range would make Pebble rewrite that file.
	views := map[string]*view{}
	for _, t := range e.listTables() {
		current := t.view.Load()
		views[string(appendBaseKey(nil, t.id, current.generation, nil))] = current
	}
	run := findLongestRun(files, func(previous, next *pebble.SSTableInfo) bool {
		end, start := previous.Largest.UserKey, next.Smallest.UserKey
		if min(len(end), len(start)) <= basePrefixBytes || !bytes.HasPrefix(start, end[:basePrefixBytes]) {
			return false
		}
		current := views[string(end[:basePrefixBytes])]
		return current != nil && current.hasCopied(end[basePrefixBytes:], start[basePrefixBytes:])
	})
	if len(run) < minMergedCount {
		return nil
	}
	c.mergedAt = time.Now()
	if err := e.mergeBaseFiles(ctx, run); err != nil && ctx.Err() == nil {
		return err
	}
	c.writtenBytes = e.base.Metrics().Total().TableBytesCompacted - before.TableBytesCompacted
	return nil
}

// findLongestRun returns the most consecutive files that can be joined and have at most maxMergedBytes.
func findLongestRun(
	files []pebble.SSTableInfo, canJoin func(previous, next *pebble.SSTableInfo) bool,
) (longest []pebble.SSTableInfo) {
	start, byteCount := 0, uint64(0)
	for i := range files {
		if i > 0 && !canJoin(&files[i-1], &files[i]) {
			start, byteCount = i, 0
		}
		for byteCount += files[i].Size; byteCount > maxMergedBytes; start++ {
			byteCount -= files[start].Size
		}
		if run := files[start : i+1]; len(run) > len(longest) {
			longest = run
		}
	}
	return longest
}

// mergeBaseFiles compacts a new file that overlaps all of files. That file deletes a shortened and an extended row key.
// They belong to no row, because no row key is the prefix of another.
func (e *Engine) mergeBaseFiles(ctx context.Context, files []pebble.SSTableInfo) error {
	first, last := files[0].Largest.UserKey, files[len(files)-1].Smallest.UserKey
	start, end := first[:len(first)-1], append(slices.Clone(last), 0)
	batch := e.base.NewBatch()
	defer closeQuietly(batch)
	if err := errors.Join(batch.Delete(start, nil), batch.Delete(end, nil), batch.Commit(pebble.NoSync)); err != nil {
		return err
	}
	return e.base.Compact(ctx, start, end, false)
}
