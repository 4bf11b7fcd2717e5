package rowstore

import (
	"context"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
	"github.com/tablesplit/tablesplit/internal/system/admission"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// maxQueuedPages is the fingerprint pages that wait to be sent, about one range's.
const maxQueuedPages = 32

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
			(&change.FingerprintPage{Fingerprints: fingerprints}).Encode(page)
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
		send := admission.NewWork(ctx, getComparisonClass(comparison)).WrapSender(send)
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

// getComparisonClass favors a comparison by key, since more of its rows change while it waits.
func getComparisonClass(comparison *change.Comparison) admission.Class {
	if len(comparison.Keys) > 0 {
		return admission.Urgent
	}
	return admission.Bulk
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
	work := admission.NewWork(ctx, getComparisonClass(comparison))
	differ := change.NewDiffer(comparison, func(page []change.Fingerprint) error {
		return work.Wait(func() error { return emit(page) })
	})
	batch := fingerprintBatchPool.Get().(*fingerprintBatch)
	defer fingerprintBatchPool.Put(batch)
	batch.work = work
	batch.hashesColumns = len(comparison.Keys) > 0
	if err := work.Run(func() error { return batch.readRows(layers, comparison, differ) }); err != nil {
		return change.ComparisonResult{}, err
	}
	result, err := differ.Finish(snapshots)
	t.engine.metrics.comparedRows.Add(float64(result.RowCount))
	return result, err
}

// fingerprintBatch hashes a batch of deferredRows.
type fingerprintBatch struct {
	deferredRows
	rows       []hashedRow
	projection []byte
	// hashesColumns asks for Fingerprint.ColumnHashes, and cells is the buffer for them.
	hashesColumns bool
	cells         [][]byte
}

var fingerprintBatchPool = sync.Pool{New: func() any { return new(fingerprintBatch) }}

type hashedRow struct {
	change.Fingerprint
	isDeleted bool
}

// readRows passes the rows of comparison's keys or range to differ.
func (b *fingerprintBatch) readRows(layers *layerSnapshot, comparison *change.Comparison, differ *change.Differ) error {
	b.rows = b.rows[:0]
	b.receive = func(index int, row *change.Row) { b.rows[index] = b.hashRow(row, comparison.WithProjection) }
	addRow := func(key []byte, iterator rowIterator) (bool, error) {
		b.rows = append(b.rows, hashedRow{})
		if _, err := b.addRow(key, iterator); err != nil || !b.isFull() {
			return true, err
		}
		return true, b.flushBatch(differ)
	}
	if len(comparison.Keys) == 0 {
		return b.visitRange(layers, comparison.Range, addRow, func() (bool, error) { return true, b.flushBatch(differ) })
	}
	return b.useCursor(layers, change.KeyRange{}, func(cursor *rowCursor) (err error) {
		for i := 0; i < len(comparison.Keys) && err == nil; i++ {
			var iterator rowIterator
			if iterator, err = cursor.seekKey(comparison.Keys[i]); iterator != nil {
				_, err = addRow(comparison.Keys[i], iterator)
			}
		}
		if err != nil {
			return err
		}
		return b.flushBatch(differ)
	})
}

func (b *fingerprintBatch) hashRow(row *change.Row, withProjection bool) hashedRow {
	hashed := hashedRow{isDeleted: row.Deleted, Fingerprint: change.Fingerprint{
		Shard: row.Shard, Key: row.Key, Version: row.Version, Hash: change.HashRow(row.Key, row.Value),
	}}
	if withProjection && !row.Deleted {
		b.projection = b.cursor.patcher.schema.GetLatest().AppendProjection(b.projection[:0], row.Value)
		hashed.ProjectedHash = change.HashRow(row.Key, b.projection)
	}
	if b.hashesColumns && !row.Deleted {
		hashed.ColumnHashes, b.cells = hashColumns(b.cursor.patcher.schema, row, b.cells)
	}
	return hashed
}

// hashColumns reuses the storage of cells, and returns it.
func hashColumns(tableSchema *schema.Schema, row *change.Row, cells [][]byte) (change.ColumnHashes, [][]byte) {
	cells, err := tableSchema.GetLatest().DecodeCells(cells, row.Key, row.Value)
	if err != nil {
		clear(cells) // A malformed row then differs in its key columns, which are never NULL.
	}
	return change.HashColumns(cells), cells
}

// flushBatch passes the live rows to differ in key order, and empties the batch.
func (b *fingerprintBatch) flushBatch(differ *change.Differ) error {
	err := b.fetchValues()
	for i := 0; i < len(b.rows) && err == nil; i++ {
		if row := &b.rows[i]; !row.isDeleted && differ.Includes(row.Shard) {
			err = differ.Add(row.Fingerprint)
		}
	}
	b.startBatch()
	b.rows = b.rows[:0]
	return err
}
