package pgtable

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// Mapping relates a schema to a table with the same columns. It is immutable once it is shared.
//
// Only the types in typeMappings have a binary format that is known to be portable. Others may have none, contain OIDs,
// or reject their own output. Every type has a text format, on which pg_dump relies, so those columns use it.
type Mapping struct {
	Table  *Table
	Schema *schema.Schema
	// ColumnNames are the schema's columns, in the order of the fields that a Codec reads.
	ColumnNames []string
	// WrittenColumnNames is ColumnNames without the generated columns, which the schema has if they are in the key.
	WrittenColumnNames []string
	// IsText means that some column needs the text format. The log, COPY FROM and an array of rows have one format
	// for all columns, and so use text then. Queries still return the other columns in binary format.
	IsText bool
	// FormatFunction names a SQL function that returns a value's text under TextSettings.
	// If it is empty, the sessions that run the mapping's SQL must have those settings.
	FormatFunction string
	// Mismatch is nil unless the table has gained or lost a column that the schema has not yet.
	Mismatch error

	// hasTextRows means that an array of rows is a JSON array of their fields' texts, and not of the table's row type.
	// The row type has NULL for a generated or omitted column, which a domain can reject.
	hasTextRows bool
	codecs      []cellCodec
	keys        []keyColumn
	// cellIndexes has the schema's index of each table column, or -1 if the schema lacks it.
	cellIndexes []int
}

// NewMapping returns an error with one line for each difference between the table and the schema, if there is any.
func NewMapping(table *Table, target *schema.Schema) (*Mapping, error) {
	m, err := NewPartialMapping(table, target, nil)
	if err != nil {
		return nil, err
	} else if m.Mismatch != nil {
		return nil, m.Mismatch
	}
	return m, nil
}

// NewPartialMapping is NewMapping for a table in the middle of a migration. It ignores the table's further columns,
// and reads those of droppedNames as NULL. Such a Mapping can serve requests, but would lose values in a log.
func NewPartialMapping(table *Table, target *schema.Schema, droppedNames []string) (*Mapping, error) {
	m := &Mapping{Table: table, Schema: target}
	var errs []error
	for i, expected := range target.Columns() {
		switch {
		case target.IsDropped(i):
			m.addDroppedColumn(expected.Name)
		case slices.Contains(droppedNames, expected.Name):
			m.addDroppedColumn(expected.Name)
			m.Mismatch = errors.Join(m.Mismatch, fmt.Errorf("table %s has lost column %q", table.QuotedName(), expected.Name))
		default:
			errs = append(errs, m.addColumn(expected, target.IsKeyColumn(i)))
		}
	}
	if opaque := m.ListOpaqueColumns(); len(opaque) > 0 && m.IsText {
		errs = append(errs, fmt.Errorf("column %q is bytes in the schema, but other columns need the text format, "+
			"in which type %s maps to %s", opaque[0].Name, opaque[0].SQLType, opaque[0].GetCellType(false)))
	}
	for _, column := range table.Columns {
		index, isInSchema := target.ColumnIndex(column.Name)
		if !isInSchema {
			index = -1
		}
		if !isInSchema && column.Generated == "" {
			m.Mismatch = errors.Join(
				m.Mismatch,
				fmt.Errorf("table %s has column %q, which the schema lacks", table.QuotedName(), column.Name),
			)
		}
		m.cellIndexes = append(m.cellIndexes, index)
	}
	definition := target.Definition()
	actual := table.DeriveDefinition(definition.ShardKey).PrimaryKey
	if len(table.PrimaryKey) == 0 || !slices.Equal(actual, definition.PrimaryKey) {
		errs = append(errs, fmt.Errorf("the schema's primary_key is %v, but table %s has primary key %v",
			definition.PrimaryKey, table.QuotedName(), table.PrimaryKey))
	}
	if err := errors.Join(errs...); err != nil {
		return nil, errors.Join(err, m.Mismatch)
	}
	for _, index := range target.KeyColumns() {
		m.keys = append(m.keys, keyColumn{cellCodec: m.codecs[index], mapping: m, index: index})
	}
	m.hasTextRows = m.IsText || len(m.ListOpaqueColumns()) == 0 &&
		slices.ContainsFunc(table.Columns, func(column Column) bool { return column.HasNotNullDomain || column.HasUnvalidatedDomain })
	return m, nil
}

// droppedKind is the Column.Generated of a dropped column. As with a generated one, nothing is written to it.
const droppedKind = "dropped"

func (m *Mapping) addDroppedColumn(name string) {
	m.codecs = append(m.codecs, cellCodec{Column: &Column{Name: name, Generated: droppedKind}})
	m.ColumnNames = append(m.ColumnNames, name)
}

// SelectDropped returns those of indexes, which may come from a later revision, whose columns the table no longer has.
func (m *Mapping) SelectDropped(indexes []int) (dropped []int) {
	for index, codec := range m.codecs {
		if codec.Generated == droppedKind && slices.Contains(indexes, index) {
			dropped = append(dropped, index)
		}
	}
	return dropped
}

// GetColumn returns the table's column for the schema's column at index.
func (m *Mapping) GetColumn(index int) *Column { return m.codecs[index].Column }

// IsAssignable reports whether UPDATE can set the column, which is then neither generated nor dropped.
func (c *Column) IsAssignable() bool { return c.Generated == "" && c.Identity != "a" }

