package postgres

import (
	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// firstTotalPosition is where the total table's log starts. The positions below it are content versions.
const firstTotalPosition = 1 << 40

// computeContentVersion returns the version of a row that has no entry of its own: one that predates the split, or that
// plain SQL wrote. It is the same in every copy, changes with the contents, and is below that of every log record.
func computeContentVersion(key, value []byte) change.Version {
	return change.Version{Epoch: change.InitialEpoch, Position: 2 + change.HashRow(key, value)%(firstTotalPosition-2)}
}

// hasImplicitVersion reports whether a copied row needs no entry.
func hasImplicitVersion(row change.Row) bool {
	return row.Version == initialVersion || row.Version == computeContentVersion(row.Key, row.Value)
}

const (
	isFormat1Column = "(SELECT format_version = 1 FROM {meta}.store)"
	// isCurrentEntry is a condition on the entry v of the row named stored. Plain SQL writes no entry, so one describes
	// its row only if the same transaction wrote both. The triggers of format 1 keep every entry current.
	// The transaction that restores a dump writes both too, and proves nothing. An older dump has no restore_marker.
	isCurrentEntry = `(v.xmin = stored.xmin AND v.xmin <> ALL(ARRAY(SELECT xmin FROM {meta}.restore_marker
		UNION ALL SELECT xmin FROM pg_type WHERE oid = '{meta}.row_version'::regtype)) OR ` + isFormat1Column + ")"
)

// liveRow is what a table knows about the last write of a row.
type liveRow struct {
	// entry is zero unless the row has a current one.
	entry    versionEntry
	writerID uint32
}

// liveRows is the result of the statement selectLiveRows.
type liveRows struct {
	rows      map[string]liveRow
	isFormat1 bool
}

// getVersion returns the version of a live row on its write side, which is in epoch. A condition may also name the version
// that the table showed as a sink, so the result is expected if that is the entry's.
func (l *liveRows) getVersion(key, value []byte, epoch uint32, expected change.Version) change.Version {
	entry := l.rows[string(key)].entry
	if entry.Version != expected && !l.isFormat1 && entry.isFromPlainSQL(epoch) {
		entry.Version = change.Version{}
	}
	return resolveVersion(entry.Version, l.isFormat1, key, value)
}

// isFromPlainSQL reports whether a write side of before epoch showed the row's content version, which a handoff must keep.
func (e versionEntry) isFromPlainSQL(epoch uint32) bool { return !e.isExact && e.Epoch < epoch }

func resolveVersion(entry change.Version, isFormat1 bool, key, value []byte) change.Version {
	switch {
	case !entry.IsZero():
		return entry
	case isFormat1:
		return initialVersion
	default:
		return computeContentVersion(key, value)
	}
}

// queueLiveRowRead queues selectLiveRows. When the batch has run, the result has each of keys that has a row.
func (b *binding) queueLiveRowRead(batch *pgx.Batch, keys [][]byte) (*liveRows, error) {
	live := &liveRows{rows: make(map[string]liveRow, len(keys))}
	if err := b.queueKeys(batch, b.selectLiveRows, keys); err != nil || len(keys) == 0 {
		return live, err
	}
	batch.QueuedQueries[batch.Len()-1].Query(func(rows pgx.Rows) error {
		var key []byte
		var row liveRow
		fields := []any{&key, &row.writerID, &row.entry.Epoch, &row.entry.Position, &row.entry.isExact, &live.isFormat1}
		_, err := pgx.ForEachRow(rows, fields, func() error {
			live.rows[string(key)] = row
			return nil
		})
		return err
	})
	return live, nil
}
