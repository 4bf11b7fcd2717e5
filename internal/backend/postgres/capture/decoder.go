package capture

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/jackc/pglogrepl"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/snapshot"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

// decoder turns pgoutput messages into records. meta.LogHead describes the markers and probes among them.
type decoder struct {
	store       *meta.Store
	tailer      *LogTailer
	bound       *meta.Binding
	tables      *tableSet
	pages       *pager
	progress    *progressReporter
	feedback    *slotFeedback
	partitions  partitionChecker
	provisional *provisionalQueue
	keys        *snapshot.KeyRecorder
	lookups     *lookupBudget

	// Epochs has each shard's epoch at the last marker, indexed by shard.
	Epochs []uint32
	// hasMarker is set by the first marker, for other goroutines.
	hasMarker atomic.Bool
	// probe is the highest probe so far.
	probe uint64
	// decodedLSN is the commit of the last transaction that has all its records.
	decodedLSN pglogrepl.LSN
	newerRows  lookupCache
	merger     transactionMerger
	// startPosition is the position after which the session delivers records.
	startPosition uint64

	// The remaining fields describe the current transaction.
	commitLSN     pglogrepl.LSN
	TransactionID uint32
	kind          byte
	hasHandoff    bool
	endsEpoch     bool
	// isKeyChange means that the last change was an update of a key.
	isKeyChange bool
	// requested are the changes of a row API transaction, until its marker assigns their positions.
	requested []pgtable.Change
	// uncommitted are the plain SQL changes to a table with a deferrable primary key.
	uncommitted pgtable.NetChanges
}

func (d *decoder) decode(ctx context.Context, data []byte) error {
	if len(data) == 0 {
		return nil
	}
	switch pglogrepl.MessageType(data[0]) {
	case pglogrepl.MessageTypeInsert, pglogrepl.MessageTypeUpdate, pglogrepl.MessageTypeDelete:
		return d.decodeChange(ctx, data)
	case pglogrepl.MessageTypeCommit:
		return d.decodeCommit(ctx)
	case pglogrepl.MessageTypeOrigin, pglogrepl.MessageTypeType:
		return nil
	case pglogrepl.MessageTypeStreamAbort:
		// PostgreSQL 18 sends this for a subtransaction of a large aborted transaction, of which it has sent no change.
		return nil
	}
	parsed, err := pglogrepl.Parse(data)
	switch message := parsed.(type) {
	case *pglogrepl.BeginMessage:
		d.commitLSN, d.TransactionID, d.kind, d.requested = message.FinalLSN, message.Xid, 0, d.requested[:0]
		d.pages.transaction = cmp.Or(d.pages.transaction, uint64(message.FinalLSN))
		d.progress.addCommit(decodedCommit{message.Xid, d.pages.position})
		return d.provisional.confirmBefore(message.FinalLSN)
	case *pglogrepl.RelationMessage:
		return d.decodeRelation(ctx, message)
	case *pglogrepl.TruncateMessage:
		if d.kind != meta.MessageReplicated && d.pages.position != 0 {
			return d.haltUntilResumed(d.findTruncatedTable(message), "was truncated", "the sinks are then repaired to match the table")
		}
	case *pglogrepl.LogicalDecodingMessage:
		if message.Transactional && message.Prefix == d.bound.MessagePrefix && len(message.Content) > 0 {
			return d.decodeMessage(ctx, message.Content[0], message.Content[1:])
		}
	}
	return err
}

// decodeCommit ends a transaction. One with a handoff record does not wait for the page interval.
func (d *decoder) decodeCommit(ctx context.Context) error {
	err := d.uncommitted.Drain(func(changes []pgtable.Change) error { return d.addPlainChanges(ctx, changes) })
	if err != nil {
		return err
	}
	if d.merger.continuesAfter(d.commitLSN) {
		if !d.endsEpoch {
			return nil
		}
		// A sink needs a Release before the changes of later epochs, so it cannot apply them in one commit.
		if d.pages.position > d.startPosition {
			return d.dropSlot(ctx, "a key change without its TOAST values, of a row that changed again after a handoff")
		}
	}
	d.decodedLSN, d.merger, d.endsEpoch = d.commitLSN, transactionMerger{}, false
	d.pages.commit()
	if !d.hasHandoff && !d.pages.isPartial {
		return nil
	}
	d.hasHandoff = false
	return d.pages.flush()
}

