package postgres

import (
	"context"
	"slices"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/pgtable"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// plainColumnsQuery selects those of the names $2 that relation $1 has as plain columns, in the order of their creation.
const plainColumnsQuery = `SELECT attname::text FROM pg_attribute
	WHERE attrelid = $1 AND attname::text = ANY($2) AND attgenerated = '' AND NOT attisdropped ORDER BY attnum`

func listPlainColumns(ctx context.Context, s *Store, relation uint32, names []string) (plain []string, err error) {
	err = s.pools.connect(ctx, s.pools.application, func(connection *pgx.Conn) error {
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
func requireGeneratedColumns(ctx context.Context, s *Store, bound *binding, relation uint32) error {
	names := listGeneratedColumns(bound.Table)
	if len(names) == 0 {
		return nil
	}
	plain, err := listPlainColumns(ctx, s, relation, names)
	if len(plain) == 0 {
		return err
	}
	s.binder.dropBinding()
	return failure.New(failure.Halted, "column %q of table %s of %s is no longer generated. To resume, run tablesplit migrate",
		plain[0], bound.Table.QuotedName(), s.name)
}

// decodeRelation takes a relation's definition, which precedes its first change after any DDL. The message has only the
// names and types of the columns, so the catalog has to confirm that they mean what they mean in the binding.
func (d *decoder) decodeRelation(ctx context.Context, message *pglogrepl.RelationMessage) error {
	d.changes.SetRelation(message)
	var addedNames []string
	for index, name := range d.bound.ColumnNames {
		if d.bound.Schema.IsAdded(index) && !d.bound.Schema.IsDropped(index) {
			addedNames = append(addedNames, name)
		}
	}
	if len(addedNames) < 2 && len(listGeneratedColumns(d.bound.Table)) == 0 {
		return nil
	}
	if err := waitUntilVisible(ctx, d.store, d.transactionID); err != nil {
		return err
	}
	if err := requireGeneratedColumns(ctx, d.store, d.bound, message.RelationID); err != nil {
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
