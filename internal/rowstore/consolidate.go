package rowstore

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tablesplit/tablesplit/internal/wait"
)

const (
	// defaultMaxBaseFileCount is the number of files in the base layer above which small ones are merged.
	defaultMaxBaseFileCount = 1024
	// maxMergedBytes bounds the input of one merge. It is below the target size of the files in the last level.
	maxMergedBytes = 24 << 20
	minMergedCount = 4
	// fullMergeRate is the bytes per second at which files are merged when there are fullRateFactor times too many.
	// Below that the rate falls with the square of the count, so that a table of moderate size is hardly rewritten.
	fullMergeRate  = 32 << 20
	fullRateFactor = 8
)

// consolidateBaseFiles merges one run of small files in the base layer, if that has too many. Each chunk of each shard
// is ingested as a file of the last level, where Pebble rewrites a file only if a newer one overlaps it.
func (e *Engine) consolidateBaseFiles(ctx context.Context) error {
	levels, err := e.base.SSTables()
	if err != nil {
		return err
	}
	files := levels[len(levels)-1]
	if len(files) <= e.options.maxBaseFileCount {
		return nil
	}
	// A chunk that arrived within a merged file's range would make Pebble rewrite that file.
	views := map[string]*view{}
	for _, t := range e.listTables() {
		current := t.view.Load()
		views[string(appendBaseKey(nil, t.id, current.generation, nil))] = current
	}
	run, byteCount := findLongestRun(files, func(previous, next *pebble.SSTableInfo) bool {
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
	if err := e.mergeBaseFiles(ctx, run); err != nil && ctx.Err() == nil {
		return err
	}
	share := min(float64(len(files))/float64(fullRateFactor*e.options.maxBaseFileCount), 1)
	wait.Sleep(ctx, time.Duration(float64(byteCount)/(fullMergeRate*share*share)*float64(time.Second)))
	return nil
}

// findLongestRun returns the most consecutive files that can be joined and have at most maxMergedBytes.
func findLongestRun(
	files []pebble.SSTableInfo, canJoin func(previous, next *pebble.SSTableInfo) bool,
) (longest []pebble.SSTableInfo, longestBytes uint64) {
	start, byteCount := 0, uint64(0)
	for i := range files {
		if i > 0 && !canJoin(&files[i-1], &files[i]) {
			start, byteCount = i, 0
		}
		for byteCount += files[i].Size; byteCount > maxMergedBytes; start++ {
			byteCount -= files[start].Size
		}
		if run := files[start : i+1]; len(run) > len(longest) {
			longest, longestBytes = run, byteCount
		}
	}
	return longest, longestBytes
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
