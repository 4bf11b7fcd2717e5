package capture

import (
	"context"
	"maps"
	"slices"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/tabledef"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// plainColumnsQuery selects those of the names $2 that relation $1 has as plain columns, in the order of their creation.
const plainColumnsQuery = `SELECT attname::text FROM pg_attribute
	WHERE attrelid = $1 AND attname::text = ANY($2) AND attgenerated = '' AND NOT attisdropped ORDER BY attnum`

func listPlainColumns(ctx context.Context, s *meta.Store, relation uint32, names []string) (plain []string, err error) {
	err = s.Pools.Connect(ctx, s.Pools.Application, func(connection *pgx.Conn) error {
		plain, err = pgtable.QueryValues[string](ctx, connection, plainColumnsQuery, relation, names)
		return err
	})
	return plain, err
}

func listGeneratedColumns(table *pgtable.Table) (names []string) {
	for _, column := range table.Columns {
		if column.Generated != "" {
			names = append(names, column.Name)
		}
	}
	return names
}

// requireGeneratedColumns returns Halted if a column whose values bound discards has lost its expression in relation.
func requireGeneratedColumns(ctx context.Context, s *meta.Store, bound *meta.Binding, relation uint32) error {
	names := listGeneratedColumns(bound.Table)
	if len(names) == 0 {
		return nil
	}
	plain, err := listPlainColumns(ctx, s, relation, names)
	if len(plain) == 0 {
		return err
	}
	s.Binder.DropBinding()
	return failure.New(failure.Halted, "column %q of table %s of %s is no longer generated. To resume, run tablesplit migrate",
		plain[0], bound.Table.QuotedName(), s.Name)
}

// decodeRelation takes a relation's definition, which precedes its first change after any DDL. The message has only the
// names and types of the columns, so the catalog has to confirm that they mean what they mean in the binding.
func (d *decoder) decodeRelation(ctx context.Context, message *pglogrepl.RelationMessage) error {
	table, err := d.tables.addRelation(ctx, message.RelationID, d.TransactionID)
	if table == nil {
		return err
	}
	if err := d.checkLoggedColumns(ctx, table, message); err != nil {
		return err
	}
	// Under the default identity, the message itself shows that the following updates and deletes had a primary key.
	if message.ReplicaIdentity != 'd' {
		if err := tabledef.FollowKeyOfRelation(ctx, d.store, message.RelationID); err != nil {
			return err
		}
	}
	if table.TableNumber == 0 {
		table.changes.SetRelation(message)
	} else if err := d.tables.setMemberRelation(ctx, table, message); err != nil {
		return err
	}
	var addedNames []string
	for index, name := range table.ColumnNames {
		if table.Schema.IsAdded(index) && !table.Schema.IsDropped(index) {
			addedNames = append(addedNames, name)
		}
	}
	if len(addedNames) < 2 && len(listGeneratedColumns(table.Table)) == 0 {
		return nil
	}
	if err := meta.WaitUntilVisible(ctx, d.store, d.TransactionID); err != nil {
		return err
	}
	if err := requireGeneratedColumns(ctx, d.store, table.Binding, message.RelationID); err != nil {
		return err
	}
	// Columns are only appended, so another order means that one was renamed before its migration.
	expected, err := listPlainColumns(ctx, d.store, message.RelationID, addedNames)
	var logged []string
	for _, column := range message.Columns {
		if slices.Contains(expected, column.Name) {
			logged = append(logged, column.Name)
		}
	}
	if err != nil || len(logged) <= len(expected) && slices.Equal(logged, expected[:len(logged)]) {
		return err
	}
	return d.dropSlot(ctx, "a change of a column whose name has since gone to another column")
}

// checkLoggedColumns returns Halted if the columns have changed in a migration that has yet to reach the sinks. They
// would fill a dropped column with its default, and cut a widened value. The heartbeat notices that only later.
func (d *decoder) checkLoggedColumns(ctx context.Context, table *tableDecoder, message *pglogrepl.RelationMessage) error {
	columns := map[string]pglogrepl.RelationMessageColumn{}
	for _, column := range message.Columns {
		columns[column.Name] = pglogrepl.RelationMessageColumn{DataType: column.DataType,
			TypeModifier: column.TypeModifier}
	}
	if maps.Equal(columns, table.loggedColumns) {
		return nil
	}
	isFirst, isAsBound := table.loggedColumns == nil, hasLoggedColumns(table.Table, columns)
	// One check after the session has got its binding covers that of every table.
	if table.loggedColumns = columns; isFirst && isAsBound && d.tables.isBindingChecked {
		return nil
	}
	d.tables.isBindingChecked = true
	// The transaction itself may have altered the table. Any other must pass while it waits for a synchronous standby.
	if !isAsBound {
		if err := meta.WaitUntilVisible(ctx, d.store, d.TransactionID); err != nil {
			return err
		}
	}
	return d.tailer.Alterations.CheckDescription(ctx)
}

// hasLoggedColumns reports whether table has exactly the logged columns, besides generated ones that the log omits.
func hasLoggedColumns(table *pgtable.Table, logged map[string]pglogrepl.RelationMessageColumn) bool {
	matchCount := 0
	for _, column := range table.Columns {
		found, isLogged := logged[column.Name]
		if isLogged && found.DataType == column.TypeOID && found.TypeModifier == column.TypeModifier {
			matchCount++
		} else if isLogged || column.Generated == "" {
			return false
		}
	}
	return matchCount == len(logged)
}

// partitionChecker finds the changes of a partition that came and went between two calls of tabledef.FollowPartitions,
// as when no splitter was running. The log has its rows, and nothing else would remove them from the sinks.
type partitionChecker struct {
	store *meta.Store
	// isKnown has the OIDs of the partitions whose removal tabledef.FollowPartitions will notice.
	isKnown map[uint32]bool
}

// checkRelation reports whether the relation that a committed transaction has changed is still a part of table,
// which may be nil.
func (c partitionChecker) checkRelation(
	ctx context.Context, table *tableDecoder, relation, transactionID uint32,
) (bool, error) {
	if table == nil || table.Table.PartitionKey == "" || c.isKnown[relation] {
		return table != nil, nil
	}
	if err := meta.WaitUntilVisible(ctx, c.store, transactionID); err != nil {
		return false, err
	}
	if err := tabledef.FollowPartitions(ctx, c.store, table.Tables[0]); err != nil {
		return false, err
	}
	const query = "SELECT $1::oid IN (SELECT relation FROM {meta}.list_relations())"
	isKnown, err := meta.QueryCondition(ctx, c.store, c.store.Expand(query), relation)
	c.isKnown[relation] = isKnown
	return isKnown, err
}
