package pgtable

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"
)

// The application's DDL locks a table before its partitions. pg_partition_tree keeps a lock on each partition but none
// on the table, so a query that then locks the table could make that DDL fail with a deadlock.

// BuildPartitionTree returns a FROM item named tree, with the relid, level and isleaf of the table or index whose OID
// is the expression root, and of each of its partitions. Unlike pg_partition_tree, it takes no lock.
func BuildPartitionTree(root string) string {
	return `(WITH RECURSIVE member(relid, level, isleaf) AS (
  SELECT oid, 0, relkind NOT IN ('p', 'I') FROM pg_class WHERE oid = ` + root + `
  UNION ALL
  SELECT child.oid, level + 1, child.relkind NOT IN ('p', 'I') FROM member
  JOIN pg_inherits ON inhparent = relid AND NOT inhdetachpending
  JOIN pg_class child ON child.oid = inhrelid AND child.relispartition) TABLE member) tree`
}

// QueryWithTableLock is QueryStructs for a query that takes tableOID and locks partitions, as
// pg_get_partition_constraintdef does. It locks the table first.
func QueryWithTableLock[T any](
	ctx context.Context, connection *pgx.Conn, query string, tableOID uint32,
) (results []T, err error) {
	const lockTable = "DO $$BEGIN EXECUTE format('LOCK ONLY %%s IN ACCESS SHARE MODE', %d::oid::regclass); END$$"
	batch := &pgx.Batch{}
	batch.Queue(fmt.Sprintf(lockTable, tableOID))
	batch.Queue(query, tableOID).Query(func(rows pgx.Rows) (err error) {
		results, err = pgx.CollectRows(rows, pgx.RowToStructByPos[T])
		return err
	})
	err = connection.SendBatch(ctx, batch).Close()
	return results, err
}
