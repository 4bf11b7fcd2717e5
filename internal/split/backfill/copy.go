package backfill

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/split/rangejob"
	"github.com/tablesplit/tablesplit/internal/split/verify"
	"github.com/tablesplit/tablesplit/internal/system/admission"
)

// copyRange scans the task's range once, and commits one chunk of as much as fits to each destination.
func copyRange(ctx context.Context, topology *change.Topology, task Task, destinations []*destination) (Result, error) {
	refreshSinks(ctx, destinations)
	writers := make([]change.ChunkWriter, len(destinations))
	indexesByShard := make([][]int, len(task.Owners))
	for i, d := range destinations {
		writers[i] = d.target.Sink.NewChunkWriter()
		for _, shard := range d.shards {
			indexesByShard[shard] = append(indexesByShard[shard], i)
		}
	}
	defer func() {
		for _, writer := range writers {
			if writer != nil {
				writer.Close()
			}
		}
	}()
	budget := newChunkBudget(task, writers)
	// endKey, unless nil, is the first row that the chunks had no room for. Only the scan's end has its snapshots.
	var endKey []byte
	result := Result{ShardRowCounts: make([]int64, len(task.Owners))}
	work := admission.NewWork(ctx, admission.Bulk)
	addRows := func(rows []change.Row) error {
		for i := 0; i < len(rows) && endKey == nil; i++ {
			if err := work.AddRow(); err != nil {
				return err
			}
			row := &rows[i]
			if budget.isFull {
				endKey = bytes.Clone(row.Key)
				break
			}
			if result.RowCount++; result.RowCount%sampleInterval == 0 {
				result.SampleKeys = append(result.SampleKeys, bytes.Clone(row.Key))
			}
			result.ShardRowCounts[row.Shard]++
			result.ByteCount += int64(len(row.Key) + len(row.Value))
			for _, index := range indexesByShard[row.Shard] {
				if d := destinations[index]; d.err == nil && d.target.Keys.Contains(row.Key) {
					d.err = writers[index].Add(row)
					budget.measureWriter(index)
				}
			}
		}
		return nil
	}
	scanned, err := readRange(ctx, topology, task, func(rows []change.Row) error {
		previousBytes := result.ByteCount
		if err := work.Run(func() error { return addRows(rows) }); err != nil {
			return err
		}
		return admission.AdmitTransfer(ctx, admission.Bulk, int(result.ByteCount-previousBytes))
	})
	if err != nil {
		return Result{}, err
	}
	if endKey != nil {
		scanned.Range.End = endKey
	}
	forEachDestination(destinations, func(i int, d *destination) error {
		// A slow target holds only its own chunk in memory.
		defer func() { writers[i].Close(); writers[i] = nil }()
		if task.IsRefill && topology.HasReferences(scanned.Range) {
			if err := verify.RepairReferences(ctx, topology.WithGeneration(task.Generation), d.target); err != nil {
				return err
			}
		}
		return commitChunk(ctx, d.target.Sink, writers[i], task.CommitTimeout, &change.Chunk{
			Range: scanned.Range, Snapshots: rangejob.FilterSnapshots(scanned.Snapshots, d.shards), Generation: task.Generation,
		})
	})
	result.Remaining = change.RangeSet{scanned.Range}.FindMissing(task.Range)
	return result, nil
}

// refreshSinks makes this node learn of a sink's reset, after which that would refuse a chunk in its earlier format.
func refreshSinks(ctx context.Context, destinations []*destination) {
	ctx, cancel := context.WithTimeout(ctx, slowCallTime)
	defer cancel()
	var calls sync.WaitGroup
	for _, d := range destinations {
		calls.Go(func() { _, _ = d.target.Sink.GetState(ctx) }) // The commit reports a sink that does not answer.
	}
	calls.Wait()
}

// readRange is scanOwners. For a refill, it also fails if the scanned replica's peers contradict it.
func readRange(
	ctx context.Context, topology *change.Topology, task Task, receive func([]change.Row) error,
) (scanned change.ScanResult, err error) {
	check := verify.NewScanCheck(topology, task.Owners, task.listShards())
	scanned, err = scanOwners(ctx, topology, task, func(rows []change.Row) error {
		if task.IsRefill {
			return errors.Join(check.AddRows(rows), receive(rows))
		}
		return receive(rows)
	})
	if err != nil || !task.IsRefill {
		return scanned, err
	}
	return scanned, check.Confirm(ctx, scanned)
}

// scanOwners passes the rows of the task's shards to receive in key order, whichever stores own them.
func scanOwners(ctx context.Context, topology *change.Topology, task Task, receive func([]change.Row) error) (change.ScanResult, error) {
	shards := task.listShards()
	scanOwner := func(ctx context.Context, shards []int, receive func([]change.Row) error) (change.ScanResult, error) {
		owner := task.Owners[shards[0]]
		scan := &change.Scan{Range: task.Range, Shards: shards, MaxBytes: task.MaxBytes[owner]}
		result, err := topology.GetStore(owner).Scan(ctx, scan, receive)
		if err != nil {
			return result, fmt.Errorf("scan %s: %w", owner, err)
		}
		return result, nil
	}
	if !slices.ContainsFunc(shards, func(shard int) bool { return task.Owners[shard] != task.Owners[shards[0]] }) {
		return scanOwner(ctx, shards, receive)
	}

	// The rows are buffered, not merged as streams, so no scan waits for another: the owners may share a connection pool.
	merged := change.ScanResult{Range: task.Range}
	var rows []change.Row
	var mutex sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	for _, ownedShards := range rangejob.GroupByOwner(shards, task.Owners) {
		group.Go(func() error {
			var owned []change.Row
			result, err := scanOwner(ctx, ownedShards, func(page []change.Row) error {
				owned = appendClonedRows(owned, page)
				return nil
			})
			mutex.Lock()
			defer mutex.Unlock()
			rows = append(rows, owned...)
			merged.Range, _ = merged.Range.Intersect(result.Range)
			merged.Snapshots = append(merged.Snapshots, result.Snapshots...)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return change.ScanResult{}, err
	}
	rows = slices.DeleteFunc(rows, func(row change.Row) bool { return !merged.Range.EndsAfter(row.Key) })
	slices.SortFunc(rows, func(a, b change.Row) int { return bytes.Compare(a.Key, b.Key) })
	slices.SortFunc(merged.Snapshots, func(a, b change.Snapshot) int { return a.Shard - b.Shard })
	return merged, receive(rows)
}

func appendClonedRows(rows, page []change.Row) []change.Row {
	byteCount := 0
	for i := range page {
		byteCount += len(page[i].Key) + len(page[i].Value)
	}
	buffer := make([]byte, 0, byteCount)
	clone := func(data []byte) []byte {
		buffer = append(buffer, data...)
		return buffer[len(buffer)-len(data) : len(buffer) : len(buffer)]
	}
	for _, row := range page {
		row.Key, row.Value = clone(row.Key), clone(row.Value)
		rows = append(rows, row)
	}
	return rows
}
