package pgddl

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
)

// buildTableStatements returns the statements that create the table with its sequences, columns and primary key.
// collation, unless it is empty, replaces the database's in the columns.
func (i *Installer) buildTableStatements(table GroupTable, collation string) []string {
	var statements, clauses, ownerships []string
	for _, sequence := range i.Blueprint.Sequences {
		if sequence.Table.Name == table.Name && sequence.Column.Identity == "" {
			creation, ownership := i.buildSequenceStatements(sequence)
			statements, ownerships = append(statements, creation), append(ownerships, ownership)
		}
	}
	for _, column := range table.Columns {
		clauses = append(clauses, buildColumnClause(column, collation)+i.buildValueClause(i.adaptColumn(table, column)))
	}
	if !table.HasLeafKeys {
		clauses = append(clauses,
			cmp.Or(table.PrimaryKeyConstraint, "PRIMARY KEY ("+pgtable.QuoteColumns("", table.PrimaryKey)+")"))
	}
	creation := "CREATE TABLE " + i.getTableName(table.Table) + " (" + strings.Join(clauses, ", ") + ")"
	if table.PartitionKey != "" {
		creation += " PARTITION BY " + table.PartitionKey
	}
	return slices.Concat(statements, []string{creation}, ownerships)
}

// adaptColumn returns column with the expression that it gets here. The copy of a reference table has no defaults.
func (i *Installer) adaptColumn(table GroupTable, column pgtable.Column) pgtable.Column {
	switch {
	case table.IsReference() && column.Generated == "":
		column.Expression, column.Identity, column.Sequence = "", "", ""
	case column.Sequence == "":
		column.Expression = i.rewriteExpression(column.Expression)
	}
	return column
}

func buildColumnClause(column pgtable.Column, collation string) string {
	clause := pgtable.Quote(column.Name) + " " + column.SQLType
	if column.HasDefaultCollation {
		column.Collation = cmp.Or(collation, column.Collation)
	}
	if column.Collation != "" {
		clause += " COLLATE " + column.Collation
	}
	if column.IsNotNull {
		clause += " NOT NULL"
	}
	return clause
}

// buildSequenceStatements returns the statements that create sequence, and that make its column own it.
func (i *Installer) buildSequenceStatements(sequence Sequence) (creation, ownership string) {
	name, column := pgtable.Quote(i.SchemaName, sequence.Name), pgtable.Quote(i.SchemaName, sequence.Table.Name, sequence.Column.Name)
	return "CREATE SEQUENCE " + name + " AS " + sequence.Type + " " + i.buildSequenceOptions(sequence),
		"ALTER SEQUENCE " + name + " OWNED BY " + column
}

func (i *Installer) buildSequenceOptions(sequence Sequence) string {
	values := i.SequenceRanges[sequence.Column.Sequence]
	return fmt.Sprintf("MINVALUE %d MAXVALUE %d INCREMENT %d CACHE %d",
		values.First, values.Last, sequence.Increment, sequence.Cache)
}

// buildValueClause returns the column's default, identity or generation clause.
func (i *Installer) buildValueClause(column pgtable.Column) string {
	sequences := i.Blueprint.Sequences
	index := slices.IndexFunc(
		sequences,
		func(sequence Sequence) bool { return sequence.Column.Sequence == column.Sequence },
	)
	switch {
	case column.Generated == "v":
		return " GENERATED ALWAYS AS (" + column.Expression + ") VIRTUAL"
	case column.Generated != "":
		return " GENERATED ALWAYS AS (" + column.Expression + ") STORED"
	case column.Sequence == "" && column.Expression != "":
		return " DEFAULT " + column.Expression
	case index < 0, column.Expression == "" && column.Identity == "":
		return ""
	}
	name := pgtable.Quote(i.SchemaName, sequences[index].Name)
	if column.Identity == "" {
		original := "'" + strings.ReplaceAll(column.Sequence, "'", "''") + "'"
		return " DEFAULT " + strings.ReplaceAll(column.Expression, original, pgtable.QuoteLiteral(name))
	}
	kind := map[string]string{"a": "ALWAYS", "d": "BY DEFAULT"}[column.Identity]
	return fmt.Sprintf(
		" GENERATED %s AS IDENTITY (SEQUENCE NAME %s %s)",
		kind,
		name,
		i.buildSequenceOptions(sequences[index]),
	)
}

// buildSchemaStatement creates the table's schema unless it exists. A role can own a table only where it could create
// one.
func (i *Installer) buildSchemaStatement() string {
	name := pgtable.Quote(i.SchemaName)
	grant := ""
	if owner := i.Blueprint.Group[0].Owner; owner != "" {
		grant = fmt.Sprintf("IF to_regrole(%s) IS NOT NULL THEN GRANT ALL ON SCHEMA %s TO %s; END IF;",
			pgtable.QuoteLiteral(pgtable.Quote(owner)), name, pgtable.Quote(owner))
	}
	return "DO " + pgtable.QuoteLiteral(
		fmt.Sprintf("BEGIN IF to_regnamespace(%s) IS NULL THEN CREATE SCHEMA %s; %s END IF; END",
			pgtable.QuoteLiteral(name), name, grant),
	)
}

// listStatements returns the statements that follow the object's IndexBuilds.
func (o *object) listStatements() []string {
	statements := slices.Clone(o.Create)
	if o.Address != "" {
		statements = append(statements, "COMMENT ON "+o.Address+" IS "+pgtable.QuoteLiteral(managedComment))
	}
	if o.Owner == "" {
		return statements
	}
	transfer := "ALTER " + o.Address + " OWNER TO " + pgtable.Quote(o.Owner)
	if o.NeedsOwner {
		return append(statements, transfer)
	}
	return append(
		statements,
		"DO "+pgtable.QuoteLiteral(fmt.Sprintf("BEGIN IF pg_has_role(%s, 'USAGE') THEN %s; END IF; "+
			"EXCEPTION WHEN insufficient_privilege OR undefined_object THEN END",
			pgtable.QuoteLiteral(o.Owner), transfer)),
	)
}
