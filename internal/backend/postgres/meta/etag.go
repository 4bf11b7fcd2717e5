package meta

import (
	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// FirstTotalPosition is where the total table's log starts. The positions below it are content versions.
const FirstTotalPosition = 1 << 40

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

// liveRow is what a table knows about the last write of a row.
type liveRow struct {
	// Entry is zero unless the row has a current one.
	Entry    VersionEntry
	WriterID uint32
}

// LiveRows is the result of the statement SelectLiveRows.
type LiveRows struct {
	Rows map[string]liveRow
}

// GetVersion returns the version of a live row on its write side, which is in epoch. A condition may also name the version
// that the table showed as a sink, so the result is expected if that is the entry's.
func (l *LiveRows) GetVersion(key, value []byte, epoch uint32, expected change.Version) change.Version {
	entry := l.Rows[string(key)].Entry
	if entry.Version != expected && entry.IsFromPlainSQL(epoch) {
		entry.Version = change.Version{}
	}
	return ResolveVersion(entry.Version, key, value)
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
	live := &LiveRows{Rows: make(map[string]liveRow, len(keys))}
	if err := b.QueueKeys(batch, b.SelectLiveRows, keys); err != nil || len(keys) == 0 {
		return live, err
	}
	batch.QueuedQueries[batch.Len()-1].Query(func(rows pgx.Rows) error {
		var key []byte
		var row liveRow
		fields := []any{&key, &row.WriterID, &row.Entry.Epoch, &row.Entry.Position, &row.Entry.IsExact}
		_, err := pgx.ForEachRow(rows, fields, func() error {
			live.Rows[string(key)] = row
			return nil
		})
		return err
	})
	return live, nil
}