func (d *decoder) decodeMessage(ctx context.Context, kind byte, content []byte) (err error) {
	d.kind = kind
	if kind == meta.MessageMarker {
		err = d.decodeMarker(ctx, content)
	} else if kind == meta.MessageProbe && len(content) == 8 {
		d.probe = max(d.probe, binary.BigEndian.Uint64(content))
	}
	if err == nil && kind != meta.MessageReplicated && kind != meta.MessageRequests {
		err = d.keys.FlushKeys(ctx)
	}
	// A probe before the first marker is answered at that marker.
	if err == nil && d.pages.position != 0 {
		d.progress.addProbe(d.probe, d.pages.position, d.pages.displaced)
	}
	return err
}

// halt delivers the transactions before the event, and returns Halted.
func (d *decoder) halt(table *meta.Binding, event, advice string) error {
	if err := d.pages.flush(); err != nil {
		return err
	}
	return failure.New(failure.Halted, "table %s of %s %s. To resume, %s",
		table.Table.QuotedName(), d.store.Name, event, advice)
}

func (d *decoder) haltUntilResumed(table *meta.Binding, event, effect string) error {
	return d.halt(table, event, "run SELECT "+d.store.Metadata+".resume_stream() in its database; "+effect)
}

func (d *decoder) findTruncatedTable(message *pglogrepl.TruncateMessage) *meta.Binding {
	for _, relation := range message.RelationIDs {
		if table := d.tables.byRelation[relation]; table != nil {
			return table.Binding
		}
	}
	return d.bound
}

func (d *decoder) decodeChange(ctx context.Context, data []byte) error {
	relation := pgtable.GetRelationID(data)
	table := d.tables.byRelation[relation]
	if d.kind == meta.MessageReplicated && d.provisional.hasUndecided() && table != nil {
		// A repair can write a row without a record in any log, so a replicated change supersedes nothing.
		if changes, err := table.changes.Parse(data); err != nil || slices.ContainsFunc(changes, d.provisional.isUndecided) {
			return d.dropSlot(ctx, "an update without its TOAST values, of a row that has since had another write side")
		}
	}
	if d.kind == meta.MessageReplicated || d.pages.position == 0 && d.kind != meta.MessageRequests {
		return nil
	}
	if isPartOfTable, err := d.partitions.checkRelation(ctx, table, relation, d.TransactionID); err != nil {
		return err
	} else if !isPartOfTable {
		return d.dropSlot(ctx, "a change of a partition that was detached or dropped since")
	}
	changes, err := table.changes.Parse(data)
	if errors.Is(err, pgtable.ErrNarrowIdentity) && table.Table.PartitionKey != "" {
		return d.dropSlot(ctx, "a change of a new partition from before its replica identity was set")
	} else if err != nil {
		return d.halt(table.Binding, "has a change that cannot be read: "+err.Error(), d.store.GetResumeAdvice())
	}
	d.provisional.supersede(changes)
	d.isKeyChange = len(changes) > 1
	if d.kind == meta.MessageRequests {
		d.requested = append(d.requested, changes...)
		return nil
	}
	if !table.Table.HasDeferrableKey() {
		return d.addPlainChanges(ctx, changes)
	}
	for _, plain := range changes {
		if err := d.uncommitted.Add(plain); err != nil {
			return err
		}
	}
	return nil
}

// dropSlot makes the sinks rejoin and be repaired, because the log has something that cannot be replayed.
func (d *decoder) dropSlot(ctx context.Context, cause string) error {
	if err := (meta.LogHead{Store: d.store, Pool: d.store.Pools.Application}).Execute(ctx, "SELECT {meta}.drop_slot()"); err != nil {
		return err
	}
	return failure.New(failure.Truncated, "the log of %s has %s", d.store.Name, cause)
}

