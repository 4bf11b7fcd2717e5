package search

import (
	"bytes"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/tablesplit/tablesplit/internal/backend/search/segment"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

const (
	prefetchWorkerCount = 32
	// Each read from the disk pays for prefetching keysPerDiskRead keys, and up to maxPrefetchCredit are saved up.
	keysPerDiskRead, maxPrefetchCredit = 8, 1024
)

// keyPrefetcher looks up the keys of batches in parallel before they are applied, while lookups wait for the disk.
// Apply makes them one after the other under the partition's mutex, which limits an index that is not in the page cache
// to a few thousand changes a second. Only Apply uses it.
type keyPrefetcher struct{ credit int }

func (f *keyPrefetcher) addDiskReads(readCount int) {
	f.credit = min(f.credit+keysPerDiskRead*readCount, maxPrefetchCredit)
}

func (f *keyPrefetcher) prefetchKeys(p *partition, commands []decodedCommand) error {
	if f.credit == 0 {
		return nil
	}
	keys := listChangedKeys(commands)
	if len(keys) < 2 {
		return nil
	}
	var diskReadCount atomic.Int64
	err := p.readView(func(whole *view) error {
		// The largest run is the most likely to have a key.
		slices.SortFunc(whole.runs, func(a, b []partView) int { return len(b) - len(a) })
		var workers errgroup.Group
		for assigned := range slices.Chunk(keys, 1+len(keys)/prefetchWorkerCount) {
			workers.Go(func() error {
				return guardReads(func() error {
					diskReadCount.Add(int64(whole.lookUpKeys(assigned)))
					return nil
				})
			})
		}
		return workers.Wait()
	})
	f.credit = max(0, min(f.credit-len(keys)+keysPerDiskRead*int(diskReadCount.Load()), maxPrefetchCredit))
	return err
}

func listChangedKeys(commands []decodedCommand) (keys [][]byte) {
	for _, command := range commands {
		if batch, isBatch := command.message.(*change.Batch); isBatch {
			for i := range batch.Records {
				if batch.Records[i].IsRow() {
					keys = append(keys, batch.Records[i].Key)
				}
			}
		}
	}
	return keys
}

// lookUpKeys reads what index.findRow will, and returns the number of reads that went to the disk.
func (v *view) lookUpKeys(keys [][]byte) int {
	reader := segment.AcquireReader()
	defer reader.Release()
	for _, key := range keys {
		hash := segment.HashKey(key)
		for _, parts := range v.runs {
			i := searchPartViews(parts, key)
			if i == len(parts) || bytes.Compare(parts[i].part.segment.GetFirstKey(), key) > 0 {
				continue
			}
			reader.Select(parts[i].part.segment)
			if _, isFound := reader.FindRow(key, hash, parts[i].masked.rows); isFound {
				break
			}
		}
	}
	return reader.TakeDiskUsage().ReadCount
}
