package meta

import (
	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// A write side shows no version, only a change.ETag, whose two parts depend on who wrote the row:
//
//	Writer       Version                        Validator
//	The row API  that of its row_version entry  the hash of the contents, for after an abort, which drops the entry
//	Any other    the hash of the contents       the TupleID, for after a migration, which changes that hash
//
// The Version outlasts a handoff in both cases.

// FirstTotalPosition is where the total table's log starts. The positions below it are content versions.
const FirstTotalPosition = change.ContentPositionLimit

// ComputeContentVersion returns the version of a row that has no entry of its own: one that predates the split, or that
// plain SQL wrote. It is the same in every copy, changes with the contents, and is below that of every log record.
func ComputeContentVersion(key, value []byte) change.Version {
	return change.Version{Epoch: change.InitialEpoch, Position: 2 + change.HashRow(key, value)%(FirstTotalPosition-2)}
}

// HasImplicitVersion reports whether a copied row needs no entry.
func HasImplicitVersion(row change.Row) bool {
	return row.Version == initialVersion || row.Version == ComputeContentVersion(row.Key, row.Value)
}

const (
	// IsCurrentEntry is a condition on the entry v of the row named stored. Plain SQL writes no entry, so one describes
	// its row only if the same transaction wrote both.
	// The transaction that restores a dump writes both too, and proves nothing. An older dump has no restore_marker.
	IsCurrentEntry = `(v.xmin = stored.xmin AND v.xmin <> ALL(ARRAY(SELECT xmin FROM {meta}.restore_marker
		UNION ALL SELECT xmin FROM pg_type WHERE oid = '{meta}.row_version'::regtype)))`
)

// tupleIDColumn identifies the write of the row named stored. Transaction ids are used again after commits were lost,
// hence the incarnation.
const tupleIDColumn = `hashtextextended(
	format('%s %s %s', stored.xmin, stored.tableoid, (SELECT {meta}.get_incarnation())), 0)`

// lastWriteColumns are scanned into LastWrite.ListFields. They need the row named stored, with the result of
// pgtable.Mapping.BuildUnmappedValueCondition as has_unmapped_value, and its entry v.
const lastWriteColumns = `v.key IS NOT NULL, ` + IsCurrentEntry + ` IS TRUE,
	coalesce(v.epoch, 0), coalesce(v.position, 0), v.is_exact IS TRUE, stored.has_unmapped_value IS TRUE, ` + tupleIDColumn

// LastWrite is what a table knows about the last write of a row.
type LastWrite struct {
	HasEntry bool
	// IsEntryCurrent means that the entry and the row have one xmin.
	IsEntryCurrent bool
	entry          VersionEntry
	// HasUnmappedValue means that a column which the schema lacks so far has been written. No hash covers that value.
	HasUnmappedValue bool
	// TupleID changes with every write of the row in this table, and not with a column that is added or dropped.
	TupleID int64
	// WriterID is the row's xmin. Only QueueLiveRowRead sets it.
	WriterID uint32
	// BatchVersion is that of a row without an entry which a stream has written. Only the statement ReadRow returns it.
	BatchVersion change.Version
}

// ListFields returns the scan targets for lastWriteColumns.
func (w *LastWrite) ListFields() []any {
	return []any{&w.HasEntry, &w.IsEntryCurrent, &w.entry.Epoch, &w.entry.Position, &w.entry.IsExact, &w.HasUnmappedValue, &w.TupleID}
}

// GetCurrentEntry returns the entry, or zero if it does not describe the row.
func (w LastWrite) GetCurrentEntry() VersionEntry {
	if !w.IsEntryCurrent {
		return VersionEntry{}
	}
	return w.entry
}

// ComputeETag returns the ETag of a live row in a table whose shard is in epoch.
func (w LastWrite) ComputeETag(key, value []byte, epoch uint32, isOwner bool) change.ETag {
	entry := w.GetCurrentEntry()
	if !isOwner && w.entry.Epoch == epoch {
		// Only the stream has written in this epoch, so another xmin comes from a rewrite of the table.
		entry = w.entry
	}
	if !isOwner && w.BatchVersion.Epoch == epoch {
		entry.Version = w.BatchVersion
	}
	if entry.IsZero() || isOwner && entry.IsFromPlainSQL(epoch) {
		return change.ETag{Version: ComputeContentVersion(key, value), Validator: uint64(w.TupleID)}
	}
	return change.ETag{Version: entry.Version, Validator: ComputeContentValidator(key, value)}
}

// ComputeContentValidator returns the validator of a row that the row API has written.
func ComputeContentValidator(key, value []byte) uint64 { return change.HashRow(key, value) | 1 }

// Matches reports whether condition names the present state of a live row on its write side, which is in epoch.
func (w LastWrite) Matches(condition change.ETag, key, value []byte, epoch uint32) bool {
	switch {
	case condition.Version == w.ComputeETag(key, value, epoch, true).Version && !w.HasUnmappedValue:
		return true
	case condition.Version.IsContentHash():
		return condition.Validator == uint64(w.TupleID)
	case w.HasEntry:
		// The table may have shown this version as a sink.
		return condition.Version == w.GetCurrentEntry().Version
	default:
		return condition.Validator == ComputeContentValidator(key, value) && !w.HasUnmappedValue
	}
}

// LiveRows is the result of the statement SelectLiveRows.
type LiveRows struct {
	Rows map[string]LastWrite
}

// IsFromPlainSQL reports whether a write side of before epoch showed the row's content version, which a handoff must keep.
func (e VersionEntry) IsFromPlainSQL(epoch uint32) bool { return !e.IsExact && e.Epoch < epoch }

// ResolveVersion returns entry, or the content version of a row that has none.
func ResolveVersion(entry change.Version, key, value []byte) change.Version {
	if entry.IsZero() {
		return ComputeContentVersion(key, value)
	}
	return entry
}

// QueueLiveRowRead queues SelectLiveRows. When the batch has run, the result has each of keys that has a row.
func (b *Binding) QueueLiveRowRead(batch *pgx.Batch, keys [][]byte) (*LiveRows, error) {
	live := &LiveRows{Rows: make(map[string]LastWrite, len(keys))}
	if err := b.QueueKeys(batch, b.SelectLiveRows, keys); err != nil || len(keys) == 0 {
		return live, err
	}
	batch.QueuedQueries[batch.Len()-1].Query(func(rows pgx.Rows) error {
		var key []byte
		var row LastWrite
		fields := append([]any{&key, &row.WriterID}, row.ListFields()...)
		_, err := pgx.ForEachRow(rows, fields, func() error {
			live.Rows[string(key)] = row
			return nil
		})
		return err
	})
	return live, nil
}