func (d *decoder) addPlainChanges(ctx context.Context, changes []pgtable.Change) error {
	for _, plain := range changes {
		record := change.Record{Shard: d.bound.ComputeShard(plain.Key)}
		record.Version.Epoch = d.getEpoch(record.Shard)
		if !d.isWriteSide(record.Shard, record.Version.Epoch) {
			return d.haltUntilResumed(d.bound.FindTable(plain.Key), "has a change that bypassed the fence triggers",
				"it enables them again")
		}
		d.keys.AddChange(plain)
		if err := d.SetRow(ctx, &record, plain, meta.PlainStride); err != nil {
			return err
		}
		if err := d.pages.addRecord(record, meta.PlainStride); err != nil {
			return err
		}
	}
	return nil
}

// getEpoch returns 0 for change.ReferenceShard, which has no handoffs.
func (d *decoder) getEpoch(shard int) uint32 {
	if shard == change.ReferenceShard {
		return 0
	}
	return d.Epochs[shard]
}

func (d *decoder) isWriteSide(shard int, epoch uint32) bool {
	if shard == change.ReferenceShard {
		return d.store.Options.Log == change.TotalLog
	}
	return epoch != 0 && change.OwnerLog(shard, epoch) == d.store.Options.Log
}

// SetRow makes record, which takes the position after stride, the put or the delete of row. If row lacks values and
// a later change has replaced it, record becomes a partial update, which a complete sink fills from its own row.
// It stays as it is if row lacks values and precedes the tail's start.
func (d *decoder) SetRow(ctx context.Context, record *change.Record, row pgtable.Change, stride uint64) error {
	if len(row.UnchangedColumns) == 0 {
		record.Kind, record.Key, record.Value = change.RecordPut, row.Key, row.Value
		if row.IsDelete {
			record.Kind = change.RecordDelete
		}
		d.merger.removeKey(row.Key)
		return nil
	}
	// A key change before the tail's start needs its lookup, because the start can lie within the merged transactions.
	isBeforeStart := d.pages.position+stride <= d.pages.page.Through
	if isBeforeStart && !d.isKeyChange {
		d.merger.removeKeyOfWriter(row.Key, d.TransactionID)
		return nil
	}
	reader := toastReader{d.store, d.bound.FindTable(row.Key), &d.newerRows}
	stored, isSuperseded, err := reader.findUpdatedRow(ctx, row, d.TransactionID)
	if err != nil {
		return err
	}
	hasOwnWriter := stored.writerID == d.TransactionID
	if hasOwnWriter && !isSuperseded {
		d.merger.removeKey(row.Key)
	} else if d.isKeyChange || d.merger.hasKey(row.Key) {
		d.merger.addKey(row.Key, stored)
		d.provisional.needsCommit = true
	}
	if isBeforeStart {
		return nil
	}
	d.lookups.addLookup(isSuperseded, hasOwnWriter)
	if isSuperseded {
		setPartialUpdate(record, row)
		return d.recordNewerRow(ctx, row.Key, stored, d.getEpoch(record.Shard))
	}
	record.Kind, record.Key, record.Value = change.RecordPut, row.Key, stored.value
	if hasOwnWriter {
		return nil
	}
	position, err := d.pages.findNextPosition(stride)
	if err != nil {
		return err
	}
	d.provisional.add(row, position, stored.readLSN)
	return nil
}

func setPartialUpdate(record *change.Record, row pgtable.Change) {
	record.Kind, record.KeptColumns = change.RecordReceipt, row.UnchangedColumns
	record.Key, record.Value = row.Key, row.Value
}

