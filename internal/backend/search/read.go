package search

import (
	"bytes"
	"cmp"
	"context"

	"github.com/tablesplit/tablesplit/internal/backend/search/segment"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
	"github.com/tablesplit/tablesplit/internal/system/admission"
)

const exportPageBytes = 256 << 10

// checkStorage stops the replica if err is Corrupt. It returns err.
func (p *partition) checkStorage(err error) error {
	if failure.Is(err, failure.Corrupt) {
		p.fail(err)
	}
	return err
}

// readView runs read on a view of the whole partition. Apply continues meanwhile.
func (p *partition) readView(read func(whole *view) error) error {
	whole, err := p.acquireView()
	if err != nil {
		return err
	}
	defer whole.release()
	return p.checkStorage(guardReads(func() error { return read(whole) }))
}

// readInBulk is guardReads as the background work of a flush or a merge.
func readInBulk(read func() error) error {
	return admission.NewWork(context.Background(), admission.Compaction).Run(func() error { return guardReads(read) })
}

// copyRow returns the key's row or tombstone. The caller holds the mutex.
func (x *index) copyRow(key []byte) (change.Row, rowLocation, bool) {
	stored, isFound := x.findRow(key, segment.HashKey(key))
	if !isFound {
		return change.Row{}, stored, false
	}
	if stored.part.memtable != nil {
		return stored.part.memtable.rows[stored.row], stored, true
	}
	x.reader.Select(stored.part.segment)
	row := x.reader.GetHeader(stored.row)
	row.Key, row.Value = key, bytes.Clone(x.reader.ReadValue(stored.row))
	return row, stored, true
}

func (p *partition) readRow(read *change.Read) (result change.ReadResult, err error) {
	options := &p.engine.options
	if err := options.Schema.ValidateKey(read.Key); err != nil {
		return result, failure.New(failure.Invalid, "%v", err)
	}
	shard := options.Schema.ComputeShard(read.Key, options.ShardCount)
	err = p.runLocked(func() error {
		if _, err := p.state.ListSnapshots([]int{shard}, read.OwnerOnly); err != nil {
			return err
		}
		if err := p.state.CheckCaughtUp(shard); err != nil {
			return err
		}
		row, _, isFound := p.index.copyRow(read.Key)
		if !isFound {
			return p.state.FindShard(shard).CheckAbsence(read.Key)
		}
		if !row.Deleted {
			result = change.ReadResult{Version: row.Version, Value: row.Value}
			result.AbsentColumns = p.layout.Load().GetSchema().SelectUnprojected(read.ExpectedColumns)
		}
		return nil
	})
	return result, err
}

func newShardSet(shards []int) *[change.MaxShardCount]bool {
	var set [change.MaxShardCount]bool
	for _, shard := range shards {
		set[shard] = true
	}
	return &set
}

// scanRows passes the live rows of shards in keys to receive, in key order, until it returns false.
// With isComparison, their values are those of getComparedValue.
func (p *partition) scanRows(
	whole *view, keys change.KeyRange, shards []change.Snapshot, isComparison bool, receive func(*change.Row) bool,
) error {
	var isSelected [change.MaxShardCount]bool
	for _, snapshot := range shards {
		isSelected[snapshot.Shard] = true
	}
	var row change.Row
	whole.visitRows(keys, func(c *cursor) bool {
		if row = c.readHeader(); row.Deleted || !isSelected[row.Shard] {
			return true
		}
		if c.reader != nil {
			row.Value = c.reader.ReadValue(c.row)
		}
		if isComparison {
			row.Value = c.parts[0].part.getComparedValue(c.row, row.Value)
		}
		return receive(&row)
	})
	return nil
}

