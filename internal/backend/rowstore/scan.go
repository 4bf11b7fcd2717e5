package rowstore

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"math"
	"slices"
	"sync"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
	"github.com/tablesplit/tablesplit/internal/system/admission"
)

// rowPageBytes is the size of a page of scanned rows. It fits the CPU's cache on both sides.
const rowPageBytes = 128 << 10

// exportPageBytes is large enough to pay for opening a cursor per page.
const exportPageBytes = 1 << 20

var bufferPool = sync.Pool{New: func() any { return new(wire.Writer) }}

// rowPageWriter encodes a change.RowPage row by row. It leaves room in front for the count.
type rowPageWriter struct {
	out                 *wire.Writer
	rowCount, pageBytes int
	send                func([]byte) error
}

func (w *rowPageWriter) add(row *change.Row) error {
	if w.rowCount == 0 {
		w.out.Buffer = append(w.out.Buffer[:0], make([]byte, binary.MaxVarintLen32)...)
	}
	w.rowCount++
	if row.Encode(w.out); len(w.out.Buffer) < w.pageBytes {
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
	layers, err := t.openLayerSnapshot()
	if err != nil {
		return result, err
	}
	defer closeQuietly(layers)
	if result.Snapshots, err = layers.view.state.ListSnapshots(scan.Shards, !isExport); err != nil {
		return result, err
	}
	result.HistoryID = layers.view.state.ComputeHistoryID(scan, result.Snapshots, 0)
	var isIncluded [change.MaxShardCount]bool
	for _, snapshot := range result.Snapshots {
		if err := layers.view.state.CheckCaughtUp(snapshot.Shard); err != nil {
			return result, err
		}
		if isIncluded[snapshot.Shard] = true; !layers.view.state.FindShard(snapshot.Shard).Copied.Covers(scan.Range) {
			return result, failure.New(failure.NotReady, "the range of shard %d is not copied yet", snapshot.Shard)
		}
	}
	// The next send fails once the call has ended.
	work := admission.NewWork(context.Background(), admission.Bulk)
	pages := rowPageWriter{out: bufferPool.Get().(*wire.Writer), pageBytes: rowPageBytes, send: work.WrapSender(send)}
	defer bufferPool.Put(pages.out)
	readaheadBytes := cmp.Or(scan.MaxBytes, math.MaxInt) / 4
	if isExport {
		// An application may read slowly, so an export closes its cursor while it sends.
		pages.pageBytes, readaheadBytes = math.MaxInt, min(readaheadBytes, exportPageBytes/4)
	}
	byteCount := 0
	for remaining, isFinished := scan.Range, false; !isFinished && err == nil; {
		isFinished = true
		rowCount := 0
		addRow := func(row *change.Row) (bool, error) {
			switch {
			case !isIncluded[row.Shard]:
				return true, nil
			case scan.MaxBytes != 0 && byteCount >= scan.MaxBytes:
				result.Range.End = bytes.Clone(row.Key)
				return false, nil
			case pages.rowCount > 0 && len(pages.out.Buffer) >= exportPageBytes:
				remaining.Start, isFinished = bytes.Clone(row.Key), false
				return false, nil
			}
			byteCount, rowCount = byteCount+len(row.Key)+len(row.Value), rowCount+1
			return true, pages.add(row)
		}
		if isExport {
			// The oldest Work goes first, and an export can last for hours.
			work = admission.NewWork(context.Background(), admission.Bulk)
		}
		err = work.Run(func() error { return layers.visitRows(work, remaining, readaheadBytes, addRow) })
		if t.engine.metrics.scannedRows.Add(float64(rowCount)); err == nil {
			err = pages.flush()
		}
	}
	return result, err
}

// readPatch sends the rows of keys as encoded RowPages, and returns the snapshots of their shards, which the table must own.
func (t *table) readPatch(keys [][]byte, send func([]byte) error) (change.ScanResult, error) {
	var result change.ScanResult
	if len(keys) == 0 {
		return result, nil
	}
	layers, err := t.openLayerSnapshot()
	if err != nil {
		return result, err
	}
	defer closeQuietly(layers)
	shards := make([]int, len(keys))
	for i, key := range keys {
		shards[i] = t.engine.computeShard(key)
	}
	state := &layers.view.state
	if result.Snapshots, err = state.ListSnapshots(slices.Compact(slices.Sorted(slices.Values(shards))), true); err != nil {
		return result, err
	}
	pages := rowPageWriter{out: bufferPool.Get().(*wire.Writer), pageBytes: rowPageBytes, send: send}
	defer bufferPool.Put(pages.out)
	if err := layers.visitKeys(keys, func(row *change.Row) error {
		if row.Shard, shards = shards[0], shards[1:]; row.Deleted {
			row.Version = state.GetCheckpoint(state.FindShard(row.Shard))
		}
		return pages.add(row)
	}); err != nil {
		return result, err
	}
	return result, pages.flush()
}

func (e *Engine) computeShard(key []byte) int {
	return e.options.Schema.ComputeShard(key, e.options.ShardCount)
}