// recordNewerRow makes sure that the log will deliver stored, which has replaced an update of key in epoch.
func (d *decoder) recordNewerRow(ctx context.Context, key []byte, stored storedRow, epoch uint32) error {
	if stored.epoch != epoch {
		return d.dropSlot(ctx, "an update without its TOAST values, of a row that has since had another write side")
	}
	if _, isCached := d.newerRows.findRow(key, d.TransactionID); isCached {
		return nil
	}
	d.newerRows.addRow(key, stored)
	// The later change may be an asynchronous commit, which a crash would lose. This commit flushes it.
	return d.progress.writeProgress(ctx, readerProgress{})
}

func (d *decoder) decodeMarker(ctx context.Context, content []byte) error {
	const positionBytes = 16
	payloadOffset := positionBytes + 4*len(d.store.Shards)
	if len(content) < payloadOffset {
		return failure.New(failure.Corrupt, "a marker in the log of %s has only %d bytes", d.store.Name, len(content))
	}
	base, head := binary.BigEndian.Uint64(content), binary.BigEndian.Uint64(content[8:])
	skipped := meta.Jump{Start: d.pages.findLastPosition(base), End: base}
	if d.pages.position != 0 && head-base < change.MinJump && d.tailer.Slot.cursors.hasCursorWithin(skipped) {
		return d.dropSlot(ctx, "lost commits that a sink has applied")
	}
	isAtBase, err := d.pages.beginMarker(base, head)
	if err != nil {
		return err
	}
	d.hasMarker.Store(true)
	if isAtBase {
		d.feedback.addAnchor(anchor{d.commitLSN, base})
	}
	for i, shard := range d.store.Shards {
		d.Epochs[shard] = binary.BigEndian.Uint32(content[positionBytes+4*i:])
	}
	err = d.addMarkerRecords(ctx, content[payloadOffset:], !isAtBase)
	if err == nil {
		err = d.pages.advanceTo(head)
	}
	if err == nil {
		// What remains was changed by the user's triggers.
		err = d.addPlainChanges(ctx, d.requested)
	}
	d.requested = slices.Delete(d.requested, 0, len(d.requested))
	return err
}

// addMarkerRecords leaves in d.requested the last change of each key that has no record in payload.
func (d *decoder) addMarkerRecords(ctx context.Context, payload []byte, isDisplaced bool) (err error) {
	// A group has no such table. The row API checks the constraints before its marker, so the key is unique again.
	if d.bound.Table.HasDeferrableKey() {
		d.requested = pgtable.ReduceChanges(d.requested)
	}
	// The last change to a key stands. It differs from the request if the user's triggers or the column types altered the row.
	lastIndexes := make(map[string]int, len(d.requested))
	for i, requested := range d.requested {
		lastIndexes[string(requested.Key)] = i
	}
	for in := wire.NewReader(payload); in.Len() > 0; {
		var record change.Record
		if record.Decode(in); in.Err() != nil {
			return failure.New(failure.Corrupt, "the marker at position %d of log %s is malformed", d.pages.position, d.store.Name)
		}
		if record.IsRow() {
			index, isChanged := lastIndexes[string(record.Key)]
			delete(lastIndexes, string(record.Key))
			// A trigger can give the key of a delete another row, which its tombstone lists only until that is collected.
			if isChanged && record.Kind == change.RecordDelete {
				d.keys.AddChange(d.requested[index])
			}
			record.Kind, record.Key, record.Value = change.RecordReceipt, nil, nil
			if isChanged {
				err = d.SetRow(ctx, &record, d.requested[index], 1)
			}
		}
		if isDisplaced {
			d.pages.displaced = d.pages.position + 1
		}
		if err == nil {
			err = d.pages.addRecord(record, 1)
		}
		if err != nil {
			return err
		}
		d.hasHandoff = d.hasHandoff || record.IsHandoff()
		d.endsEpoch = d.endsEpoch || record.Kind == change.RecordRelease || record.Kind == change.RecordSkip
	}
	remaining := d.requested[:0]
	for i, requested := range d.requested {
		if index, isRemaining := lastIndexes[string(requested.Key)]; isRemaining && index == i {
			remaining = append(remaining, requested)
		}
	}
	d.requested = remaining
	return nil
}
