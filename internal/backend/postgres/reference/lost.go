package reference

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/apply"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgddl"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/conn"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/snapshot"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// After the source has lost commits, a copy can have the only version of a reference row, and a write side can have
// rows that refer to it. While a shard is cut over, the source refuses a delete from a table that a co-located one
// refers to. So a row of such a table that only a write side has is a lost insert, and is inserted into the source
// again, with the reference rows that it needs. The source's confirmation does that before the application may insert
// into any of those tables, and the Join repeats it. The Join saves every other difference in lost_write, and fails if
// it would leave an orphan on a write side.

const (
	insertMissingRows = `MERGE INTO {table} stored USING {rows} ON {match}
	WHEN NOT MATCHED THEN INSERT ({columns}) OVERRIDING SYSTEM VALUE VALUES ({given})`
	// advanceSequence is formatted with the literal of a sequence's name, and the column that it fills.
	advanceSequence = `SELECT setval(seqrelid, highest) FROM pg_sequence,
		(SELECT max(given.%[2]s)::int8 AS highest FROM {rows}) inserted
	WHERE seqrelid = %[1]s::regclass AND seqincrement > 0
		AND highest BETWEEN coalesce(pg_sequence_last_value(seqrelid), seqstart) AND seqmax`
)

// prepareJoinAfterLoss is PrepareJoin for a copy that has commits which the source has lost.
func (c *Copy) prepareJoinAfterLoss(
	ctx context.Context, state *change.State, position uint64,
) (func(*meta.Transaction) error, error) {
	if len(meta.ListOwnedShards(state)) > 0 {
		if err := c.restoreLostInserts(ctx); err != nil {
			return nil, fmt.Errorf("restore the lost reference rows from %s: %w", c.store.Name, err)
		}
	}
	if err := c.allowSourceInserts(ctx); err != nil {
		return nil, err
	}
	expected, err := c.source.readVisible(ctx, nil, position)
	return func(t *meta.Transaction) error { return c.replaceLostRows(ctx, t, expected.Values) }, err
}

// allowSourceInserts ends the refusal that follows a failed restoration from this copy.
func (c *Copy) allowSourceInserts(ctx context.Context) error {
	return meta.ChangeFlags(ctx, c.source.store, meta.FormatLostReferencesFlag(c.store.Shards[0]).BuildDelete())
}

// RestoreLostInserts gives the source the lost rows that shard has. Neither store has to be confirmed.
func (s *Source) RestoreLostInserts(ctx context.Context, shard int) error {
	if c := s.shards[shard].Load(); c != nil {
		return c.restoreLostInserts(ctx)
	}
	return nil
}

// restoreLostInserts gives the source the result of findLostRows.
func (c *Copy) restoreLostInserts(ctx context.Context) error {
	source := c.source.store
	return source.Binder.ConnectBound(ctx, source.Pools.Application, func(connection *pgx.Conn, bound *meta.Binding) error {
		pending, err := c.findLostRows(ctx, connection, bound)
		if err != nil {
			return err
		}
		// A rejected row may refer to one that was inserted after it.
		for previousCount := len(pending) + 1; len(pending) < previousCount; {
			var rejected []change.Row
			for table, rows := range bound.PartitionByTable(pending) {
				tableRejected, err := c.insertIntoSource(ctx, connection, table, rows, rowsPerStatement)
				if err != nil {
					return err
				}
				rejected = append(rejected, tableRejected...)
			}
			previousCount, pending = len(pending), rejected
		}
		return nil
	})
}