func (p *partition) exportRows(
	ctx context.Context, scan *change.Scan, send func([]byte) error,
) (result change.ScanResult, err error) {
	err = p.readView(func(whole *view) error {
		if err := whole.layout.GetSchema().CheckShownColumns(scan.Columns, true); err != nil {
			return failure.New(failure.NotReady, "search/%d: %v", p.number, err)
		}
		result.Range = scan.Range
		if result.Snapshots, err = whole.state.ListSnapshots(scan.Shards, false); err != nil {
			return err
		}
		result.HistoryID = whole.state.ComputeHistoryID(scan, result.Snapshots, 0)
		for _, snapshot := range result.Snapshots {
			if err := whole.state.CheckExport(snapshot.Shard); err != nil {
				return err
			}
			if !whole.state.FindShard(snapshot.Shard).Copied.Covers(scan.Range) {
				return failure.New(failure.NotReady, "the range of shard %d is not copied to search/%d yet", snapshot.Shard, p.number)
			}
		}
		work := admission.NewWork(ctx, admission.Bulk)
		page, byteCount := pageWriter{send: work.WrapSender(send)}, 0
		addRow := func(row *change.Row) bool {
			if scan.MaxBytes > 0 && byteCount >= scan.MaxBytes {
				result.Range.End = bytes.Clone(row.Key)
				return false
			}
			byteCount += len(row.Key) + len(row.Value)
			return page.add(row) == nil && work.AddRow() == nil
		}
		err := work.Run(func() error { return p.scanRows(whole, scan.Range, result.Snapshots, false, addRow) })
		if err != nil {
			return err
		}
		return page.flush()
	})
	return result, err
}

// pageWriter sends rows as change.RowPages. It keeps the first error.
type pageWriter struct {
	send       func([]byte) error
	rows, page wire.Writer
	rowCount   int
	err        error
}

func (w *pageWriter) add(row *change.Row) error {
	row.Encode(&w.rows)
	if w.rowCount++; len(w.rows.Buffer) < exportPageBytes {
		return nil
	}
	return w.flush()
}

func (w *pageWriter) flush() error {
	if w.rowCount > 0 {
		w.page.Int(w.rowCount)
		w.page.Raw(w.rows.Buffer)
		w.err = w.send(w.page.Buffer)
		w.rows.Buffer, w.page.Buffer, w.rowCount = w.rows.Buffer[:0], w.page.Buffer[:0], 0
	}
	return w.err
}

func newFingerprint(row *change.Row) change.Fingerprint {
	hash := change.HashRow(row.Key, row.Value)
	return change.Fingerprint{Shard: row.Shard, Key: row.Key, Version: row.Version, Hash: hash, ProjectedHash: hash}
}

// compareRows ends with ctx. It can wait behind merges for minutes, and its view keeps every file that they replace.
func (p *partition) compareRows(
	ctx context.Context, comparison *change.Comparison, emit func([]change.Fingerprint) error,
) (change.ComparisonResult, error) {
	work := admission.NewWork(ctx, admission.Bulk)
	differ := change.NewDiffer(comparison, func(page []change.Fingerprint) error {
		return work.Wait(func() error { return emit(page) })
	})
	var snapshots []change.Snapshot
	var err, addErr error
	addRow := func(row *change.Row) bool {
		if addErr == nil && !row.Deleted && differ.Includes(row.Shard) {
			addErr = cmp.Or(differ.Add(newFingerprint(row)), work.AddRow())
		}
		return addErr == nil
	}
	if len(comparison.Keys) == 0 {
		err = p.readView(func(whole *view) (err error) {
			if snapshots, err = whole.state.ListSnapshots(comparison.ListShards(), false); err != nil {
				return err
			}
			return work.Run(func() error {
				if err := whole.checkSegments(work, comparison.Range); err != nil {
					return err
				}
				return p.scanRows(whole, comparison.Range, snapshots, true, addRow)
			})
		})
	} else {
		var rows []change.Row
		rows, snapshots, err = p.copyRows(comparison)
		for i := range rows {
			addRow(&rows[i])
		}
	}
	if err != nil {
		return change.ComparisonResult{}, err
	} else if addErr != nil {
		return change.ComparisonResult{}, addErr
	}
	return differ.Finish(snapshots)
}

// copyRows returns the stored rows and tombstones of comparison.Keys, from one snapshot.
func (p *partition) copyRows(comparison *change.Comparison) (rows []change.Row, snapshots []change.Snapshot, err error) {
	err = p.runLocked(func() error {
		for _, key := range comparison.Keys {
			if row, stored, isFound := p.index.copyRow(key); isFound {
				row.Value = stored.part.getComparedValue(stored.row, row.Value)
				rows = append(rows, row)
			}
		}
		snapshots, err = p.state.ListSnapshots(comparison.ListShards(), false)
		return err
	})
	return rows, snapshots, err
}
