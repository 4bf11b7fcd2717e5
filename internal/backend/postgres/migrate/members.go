package migrate

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgddl"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// The schema and its migrations describe only the main table. For a member, which is any other table of the group, each
// store compares the catalog with the definition that it last accepted. A follower gains the columns that the source
// has, but loses only those that the source has recorded as dropped: any other may have been renamed, and have the
// only copy of its values.

// memberState is a member's present definition beside its history in one store.
type memberState struct {
	pgddl.GroupTable
	number int
	// acceptedNames has the columns of the accepted definition, and droppedNames those that any migration has dropped.
	acceptedNames, droppedNames []string
	missingValues               map[string]string
	// rowAlteration says how values may have changed without a log record, or is "".
	rowAlteration string
}

const memberHistoryQuery = `SELECT column_names, ARRAY(SELECT name FROM {meta}.dropped_column WHERE table_number = $1),
	coalesce({meta}.find_row_alteration($2, column_names), '') FROM {meta}.accepted_definition WHERE table_number = $1`

// readMembers returns nothing for a store that is not installed.
func (a *alteration) readMembers(ctx context.Context) (members []memberState, err error) {
	if !a.isInstalled || !a.store.Group.HasMembers() {
		return nil, nil
	}
	group, err := a.store.Catalog.DescribeGroup(ctx, a.connection)
	if err != nil {
		return nil, err
	}
	for number := 1; number < len(group); number++ {
		member := memberState{GroupTable: group[number], number: number}
		err := a.connection.QueryRow(ctx, a.store.Expand(memberHistoryQuery), number, member.OID).
			Scan(&member.acceptedNames, &member.droppedNames, &member.rowAlteration)
		if err != nil {
			return nil, err
		}
		if member.missingValues, err = a.readMissingValues(ctx, number, member.Table); err != nil {
			return nil, err
		}
		members = append(members, member)
	}
	return members, nil
}

func (m memberState) listAddedNames() (names []string) {
	for _, column := range m.Columns {
		if !slices.Contains(m.acceptedNames, column.Name) {
			names = append(names, column.Name)
		}
	}
	return names
}

func (m memberState) listLostNames() []string {
	return slices.DeleteFunc(slices.Clone(m.acceptedNames), func(name string) bool { return m.FindColumn(name) != nil })
}

// memberChanges is how the source's members differ from their accepted definitions.
type memberChanges struct {
	hasAddedColumn bool
	// droppedNames has the results of qualify_column().
	droppedNames []string
}

// planMembers returns an error if the followers cannot repeat what has happened to the source's members. oldKeys has
// the foreign keys from before the migration's SQL.
func (a *alteration) planMembers(ctx context.Context, oldKeys []pgddl.ForeignKey) (changes memberChanges, err error) {
	members, err := a.readMembers(ctx)
	if err != nil {
		return changes, err
	}
	for _, member := range members {
		if err := a.checkMember(ctx, member, oldKeys); err != nil {
			return changes, fmt.Errorf("table %s %w", member.QuotedName(), err)
		}
		if err := a.requireKnownSequences(ctx, member.GroupTable, member.listAddedNames()); err != nil {
			return changes, err
		}
		changes.hasAddedColumn = changes.hasAddedColumn || len(member.listAddedNames()) > 0
		for _, name := range member.listLostNames() {
			changes.droppedNames = append(changes.droppedNames, member.Name+"."+name)
		}
	}
	return changes, nil
}

func (a *alteration) checkMember(ctx context.Context, member memberState, oldKeys []pgddl.ForeignKey) error {
	if member.rowAlteration != "" {
		return fmt.Errorf("%s, and a migration cannot change existing values", member.rowAlteration)
	}
	if column := member.FindColumn(member.ShardKey); !member.IsReference() && (column == nil || !column.IsNotNull) {
		return fmt.Errorf("needs its shard key %q, with NOT NULL", member.ShardKey)
	}
	for _, name := range member.listAddedNames() {
		// The log identifies a column by its name, and may still have values of the dropped one.
		if slices.Contains(member.droppedNames, name) {
			return fmt.Errorf("had a column %q that a migration has dropped: give the new one another name", name)
		}
	}
	for _, key := range oldKeys {
		for _, name := range member.listLostNames() {
			if key.FillsShardKey && key.ChildRoot == member.OID && slices.Contains(key.ChildColumns, name) {
				return fmt.Errorf("gets its shard key through column %q, which therefore cannot be dropped", name)
			}
		}
	}
	_, err := a.store.Catalog.LoadMemberMapping(ctx, a.connection, member.number)
	return err
}

// readSourceMembers returns nothing if the source is the built-in store.
func (m Migrator) readSourceMembers(ctx context.Context) (members []memberState, err error) {
	source := m.cluster.Total
	if source == nil {
		return nil, nil
	}
	err = source.Pools.Connect(ctx, source.Pools.Sink, func(connection *pgx.Conn) (err error) {
		a := alteration{store: source, connection: connection}
		if a.isInstalled, err = source.Catalog.IsInstalled(ctx, connection); err == nil {
			members, err = a.readMembers(ctx)
		}
		return err
	})
	return members, err
}

// hasOtherValues reports whether the user's own alteration of a follower has left other values than the source's.
func (m memberState) hasOtherValues(source memberState) bool {
	return m.rowAlteration != "" || slices.ContainsFunc(m.listAddedNames(), func(name string) bool {
		own, hasOwn := m.missingValues[name]
		expected, hasExpected := source.missingValues[name]
		return own != expected || hasOwn != hasExpected
	})
}

func isSamePlainColumn(a, b pgtable.Column) bool {
	return a.Name == b.Name && a.SQLType == b.SQLType && a.Generated == "" && b.Generated == ""
}

// alterMembers gives each of members the source's columns. It returns Halted if one then has others as well.
func (a *copyAlteration) alterMembers(ctx context.Context, members []memberState) error {
	for index, source := range a.sourceMembers {
		own := members[index].Table
		if slices.EqualFunc(own.Columns, source.Columns, isSamePlainColumn) {
			continue
		}
		if err := a.installer.WidenColumns(ctx, own); err != nil {
			return err
		}
		if err := a.installer.AlterColumns(ctx, own, source.missingValues, source.droppedNames); err != nil {
			return err
		}
		altered, err := pgtable.Describe(ctx, a.connection, own.Schema, own.Name)
		if err != nil {
			return err
		}
		for _, column := range altered.Columns {
			if expected := source.FindColumn(column.Name); expected == nil || expected.SQLType != column.SQLType {
				return failure.New(failure.Halted, "%s: table %s has column %q of type %s, and the source does not; revert that, "+
					"or migrate with a file that makes the same change on the source", a.store.Name, own.QuotedName(), column.Name, column.SQLType)
			}
		}
	}
	return nil
}
