package rowstore

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"golang.org/x/sync/errgroup"

	"github.com/tablesplit/tablesplit/internal/admission"
	"github.com/tablesplit/tablesplit/internal/change"
	"github.com/tablesplit/tablesplit/internal/wire"
)

const (
	// A fingerprintBatch ends at compareBatchLength rows, or at compareBatchBytes of keys.
	compareBatchLength = 16 << 10
	compareBatchBytes  = 1 << 20
	// maxQueuedPages is the fingerprint pages that wait to be sent, about one range's.
	maxQueuedPages = 32
)

// sendComparison is compareRows with encoded FingerprintPages. Another goroutine sends them, so that a scan does not
// hold its slots while it waits for the network.
func (t *table) sendComparison(ctx context.Context, comparison *change.Comparison, send sender) (result change.ComparisonResult, err error) {
	pages := make(chan *wire.Writer, maxQueuedPages)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		defer close(pages)
		result, err = t.compareRows(ctx, comparison, func(fingerprints []change.Fingerprint) error {
			page := bufferPool.Get().(*wire.Writer)
			page.Buffer = page.Buffer[:0]
			wire.EncodeList(page, fingerprints)
			select {
			case pages <- page:
				return nil
			case <-ctx.Done():
				return ctx.Err()
			}
		})
		return err
	})
	group.Go(func() error {
		for page := range pages {
			if err := send(page.Buffer); err != nil {
				return err
			}
			bufferPool.Put(page)
		}
		return nil
	})
	err = group.Wait()
	return result, err
}

// compareRows runs a Differ over the table's own storage.
func (t *table) compareRows(ctx context.Context, comparison *change.Comparison, emit func([]change.Fingerprint) error) (change.ComparisonResult, error) {
	layers, err := t.openLayerSnapshot()
	if err != nil {
		return change.ComparisonResult{}, err
	}
	defer closeQuietly(layers)
	var snapshots []change.Snapshot
	if len(comparison.Expected) > 0 {
		if snapshots, err = layers.view.state.ListSnapshots(comparison.ListShards(), false); err != nil {
			return change.ComparisonResult{}, err
		}
	}
	// The snapshot is taken before the waits, because each later write is a key that verify has to read again.
	class := admission.Bulk
	if len(comparison.Keys) > 0 {
		class = admission.Urgent
	}
	work := admission.NewWork(ctx, class)
	differ := change.NewDiffer(comparison, func(page []change.Fingerprint) error {
		return work.Wait(func() error { return emit(page) })
	})
	batch := &fingerprintBatch{
		engine: t.engine, differ: differ, withProjection: comparison.WithProjection, work: work,
		batchBuffers: batchBufferPool.Get().(*batchBuffers),
	}
	defer batchBufferPool.Put(batch.batchBuffers)
	defer batch.reset()
	if err := work.Run(func() error { return batch.readRows(ctx, layers, comparison) }); err != nil {
		return change.ComparisonResult{}, err
	}
	result, err := differ.Finish(snapshots)
	t.engine.metrics.comparedRows.Add(float64(result.RowCount))
	return result, err
}

// fingerprintBatch hashes consecutive rows. A range that is written often has its values in dozens of blob files, and Pebble
// keeps the current block of only five. So the batch defers those values, and fetches them file by file.
type fingerprintBatch struct {
	engine         *Engine
	differ         *change.Differ
	withProjection bool
	cursor         *rowCursor
	blobBuffers    block.BufferPool
	work           *admission.Work
	*batchBuffers
}

var batchBufferPool = sync.Pool{New: func() any { return new(batchBuffers) }}

type batchBuffers struct {
	rows     []batchedRow
	deferred []deferredValue
	// order has the blob file (32 bits) and the index of each deferred value.
	order []uint64
	// data has the keys, the handles and the deltas.
	data, projection []byte
}

type batchedRow struct {
	change.Fingerprint
	isDeleted bool
}

type deferredValue struct {
	rowIndex      int
	handle, delta []byte
	fetcher       pebble.LazyFetcher
}

