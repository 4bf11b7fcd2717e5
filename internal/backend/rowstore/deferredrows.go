package rowstore

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/block"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/system/admission"
)

// A batch of deferredRows ends at maxDeferredCount rows, or at maxDeferredBytes of keys and deltas.
const (
	maxDeferredCount = 16 << 10
	maxDeferredBytes = 1 << 20
)

const (
	// maxCursorAge is when a scan replaces its cursor. An iterator keeps the memtables that are flushed meanwhile, and
	// Pebble takes their size from the block cache. A few throttled scans would leave the lookups no cache at all.
	maxCursorAge = 400 * time.Millisecond
	// The age is checked once per ageCheckRowCount rows.
	ageCheckRowCount = 64
)

// deferredRows reads a batch of a cursor's rows. A range that is written often has its values in hundreds of blob files,
// and Pebble keeps the current block of only five. So the batch defers those values, and fetches them file by file.
type deferredRows struct {
	cursor *rowCursor
	work   *admission.Work
	// receive gets each row or tombstone with its index in the batch, in any order.
	// The key is valid until the next batch, and the value during the call.
	receive     func(index int, row *change.Row)
	blobBuffers block.BufferPool

	rowCount int
	values   []deferredValue
	// order has the blob file (32 bits) and the index of each value.
	order []uint64
	// data has the keys, the handles and the deltas.
	data []byte
}

type deferredValue struct {
	index              int
	key, handle, delta []byte
	fetcher            pebble.LazyFetcher
}

// useCursor is layerSnapshot.useCursor for a cursor whose rows go to addRow.
func (d *deferredRows) useCursor(layers *layerSnapshot, keys change.KeyRange, use func(*rowCursor) error) error {
	d.blobBuffers.Init(blobBufferCount)
	defer func() {
		d.blobBuffers.Release()
		d.startBatch()
		d.cursor = nil
	}()
	return d.work.RunPinned(func() error {
		return layers.useCursor(keys, func(cursor *rowCursor) error {
			d.cursor = cursor
			return use(cursor)
		})
	})
}

// visitRange calls add for each row key in keys, and endBatch before it closes a cursor, until either returns false.
func (d *deferredRows) visitRange(
	layers *layerSnapshot, keys change.KeyRange,
	add func(key []byte, iterator rowIterator) (bool, error), endBatch func() (bool, error),
) (err error) {
	for proceed, hasMoreRows := true, true; proceed && hasMoreRows && err == nil; {
		hasMoreRows = false
		err = d.useCursor(layers, keys, func(cursor *rowCursor) error {
			openedAt, rowCount := time.Now(), 0
			err := cursor.visitPositions(func(key []byte, iterator rowIterator) (_ bool, err error) {
				if rowCount++; rowCount%ageCheckRowCount == 0 && time.Since(openedAt) > maxCursorAge {
					keys.Start, hasMoreRows = bytes.Clone(key), true
					return false, nil
				}
				proceed, err = add(key, iterator)
				return proceed, err
			})
			if err == nil && proceed {
				proceed, err = endBatch()
			}
			return err
		})
	}
	return err
}

func (d *deferredRows) startBatch() {
	clear(d.values)
	d.rowCount, d.values, d.order, d.data = 0, d.values[:0], d.order[:0], d.data[:0]
}

func (d *deferredRows) isFull() bool {
	return d.rowCount >= maxDeferredCount || len(d.data) >= maxDeferredBytes
}

func (d *deferredRows) copyBytes(data []byte) []byte {
	d.data = append(d.data, data...)
	return d.data[len(d.data)-len(data):]
}

// addRow adds the cursor's current row, which is at iterator, and returns its size without the delta.
func (d *deferredRows) addRow(key []byte, iterator rowIterator) (byteCount int, err error) {
	if err := d.work.AddRow(); err != nil {
		return 0, err
	}
	index, value := d.rowCount, iterator.LazyValue()
	d.rowCount++
	if key = d.copyBytes(key); value.Fetcher == nil {
		return value.Len(), d.deliverRow(index, key, value.ValueOrHandle, d.cursor.delta)
	}
	d.order = append(d.order, uint64(value.Fetcher.BlobFileID)<<32|uint64(len(d.values)))
	d.values = append(d.values, deferredValue{index: index, key: key, delta: d.copyBytes(d.cursor.delta)})
	deferred := &d.values[len(d.values)-1]
	value, d.data = value.Clone(d.data, &deferred.fetcher)
	deferred.handle = value.ValueOrHandle
	return value.Len(), nil
}

func (d *deferredRows) deliverRow(index int, key, stored, delta []byte) error {
	row := &d.cursor.row
	row.Key = key
	stored, err := d.cursor.patcher.applyDelta(stored, delta)
	if err = cmp.Or(err, decodeStoredRow(stored, row)); err == nil {
		d.receive(index, row)
	}
	return d.cursor.table.engine.fail(err)
}

// fetchValues delivers the rest of the batch.
func (d *deferredRows) fetchValues() error {
	slices.Sort(d.order)
	for i, entry := range d.order {
		if err := d.work.AddRow(); err != nil {
			return err
		}
		deferred := &d.values[uint32(entry)]
		// A file's first value goes through the cache, which then has the file's index for the next batch or range.
		if i == 0 || d.order[i-1]>>32 != entry>>32 {
			setBlobBuffers(&deferred.fetcher, nil)
		} else {
			setBlobBuffers(&deferred.fetcher, &d.blobBuffers)
		}
		value := pebble.LazyValue{ValueOrHandle: deferred.handle, Fetcher: &deferred.fetcher}
		stored, _, err := value.Value(nil)
		if err != nil {
			return d.cursor.table.engine.fail(err)
		}
		if err := d.deliverRow(deferred.index, deferred.key, stored, deferred.delta); err != nil {
			return err
		}
	}
	return nil
}