// insertIntoSource inserts rows as the application does, partLength at a time, and returns those that are rejected.
func (c *Copy) insertIntoSource(
	ctx context.Context, connection *pgx.Conn, table *meta.Binding, rows []change.Row, partLength int,
) (rejected []change.Row, err error) {
	for part := range slices.Chunk(rows, partLength) {
		batch := &pgx.Batch{}
		for _, statement := range listRestoreStatements(table.Table) {
			if err := meta.QueueRowArray(batch, table.ExpandFragments(statement), table.NewCodec(), part); err != nil {
				return nil, err
			}
		}
		switch err := connection.SendBatch(ctx, batch).Close(); {
		case err == nil:
			c.store.Options.Logger.Warn("restored reference rows that the source had lost",
				"store", c.store.Name, "table", table.Table.Name, "row_count", len(part))
		case !conn.IsRejectedRow(err):
			return nil, err
		case len(part) == 1:
			rejected = append(rejected, part...)
		default:
			partRejected, err := c.insertIntoSource(ctx, connection, table, part, (len(part)+1)/2)
			if err != nil {
				return nil, err
			}
			rejected = append(rejected, partRejected...)
		}
	}
	return rejected, nil
}

// listRestoreStatements begins with the sequences, so that even the id of a rejected row is not generated again.
func listRestoreStatements(table *pgtable.Table) (statements []string) {
	for _, column := range table.Columns {
		if column.Sequence != "" && slices.Contains(integerOIDs, column.BaseOID) {
			statements = append(statements,
				fmt.Sprintf(advanceSequence, pgtable.QuoteLiteral(column.Sequence), pgtable.Quote(column.Name)))
		}
	}
	return append(statements, insertMissingRows)
}

var integerOIDs = []uint32{pgtype.Int2OID, pgtype.Int4OID, pgtype.Int8OID}

// replaceLostRows is replaceRows that first saves what it changes.
func (c *Copy) replaceLostRows(ctx context.Context, t *meta.Transaction, expected map[string][]byte) error {
	stored, err := snapshot.ReadReferenceValues(ctx, t.Connection, t.Binding, nil)
	if err != nil {
		return err
	}
	rows := listDifferences(stored, expected, true)
	replaced, added := meta.PartitionRows(rows, func(row *change.Row) bool {
		return stored[string(row.Key)] != nil
	})
	// The copy has no tombstones, and may instead have missed the insert of an added row.
	err = errors.Join(apply.QueueLostWrites(t, "put", meta.ListKeys(replaced)),
		apply.QueueLostWrites(t, "possible delete", meta.ListKeys(added)))
	if err != nil {
		return err
	}
	if err := c.writeRows(ctx, t, rows); err != nil || len(meta.ListOwnedShards(t.State.State)) == 0 {
		return err
	}
	for table := range t.PartitionByTable(replaced) {
		if err := c.checkChildren(ctx, t, table.Table); err != nil {
			return err
		}
	}
	return nil
}

// checkChildren returns Halted if a row of a co-located table refers to a row that parent lacks. The writes of parent
// have waited for the transactions that were adding such rows.
func (c *Copy) checkChildren(ctx context.Context, t *meta.Transaction, parent *pgtable.Table) error {
	const findOrphan = `SELECT ROW(%[1]s)::text FROM %[2]s child
		WHERE num_nulls(%[1]s) = 0 AND NOT EXISTS (SELECT FROM %[3]s parent WHERE %[4]s) LIMIT 1`
	foreignKeys, err := listForeignKeys(ctx, c.store, t.Connection, "is_valid")
	if err != nil {
		return err
	}
	for _, key := range foreignKeys {
		if key.ParentRoot != parent.OID {
			continue
		}
		orphans, err := pgtable.QueryValues[string](ctx, t.Connection, fmt.Sprintf(findOrphan,
			pgtable.QuoteColumns("child.", key.ChildColumns), key.ChildRelation, key.ParentRelation, key.JoinCondition))
		if err != nil {
			return err
		}
		if len(orphans) > 0 {
			return failure.New(failure.Halted, "%s: the source has lost row %s of reference table %s, to which foreign key "+
				"%q refers. To resume, write that row on the source, or change the rows that refer to it",
				c.store.Name, orphans[0], parent.Name, key.Name)
		}
	}
	return nil
}

func listForeignKeys(
	ctx context.Context, store *meta.Store, connection *pgx.Conn, condition string,
) ([]pgddl.ForeignKey, error) {
	query := store.Expand("SELECT * FROM {meta}.list_foreign_keys() WHERE " + condition)
	return pgtable.QueryStructs[pgddl.ForeignKey](ctx, connection, query)
}
