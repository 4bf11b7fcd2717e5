package tabledef

import (
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgddl"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
)

// checkGroupTable returns what a table cannot have in a group. A missing shard key is left to package prepare.
func checkGroupTable(group pgddl.Group, number int) (problems []catalog.Problem) {
	table, name := group[number], group[number].QuotedName()
	addProblem := func(message, fix string) {
		problems = append(problems, catalog.Problem{IsBlocking: true, Message: "table " + name + " " + message, Fix: fix})
	}
	switch {
	case number > 0 && len(table.PrimaryKey) == 0:
		addProblem("has no primary key", "ALTER TABLE "+name+" ADD PRIMARY KEY (...)")
	case table.HasDeferrableKey():
		addProblem("has a deferrable primary key, which a table of a group cannot have", "make the primary key NOT DEFERRABLE")
	case table.IsReference() && table.PartitionKey != "":
		addProblem("is partitioned, which a reference table cannot be", "leave it out of the group, or make it a plain table")
	}
	own, main := table.FindColumn(table.ShardKey), group[0].FindColumn(group[0].ShardKey)
	if own != nil && main != nil && getKeyTextClass(own) != getKeyTextClass(main) {
		addProblem(fmt.Sprintf("has shard key %q of type %s, and %s has type %s", own.Name, own.SQLType, group[0].Name, main.SQLType),
			"give both one type, or name another column with --colocate TABLE:COLUMN")
	}
	for _, column := range table.Columns {
		for _, earlier := range group[:number].ListColocated() {
			if !table.IsReference() && column.Sequence != "" && slices.ContainsFunc(earlier.Columns, func(other pgtable.Column) bool {
				return other.Sequence == column.Sequence && other.SQLType != column.SQLType
			}) {
				addProblem(fmt.Sprintf("shares sequence %s with a column of another type in %s", column.Sequence, earlier.Name),
					"give both columns one type, or each a sequence of its own")
			}
		}
	}
	return problems
}

// getKeyTextClass returns the same text for two columns only if equal values have equal texts, and so one shard.
func getKeyTextClass(column *pgtable.Column) string {
	switch column.BaseOID {
	case pgtype.Int2OID, pgtype.Int4OID, pgtype.Int8OID:
		return "integer"
	case pgtype.VarcharOID:
		return "text"
	case pgtype.NumericOID:
		return fmt.Sprint("numeric ", column.TypeModifier >= 0, column.GetScale())
	}
	return column.BaseType
}
