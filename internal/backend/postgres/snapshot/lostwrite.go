package snapshot

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// ReadStoredRows implements change.RowReplica.
func (p primary) ReadStoredRows(ctx context.Context, keys [][]byte) (rows []change.Row, err error) {
	_, err = p.views.read(ctx, readForComparison, readScope{keys: keys}, func(v *view) (err error) {
		rows, err = v.readKeys(ctx, keys)
		return err
	})
	return slices.DeleteFunc(rows, func(row change.Row) bool { return row.Deleted }), err
}

// ScanStreamedWrites passes each row and tombstone of a sink that scan matches to receive. It finds them by
// their entries in row_version, which every streamed change has.
func (r *ViewReader) ScanStreamedWrites(
	ctx context.Context, scan *change.LostWriteScan, receive func([]change.Row) error,
) error {
	const pageLength = 4096
	const query = "SELECT key, shard, epoch, position FROM {meta}.row_version WHERE key > $1 ORDER BY key LIMIT $2"
	for lastKey, isLast := []byte{}, false; !isLast; {
		var rows []change.Row
		_, err := r.read(ctx, readForComparison, readScope{}, func(v *view) error {
			if v.Binding == nil {
				isLast = true
				return nil
			}
			var keys [][]byte
			var entry change.Row
			versions := map[string]change.Version{}
			entries, _ := v.connection.Query(ctx, r.store.Expand(query), lastKey, pageLength)
			columns := []any{&entry.Key, &entry.Shard, &entry.Version.Epoch, &entry.Version.Position}
			tag, err := pgx.ForEachRow(entries, columns, func() error {
				if scan.Matches(entry.Shard, entry.Version) {
					keys, versions[string(entry.Key)] = append(keys, entry.Key), entry.Version
				}
				return nil
			})
			if err != nil {
				return err
			}
			lastKey, isLast = entry.Key, tag.RowsAffected() < pageLength
			rows, err = v.readKeys(ctx, keys)
			for i := range rows {
				rows[i].Version = versions[string(rows[i].Key)]
			}
			return err
		})
		if err != nil {
			return err
		}
		if err := receive(rows); err != nil {
			return err
		}
	}
	return nil
}