// buildInput returns SQL that passes the expression text to the input function of the column's base type.
// A cast would call a user's function instead, if CREATE CAST has named one.
func (c *Column) buildInput(text string) string {
	switch c.BaseOID {
	case pgtype.TextOID, pgtype.VarcharOID, pgtype.BPCharOID:
		return text + "::" + c.BaseType
	case pgtype.JSONOID, pgtype.JSONBOID: // jsonb_to_record would return these as a JSON string.
		return c.BaseType + "_in(textout(" + text + "))"
	}
	return fmt.Sprintf("(SELECT * FROM jsonb_to_record(jsonb_build_object('parsed', %s)) AS (parsed %s))", text, c.BaseType)
}

// BuildReplicatedValue returns SQL for the column's value in an update of the row "stored" from the row "given".
// A conversion to a domain checks its constraints, so a value that the write side has left unchanged is not converted.
func (c *Column) BuildReplicatedValue() string {
	if !c.HasUnvalidatedDomain {
		return "given." + Quote(c.Name)
	}
	return fmt.Sprintf("CASE WHEN record_image_eq(ROW(stored.%[1]s::%[2]s), ROW(given.%[1]s::%[2]s)) THEN stored.%[1]s "+
		"ELSE given.%[1]s::%[3]s END", Quote(c.Name), c.BaseType, c.SQLType)
}

func (m *Mapping) addColumn(expected schema.Column, isKey bool) error {
	column := m.Table.FindColumn(expected.Name)
	if column == nil || column.Generated != "" && !isKey {
		return fmt.Errorf(
			"the schema has column %q, which table %s lacks or generates",
			expected.Name,
			m.Table.QuotedName(),
		)
	}
	// A column outside the key may be declared as bytes, to get its binary format.
	if actual := column.GetCellType(isKey); actual != expected.Type && (isKey || expected.Type != schema.Bytes) {
		return fmt.Errorf("column %q is %s in the schema, but type %s maps to %s",
			column.Name, expected.Type, column.SQLType, actual)
	}
	codec := newCellCodec(column, expected.Type, isKey)
	m.codecs, m.ColumnNames = append(m.codecs, codec), append(m.ColumnNames, column.Name)
	m.IsText = m.IsText || codec.isText
	if column.Generated == "" {
		m.WrittenColumnNames = append(m.WrittenColumnNames, column.Name)
	}
	return nil
}

// ListOpaqueColumns returns the columns whose cells are the binary format of a type other than bytea.
func (m *Mapping) ListOpaqueColumns() (columns []*Column) {
	for _, codec := range m.codecs {
		if codec.cellType == schema.Bytes && codec.mappedOID == 0 {
			columns = append(columns, codec.Column)
		}
	}
	return columns
}

// buildTextExpression returns SQL for the text format of value. A cast to text gives another result for some types.
func buildTextExpression(formatFunction, value string) string {
	if formatFunction != "" {
		return formatFunction + "(" + value + ")"
	}
	return fmt.Sprintf("(CASE WHEN num_nulls(%[1]s) = 0 THEN concat(%[1]s) END)", value)
}

// buildSelectList returns the fields that Codec.AppendRow takes, with prefix before each column's name.
func (m *Mapping) buildSelectList(prefix, formatFunction string) string {
	return strings.Join(m.listSelectItems(prefix, formatFunction), ", ")
}

func (m *Mapping) listSelectItems(prefix, formatFunction string) []string {
	items := make([]string, len(m.codecs))
	for i, codec := range m.codecs {
		items[i] = prefix + Quote(codec.Name)
		if codec.Generated == droppedKind {
			items[i] = "NULL::bool"
		} else if codec.isText {
			items[i] = buildTextExpression(formatFunction, items[i])
		}
	}
	return items
}

// BuildRecordExpression returns SQL for the argument of Codec.AppendRecord, from the row variable with the given name.
func (m *Mapping) BuildRecordExpression(row string) string {
	return "record_send(ROW(" + m.buildSelectList(row+".", m.FormatFunction) + "))"
}

// BuildRowSource returns a FROM item named "given" with the rows of parameter $1, from Codec.BuildArrayArgument.
func (m *Mapping) BuildRowSource() string {
	if !m.hasTextRows {
		return "unnest($1::" + m.Table.QuotedName() + "[]) AS given"
	}
	// A cast to a type with its modifier would cut a value that is too long, which the assignment refuses instead.
	var items []string
	for i, codec := range m.codecs {
		if codec.Generated == droppedKind {
			continue
		}
		item := codec.buildInput(fmt.Sprintf("(fields ->> %d)", i))
		if codec.Collation != "" {
			item += " COLLATE " + codec.Collation
		}
		items = append(items, item+" AS "+Quote(codec.Name))
	}
	return "(SELECT " + strings.Join(items, ", ") + " FROM jsonb_array_elements($1::jsonb) AS fields) AS given"
}

// BuildCopyStatement returns the COPY FROM statement for the rows of Codec.AppendCopyRow.
func (m *Mapping) BuildCopyStatement() string {
	statement := "COPY " + m.Table.QuotedName() + " (" + QuoteColumns("", m.WrittenColumnNames) + ") FROM STDIN"
	if m.IsText {
		return statement
	}
	return statement + " (FORMAT binary)"
}
