package pgddl

import (
	"context"
	"slices"
	"strings"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
)

// CreateTypes creates what the blueprint's columns need outside the table, such as types and their values.
// The caller has run BeginInstallation, and commits before AlterColumns, which may use a new enum value.
func (i *Installer) CreateTypes(ctx context.Context) error {
	if err := i.renameReplacedTypes(ctx); err != nil {
		return err
	}
	if err := i.applyObjects(ctx, PhaseTable, i.Blueprint.sharedObjects, i.readSharedObjects); err != nil {
		return err
	}
	return i.joinRefusals(PhaseTable)
}

// AlterColumns adds the columns that actual lacks of its table in the blueprint, with missingValues in the existing rows.
// Of the others, it drops the generated ones and those in droppedNames. No statement rewrites the table.
func (i *Installer) AlterColumns(
	ctx context.Context, actual *pgtable.Table, missingValues map[string]string, droppedNames []string,
) error {
	database, err := readDatabase(ctx, i.Connection)
	if err != nil {
		return err
	}
	replacedNames, err := i.listReplacedVirtualColumns(ctx, actual)
	if err != nil {
		return err
	}
	collation, statements := i.Blueprint.database.planCollation(database)
	table, preparationCount := i.Blueprint.Group.FindTable(actual.Name), len(statements)
	alter := func(clause string) { statements = append(statements, "ALTER TABLE "+i.getTableName(actual)+" "+clause) }
	// A generated column follows the columns that it reads.
	for _, column := range slices.Backward(actual.Columns) {
		isObsolete := column.Generated != "" || slices.Contains(droppedNames, column.Name)
		expected := table.FindColumn(column.Name)
		if isObsolete && expected == nil || slices.Contains(replacedNames, column.Name) {
			alter("DROP COLUMN " + pgtable.Quote(column.Name))
		} else if column.Generated == "s" && expected.Generated == "" {
			alter("ALTER COLUMN " + pgtable.Quote(column.Name) + " DROP EXPRESSION")
		}
	}
	for _, column := range table.Columns {
		column = i.adaptColumn(*table, column)
		switch name, clause := pgtable.Quote(column.Name), buildColumnClause(column, collation); {
		case actual.FindColumn(column.Name) != nil && !slices.Contains(replacedNames, column.Name):
		case column.Generated != "":
			alter("ADD COLUMN " + clause + i.buildValueClause(column))
		default:
			value := "NULL"
			if text, hasValue := missingValues[column.Name]; hasValue {
				value = pgtable.QuoteLiteral(text)
			} else {
				// The stream has yet to bring the column's values. Synchronize then sets NOT NULL.
				clause = strings.TrimSuffix(clause, " NOT NULL")
			}
			alter("ADD COLUMN " + clause + " DEFAULT " + value)
			if alter("ALTER COLUMN " + name + " DROP DEFAULT"); column.Expression != "" {
				alter("ALTER COLUMN " + name + " SET DEFAULT " + column.Expression)
			}
		}
	}
	if len(statements) > preparationCount {
		i.ownObjects = nil
		_, err = i.Connection.Exec(ctx, i.resolveSchema(strings.Join(statements, ";\n")))
	}
	return err
}

// listReplacedVirtualColumns returns the generated columns of actual that the source has dropped and added as virtual.
func (i *Installer) listReplacedVirtualColumns(ctx context.Context, actual *pgtable.Table) (names []string, err error) {
	describe := func(column *pgtable.Column) expressionList {
		return expressionList{Expressions: []string{column.Expression}, Scope: i.getTableName(actual)}
	}
	err = pgtable.WithPortableOutput(ctx, i.Connection, func() error {
		for _, column := range actual.Columns {
			expected := i.Blueprint.Group.FindTable(actual.Name).FindColumn(column.Name)
			if expected == nil || expected.Generated != "v" || column.Generated == "" {
				continue
			}
			isEqual, err := i.areExpressionsEqual(ctx, describe(expected), describe(&column))
			if err != nil {
				return err
			}
			if !isEqual || column.SQLType != expected.SQLType {
				names = append(names, column.Name)
			}
		}
		return nil
	})
	return names, err
}
