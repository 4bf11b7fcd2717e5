package rowstore

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/tablesplit/tablesplit/internal/change"
	"github.com/tablesplit/tablesplit/internal/failure"
	"github.com/tablesplit/tablesplit/internal/wire"
)

// rowPageBytes is the size of a page of scanned rows. It fits the CPU's cache on both sides.
const rowPageBytes = 128 << 10

var bufferPool = sync.Pool{New: func() any { return new(wire.Writer) }}

// rowPageWriter encodes a change.RowPage row by row. It leaves room in front for the count.
type rowPageWriter struct {
	out      *wire.Writer
	rowCount int
	send     func([]byte) error
}

func (w *rowPageWriter) add(row *change.Row) error {
	if w.rowCount == 0 {
		w.out.Buffer = append(w.out.Buffer[:0], make([]byte, binary.MaxVarintLen32)...)
	}
	w.rowCount++
	if row.Encode(w.out); len(w.out.Buffer) < rowPageBytes {
		return nil
	}
	return w.flush()
}

func (w *rowPageWriter) flush() error {
	if w.rowCount == 0 {
		return nil
	}
	count := binary.AppendUvarint(nil, uint64(w.rowCount))
	page := w.out.Buffer[binary.MaxVarintLen32-len(count):]
	copy(page, count)
	w.rowCount = 0
	return w.send(page)
}

// scanRows sends encoded RowPages. An export may read a copy, and any other scan needs the write side.
func (t *table) scanRows(scan *change.Scan, isExport bool, send func([]byte) error) (change.ScanResult, error) {
	result := change.ScanResult{Range: scan.Range}
	cursor, err := t.openCursor(scan.Range)
	if err != nil {
		return result, err
	}
	defer cursor.close()
	if result.Snapshots, err = cursor.view.state.ListSnapshots(scan.Shards, !isExport); err != nil {
		return result, err
	}
	var isIncluded [change.MaxShardCount]bool
	for _, snapshot := range result.Snapshots {
		if isIncluded[snapshot.Shard] = true; !cursor.view.state.FindShard(snapshot.Shard).Copied.Covers(scan.Range) {
			return result, failure.New(failure.NotReady, "the range of shard %d is not copied yet", snapshot.Shard)
		}
	}
	pages := rowPageWriter{out: bufferPool.Get().(*wire.Writer), send: send}
	defer bufferPool.Put(pages.out)
	byteCount, rowCount := 0, 0
	err = cursor.visitRange(func(row *change.Row) (bool, error) {
		if !isIncluded[row.Shard] {
			return true, nil
		}
		if scan.MaxBytes != 0 && byteCount >= scan.MaxBytes {
			result.Range.End = bytes.Clone(row.Key)
			return false, nil
		}
		byteCount, rowCount = byteCount+len(row.Key)+len(row.Value), rowCount+1
		return true, pages.add(row)
	})
	t.engine.metrics.scannedRows.Add(float64(rowCount))
	if err != nil {
		return result, err
	}
	return result, pages.flush()
}

// compareRows runs a Differ over the table's own storage.
func (t *table) compareRows(comparison *change.Comparison, emit func([]change.Fingerprint) error) (change.ComparisonResult, error) {
	keys := comparison.Range
	if len(comparison.Keys) > 0 {
		keys = change.KeyRange{}
	}
	cursor, err := t.openCursor(keys)
	if err != nil {
		return change.ComparisonResult{}, err
	}
	defer cursor.close()
	var snapshots []change.Snapshot
	if len(comparison.Expected) > 0 {
		if snapshots, err = cursor.view.state.ListSnapshots(comparison.ListShards(), false); err != nil {
			return change.ComparisonResult{}, err
		}
	}
	differ := change.NewDiffer(comparison, emit)
	var projection []byte
	addRow := func(row *change.Row) (bool, error) {
		if row.Deleted || !differ.Includes(row.Shard) {
			return true, nil
		}
		fingerprint := change.Fingerprint{Shard: row.Shard, Key: row.Key, Version: row.Version, Hash: change.HashRow(row.Key, row.Value)}
		if comparison.WithProjection {
			projection = t.engine.options.Schema.AppendProjection(projection[:0], row.Value)
			fingerprint.ProjectedHash = change.HashRow(row.Key, projection)
		}
		return true, differ.Add(fingerprint)
	}
	if len(comparison.Keys) == 0 {
		err = cursor.visitRange(addRow)
	}
	for i := 0; i < len(comparison.Keys) && err == nil; i++ {
		if err = cursor.seekRow(comparison.Keys[i]); err == nil {
			_, err = addRow(&cursor.row)
		}
	}
	if err != nil {
		return change.ComparisonResult{}, err
	}
	result, err := differ.Finish(snapshots)
	t.engine.metrics.comparedRows.Add(float64(result.RowCount))
	return result, err
}

// readPatch sends the rows of keys as encoded RowPages, and returns the snapshots of their shards, which the table must own.
func (t *table) readPatch(keys [][]byte, send func([]byte) error) (change.ScanResult, error) {
	var result change.ScanResult
	if len(keys) == 0 {
		return result, nil
	}
	cursor, err := t.openCursor(change.KeyRange{})
	if err != nil {
		return result, err
	}
	defer cursor.close()
	shards := make([]int, len(keys))
	for i, key := range keys {
		shards[i] = t.engine.computeShard(key)
	}
	state := &cursor.view.state
	if result.Snapshots, err = state.ListSnapshots(slices.Compact(slices.Sorted(slices.Values(shards))), true); err != nil {
		return result, err
	}
	pages := rowPageWriter{out: bufferPool.Get().(*wire.Writer), send: send}
	defer bufferPool.Put(pages.out)
	for i, key := range keys {
		if err := cursor.seekRow(key); err != nil {
			return result, err
		}
		if cursor.row.Shard = shards[i]; cursor.row.Deleted {
			cursor.row.Version = state.GetCheckpoint(state.FindShard(shards[i]))
		}
		if err := pages.add(&cursor.row); err != nil {
			return result, err
		}
	}
	return result, pages.flush()
}

func (e *Engine) computeShard(key []byte) int {
	return e.options.Schema.ComputeShard(key, e.options.ShardCount)
}
