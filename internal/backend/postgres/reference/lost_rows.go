package reference

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgddl"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/snapshot"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// referenceKey is a foreign key between two reference tables, which it names by their numbers in the group.
type referenceKey struct {
	ChildNumber, ParentNumber   int
	ChildColumns, ParentColumns []string
}

const referenceKeysQuery = `SELECT child.table_number AS child_number, parent.table_number AS parent_number, columns.*
	FROM {meta}.list_tables() child JOIN pg_constraint ON conrelid = child.root AND contype = 'f'
	JOIN {meta}.list_tables() parent ON confrelid = parent.root, LATERAL (
		SELECT array_agg(own.attname::text ORDER BY position) AS child_columns,
			array_agg(referenced.attname::text ORDER BY position) AS parent_columns
		FROM unnest(conkey, confkey) WITH ORDINALITY pair(own_number, referenced_number, position)
		JOIN pg_attribute own ON own.attrelid = conrelid AND own.attnum = own_number
		JOIN pg_attribute referenced ON referenced.attrelid = confrelid AND referenced.attnum = referenced_number) columns
	WHERE child.shard_key IS NULL AND parent.shard_key IS NULL`

// findLostRows returns the rows that the copy has and the source lacks, of the tables that a co-located one refers to,
// and the rows that those need. The source may have deleted any other row. connection and bound are the source's.
func (c *Copy) findLostRows(ctx context.Context, connection *pgx.Conn, bound *meta.Binding) (lost []change.Row, _ error) {
	foreignKeys, err := listForeignKeys(ctx, c.source.store, connection, "true")
	if err != nil {
		return nil, err
	}
	referenceKeys, err := pgtable.QueryStructs[referenceKey](ctx, connection, c.source.store.Expand(referenceKeysQuery))
	if err != nil {
		return nil, err
	}
	err = c.store.Binder.ConnectBound(ctx, c.store.Pools.Sink, func(own *pgx.Conn, ownBound *meta.Binding) error {
		lost = nil
		// The copy is read first, so that it has no row from the source's later commits.
		candidates, err := snapshot.ReadReferenceValues(ctx, own, ownBound, nil)
		if err != nil {
			return err
		}
		known, err := snapshot.ReadReferenceValues(ctx, connection, bound, nil)
		if err != nil {
			return err
		}
		for key := range candidates {
			oid := bound.FindTable([]byte(key)).Table.OID
			if !slices.ContainsFunc(foreignKeys, func(k pgddl.ForeignKey) bool { return k.ParentRoot == oid }) {
				delete(candidates, key)
			}
		}
		for len(candidates) > 0 && err == nil {
			var addedKeys [][]byte
			for key, value := range candidates {
				if known[key] == nil {
					known[key], addedKeys = value, append(addedKeys, []byte(key))
					lost = append(lost, change.Row{Key: []byte(key), Value: value})
				}
			}
			candidates, err = readParents(ctx, own, ownBound, referenceKeys, addedKeys)
		}
		return err
	})
	return lost, err
}

// readParents returns the rows to which those of childKeys refer by one of foreignKeys.
func readParents(
	ctx context.Context, connection *pgx.Conn, bound *meta.Binding, foreignKeys []referenceKey, childKeys [][]byte,
) (map[string][]byte, error) {
	values, batch := map[string][]byte{}, &pgx.Batch{}
	for child, keys := range bound.PartitionKeysByTable(childKeys) {
		arguments, err := child.BuildKeyArguments(keys)
		if err != nil {
			return nil, err
		}
		for _, key := range foreignKeys {
			if parent := bound.Tables[key.ParentNumber]; key.ChildNumber == child.TableNumber {
				query := parent.ExpandFragments("SELECT {record} FROM {table} stored WHERE (") +
					pgtable.QuoteColumns("stored.", key.ParentColumns) + ") IN (SELECT " + pgtable.QuoteColumns("stored.", key.ChildColumns) +
					child.ExpandFragments(" FROM {keys}, {table} stored WHERE {match})")
				snapshot.QueueRecordRead(batch, parent, values, query, arguments...)
			}
		}
	}
	return values, connection.SendBatch(ctx, batch).Close()
}
