package postgres

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/change"
	"github.com/tablesplit/tablesplit/internal/failure"
	"github.com/tablesplit/tablesplit/internal/postgres/pgtable"
)

// uniqueIndex is an index that a replicated row can violate. Expressions and Predicate are SQL.
type uniqueIndex struct{ Name, Expressions, Predicate string }

const uniqueIndexesQuery = `
SELECT relname::text, (SELECT string_agg(pg_get_indexdef(indexrelid, n, false), ', ' ORDER BY n) FROM generate_series(1, indnkeyatts) n),
  coalesce(pg_get_expr(indpred, indrelid), 'true')
FROM pg_index JOIN pg_class c ON c.oid = indexrelid WHERE indrelid = $1 AND indisunique AND indimmediate AND indisvalid`

// removeStaleConflicts deletes the rows that have a unique value of one of rows, in the same shard, while that awaits a repair.
// The write side has the same index, so such a row was deleted or changed in the gap. The repair cannot
// correct it first, because it waits for the stream, and takes one range at a time.
func (s *Store) removeStaleConflicts(ctx context.Context, t *transaction, rows []change.Row) error {
	isWritten := make(map[string]bool, len(rows))
	for _, row := range rows {
		isWritten[string(row.Key)] = true
	}
	for i := range t.state.Shards {
		shard := &t.state.Shards[i]
		if !shard.Stale || !s.hasLog() || s.getPeer(shard.Shard) == nil {
			continue
		}
		live := slices.DeleteFunc(slices.Clone(rows), func(row change.Row) bool { return row.Deleted || row.Shard != shard.Shard })
		if len(live) == 0 {
			continue
		}
		indexes, err := t.listSharedUniqueIndexes(ctx, s.getPeer(shard.Shard))
		if err != nil {
			return err
		}
		t.markReplicated()
		var removed [][]byte
		for _, index := range indexes {
			statement := fmt.Sprintf(`DELETE FROM %[1]s stored WHERE %[2]s AND %[7]s.compute_shard(%[3]s::text) = %[4]d
				AND (%[5]s) IN (SELECT %[5]s FROM (SELECT %[8]s FROM unnest($1::%[1]s[]) sent) given WHERE %[2]s) RETURNING %[6]s`, t.Table.QuotedName(), "("+index.Predicate+")",
				pgtable.Quote(t.Schema.Definition().ShardKey), shard.Shard, index.Expressions, t.BuildKeyExpression("stored"), s.metadata, t.Table.BuildComputedColumns())
			if err := queueRowArray(t.batch, statement, t.NewCodec(), live); err != nil {
				return err
			}
			t.batch.QueuedQueries[t.batch.Len()-1].Query(func(result pgx.Rows) (err error) {
				removed, err = pgx.AppendRows(removed, result, pgx.RowTo[[]byte])
				return err
			})
		}
		if err := t.flush(ctx); err != nil {
			return err
		}
		for _, key := range removed {
			if shard.Copied.Contains(key) && !isWritten[string(key)] {
				return failure.New(failure.Halted, "%s rejects a row that has a unique value of row %s: rebuild it", s.name, t.Schema.FormatKey(key))
			}
		}
		// An entry without a row would be a tombstone, and the row may exist with another value.
		t.batch.Queue(s.expand("DELETE FROM {meta}.row_version WHERE key = ANY($1)"), removed)
	}
	return nil
}

// listSharedUniqueIndexes returns the unique indexes of t's table that peer has too, by name.
func (t *transaction) listSharedUniqueIndexes(ctx context.Context, peer *Store) ([]uniqueIndex, error) {
	var peerIndexes []uniqueIndex
	err := peer.connectBound(ctx, peer.applicationPool, func(connection *pgx.Conn, bound *binding) (err error) {
		peerIndexes, err = pgtable.QueryStructs[uniqueIndex](ctx, connection, uniqueIndexesQuery, bound.Table.OID)
		return err
	})
	if err != nil {
		return nil, err
	}
	indexes, err := pgtable.QueryStructs[uniqueIndex](ctx, t.connection, uniqueIndexesQuery, t.Table.OID)
	return slices.DeleteFunc(indexes, func(index uniqueIndex) bool {
		return !slices.ContainsFunc(peerIndexes, func(other uniqueIndex) bool { return other.Name == index.Name })
	}), err
}