// readRows passes the rows of comparison's keys or range to the Differ.
func (b *fingerprintBatch) readRows(ctx context.Context, layers *layerSnapshot, comparison *change.Comparison) error {
	addRow := func(key []byte, iterator *pebble.Iterator) (bool, error) {
		if err := b.work.AddRow(); err != nil {
			return false, err
		}
		if err := b.add(key, iterator); err != nil || len(b.rows) < compareBatchLength && len(b.data) < compareBatchBytes {
			return true, err
		}
		return true, b.flush()
	}
	keyRange := comparison.Range
	if len(comparison.Keys) > 0 {
		keyRange = change.KeyRange{}
	}
	b.blobBuffers.Init(blobBufferCount)
	defer b.blobBuffers.Release()
	return layers.useCursor(keyRange, func(cursor *rowCursor) (err error) {
		if b.cursor = cursor; len(comparison.Keys) == 0 {
			err = cursor.visitPositions(addRow)
		}
		for i := 0; i < len(comparison.Keys) && err == nil; i++ {
			var iterator *pebble.Iterator
			if iterator, err = cursor.seekKey(comparison.Keys[i]); iterator != nil {
				_, err = addRow(comparison.Keys[i], iterator)
			}
		}
		if err != nil {
			return err
		}
		return b.flush()
	})
}

func (b *fingerprintBatch) add(key []byte, iterator *pebble.Iterator) error {
	b.data = append(b.data, key...)
	b.rows = append(b.rows, batchedRow{Fingerprint: change.Fingerprint{Key: b.data[len(b.data)-len(key):]}})
	value := iterator.LazyValue()
	if value.Fetcher == nil {
		return b.hashRow(&b.rows[len(b.rows)-1], value.ValueOrHandle, b.cursor.delta)
	}
	b.order = append(b.order, uint64(value.Fetcher.BlobFileID)<<32|uint64(len(b.deferred)))
	b.data = append(b.data, b.cursor.delta...)
	delta := b.data[len(b.data)-len(b.cursor.delta):]
	b.deferred = append(b.deferred, deferredValue{rowIndex: len(b.rows) - 1, delta: delta})
	deferred := &b.deferred[len(b.deferred)-1]
	value, b.data = value.Clone(b.data, &deferred.fetcher)
	deferred.handle = value.ValueOrHandle
	return nil
}

func (b *fingerprintBatch) hashRow(batched *batchedRow, stored, delta []byte) error {
	row := change.Row{Key: batched.Key}
	stored, err := b.cursor.patcher.applyDelta(stored, delta)
	if err = cmp.Or(err, decodeStoredRow(stored, &row)); err != nil {
		return b.engine.fail(err)
	}
	batched.Shard, batched.Version, batched.isDeleted, batched.Hash = row.Shard, row.Version, row.Deleted, change.HashRow(row.Key, row.Value)
	if b.withProjection && !row.Deleted {
		b.projection = b.engine.options.Schema.GetLatest().AppendProjection(b.projection[:0], row.Value)
		batched.ProjectedHash = change.HashRow(row.Key, b.projection)
	}
	return nil
}

// flush passes the live rows to the Differ in key order, and empties the batch. The iterators of add must still be open.
func (b *fingerprintBatch) flush() error {
	defer b.reset()
	slices.Sort(b.order)
	for i, entry := range b.order {
		if err := b.work.AddRow(); err != nil {
			return err
		}
		deferred := &b.deferred[uint32(entry)]
		// A file's first value goes through the cache, which then has the file's index for the next batch or range.
		if i == 0 || b.order[i-1]>>32 != entry>>32 {
			setBlobBuffers(&deferred.fetcher, nil)
		} else {
			setBlobBuffers(&deferred.fetcher, &b.blobBuffers)
		}
		value := pebble.LazyValue{ValueOrHandle: deferred.handle, Fetcher: &deferred.fetcher}
		stored, _, err := value.Value(nil)
		if err != nil {
			return b.engine.fail(err)
		}
		if err := b.hashRow(&b.rows[deferred.rowIndex], stored, deferred.delta); err != nil {
			return err
		}
	}
	for i := range b.rows {
		if row := &b.rows[i]; !row.isDeleted && b.differ.Includes(row.Shard) {
			if err := b.differ.Add(row.Fingerprint); err != nil {
				return err
			}
		}
	}
	return nil
}

func (b *batchBuffers) reset() {
	clear(b.deferred)
	b.rows, b.deferred, b.order, b.data = b.rows[:0], b.deferred[:0], b.order[:0], b.data[:0]
}
