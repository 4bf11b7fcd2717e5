package pgtable

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/tablesplit/tablesplit/internal/schema"
)

// Mapping relates a schema to a table with the same columns. It is immutable.
type Mapping struct {
	Table  *Table
	Schema *schema.Schema
	// ColumnNames are the schema's columns, in the order of the fields that a Codec reads and writes.
	ColumnNames []string
	codecs      []cellCodec
	// cellIndexes has the schema's index of each table column, or -1 for a generated one.
	cellIndexes []int
}

type keyType struct {
	// parameterType is the type in which a query receives the column's values.
	parameterType string
	// encoding is SQL for schema.AppendKeyCell, with %[1]s for the value.
	encoding   string
	isShardKey bool
}

const (
	int64Encoding     = "int8send((%[1]s)::int8 # (1::int8 << 63))"
	timestampEncoding = "int8send(floor(extract(epoch FROM %[1]s))::int8 # (1::int8 << 63)) || " +
		"int4send((extract(microseconds FROM %[1]s)::int4 %% 1000000) * 1000)"
	dateEncoding = "int8send((%[1]s - date '1970-01-01')::int8 # (1::int8 << 63))"
)

// addInfinities extends the encoding of a date or a timestamp to the two values that have no arithmetic.
func addInfinities(cellType schema.Type, encoding string) string {
	return fmt.Sprintf("CASE %%[1]s WHEN 'infinity' THEN decode('%x', 'hex') WHEN '-infinity' THEN decode('%x', 'hex') ELSE %s END",
		cellType.EncodeInfinity(1), cellType.EncodeInfinity(-1), encoding)
}

var (
	integerKey = keyType{"int8", int64Encoding, true}
	textKey    = keyType{"text", "convert_to(%[1]s, 'UTF8') || decode('0001', 'hex')", true}
	keyTypes   = map[uint32]keyType{
		pgtype.Int2OID: integerKey, pgtype.Int4OID: integerKey, pgtype.Int8OID: integerKey, pgtype.TextOID: textKey, pgtype.VarcharOID: textKey,
		pgtype.UUIDOID:        {"uuid", "uuid_send(%[1]s)", true},
		pgtype.BoolOID:        {"bool", "boolsend(%[1]s)", false},
		pgtype.DateOID:        {"date", addInfinities(schema.Date, dateEncoding), false},
		pgtype.TimestampOID:   {"timestamp", addInfinities(schema.Timestamp, timestampEncoding), false},
		pgtype.TimestamptzOID: {"timestamptz", addInfinities(schema.Timestamp, timestampEncoding), false},
	}
)

// NewMapping returns an error that names the first difference between the table and the schema, if there is one.
func NewMapping(table *Table, target *schema.Schema) (*Mapping, error) {
	m := &Mapping{Table: table, Schema: target}
	for i, expected := range target.Columns() {
		column := table.FindColumn(expected.Name)
		switch {
		case column == nil || column.Generated != "":
			return nil, fmt.Errorf("the schema has column %q, which table %s lacks or generates", expected.Name, table.QuotedName())
		case column.GetCellType() != expected.Type:
			return nil, fmt.Errorf("column %q is %s in the schema, but type %s maps to %s", column.Name, expected.Type, column.SQLType, column.GetCellType())
		case !column.HasBinaryIO:
			return nil, fmt.Errorf("type %s of column %q has no binary format", column.SQLType, column.Name)
		case target.IsKeyColumn(i) && keyTypes[column.BaseOID] == keyType{}:
			return nil, fmt.Errorf("key column %q has type %s; expected an integer, text, varchar, uuid, boolean, date or timestamp", column.Name, column.SQLType)
		}
		m.ColumnNames = append(m.ColumnNames, column.Name)
		m.codecs = append(m.codecs, cellCodec{column, typeMappings[column.BaseOID].width})
	}
	for _, column := range table.Columns {
		index := slices.Index(m.ColumnNames, column.Name)
		if index < 0 && column.Generated == "" {
			return nil, fmt.Errorf("table %s has column %q, which the schema lacks", table.QuotedName(), column.Name)
		}
		m.cellIndexes = append(m.cellIndexes, index)
	}
	definition := target.Definition()
	if actual := table.DeriveDefinition(definition.ShardKey).PrimaryKey; len(table.PrimaryKey) == 0 || !slices.Equal(actual, definition.PrimaryKey) {
		return nil, fmt.Errorf("the schema's primary_key is %v, but table %s has primary key %v", definition.PrimaryKey, table.QuotedName(), table.PrimaryKey)
	}
	return m, nil
}

// HasSQLShardKey reports whether SQL can compute the shard, because the shard key's text is the same in PostgreSQL.
func (m *Mapping) HasSQLShardKey() bool {
	return keyTypes[m.codecs[m.Schema.ShardKeyColumn()].BaseOID].isShardKey
}

// GetShardKeyType returns the SQL type in which a query receives the shard key.
func (m *Mapping) GetShardKeyType() string {
	return keyTypes[m.codecs[m.Schema.ShardKeyColumn()].BaseOID].parameterType
}

// BuildKeyExpression returns SQL for the encoded key of the row variable with the given name.
func (m *Mapping) BuildKeyExpression(row string) string {
	var parts []string
	for _, index := range m.Schema.KeyColumns() {
		parts = append(parts, fmt.Sprintf(keyTypes[m.codecs[index].BaseOID].encoding, row+"."+Quote(m.ColumnNames[index])))
	}
	return strings.Join(parts, " || ")
}

// BuildKeySource returns a FROM item named "given" that has the key columns, from the parameters of BuildKeyArguments.
func (m *Mapping) BuildKeySource() string {
	var parameters []string
	for i, index := range m.Schema.KeyColumns() {
		parameters = append(parameters, fmt.Sprintf("$%d::%s[]", i+1, keyTypes[m.codecs[index].BaseOID].parameterType))
	}
	return "unnest(" + strings.Join(parameters, ", ") + ") AS given(" + QuoteColumns("", m.Schema.Definition().PrimaryKey) + ")"
}

// BuildKeyArguments returns one array per key column.
func (m *Mapping) BuildKeyArguments(keys [][]byte) ([]any, error) {
	columns := make([][]any, len(m.Schema.KeyColumns()))
	var cells [][]byte
	for _, key := range keys {
		var err error
		if cells, err = m.Schema.DecodeCells(cells, key, nil); err != nil {
			return nil, err
		}
		for i, index := range m.Schema.KeyColumns() {
			columns[i] = append(columns[i], m.Schema.Columns()[index].Type.DecodeValue(cells[index]))
		}
	}
	arguments := make([]any, len(columns))
	for i := range columns {
		arguments[i] = columns[i]
	}
	return arguments, nil
}

// BuildLookupCondition returns a condition on the row named "stored" whose parameters, from number first on,
// are those of BuildLookupArguments.
func (m *Mapping) BuildLookupCondition(first int) string {
	var conditions []string
	for i, index := range m.Schema.KeyColumns() {
		conditions = append(conditions, fmt.Sprintf("stored.%s = $%d::%s", Quote(m.ColumnNames[index]), first+i, keyTypes[m.codecs[index].BaseOID].parameterType))
	}
	return strings.Join(conditions, " AND ")
}

// BuildLookupArguments returns the value of each key column.
func (m *Mapping) BuildLookupArguments(key []byte) ([]any, error) {
	if err := m.ValidateKey(key); err != nil {
		return nil, err
	}
	arguments, err := m.BuildKeyArguments([][]byte{key})
	for i := range arguments {
		arguments[i] = arguments[i].([]any)[0]
	}
	return arguments, err
}

// ValidateKey returns an error for a valid key of the schema that the table cannot store exactly.
func (m *Mapping) ValidateKey(key []byte) error {
	var buffer [64]byte
	cells, err := m.Schema.DecodeCells(make([][]byte, 0, 16), key, nil)
	if err != nil {
		return err
	}
	for _, index := range m.Schema.KeyColumns() {
		if _, err := m.codecs[index].encode(buffer[:0], cells[index]); err != nil {
			return &schema.ColumnError{Column: m.ColumnNames[index], Err: err}
		}
		if m.Schema.Columns()[index].Type == schema.Timestamp && bigEndian.Uint32(cells[index][8:])%1000 != 0 {
			return &schema.ColumnError{Column: m.ColumnNames[index], Err: errors.New("PostgreSQL cannot store a fraction of a microsecond in a key")}
		}
	}
	return nil
}

// BuildRangeCondition returns a condition on the primary key that holds for at least the keys from start through end.
// A bound takes effect if it is a key, or a key followed by a zero byte.
func (m *Mapping) BuildRangeCondition(start, end []byte) string {
	condition := "true"
	for i, bound := range [][]byte{start, end} {
		literals, isKey := m.formatLiterals(bound)
		if !isKey {
			literals, isKey = m.formatLiterals(bytes.TrimSuffix(bound, []byte{0}))
		}
		if !isKey {
			continue
		}
		condition += fmt.Sprintf(" AND (%s) %s (%s)", m.Table.BuildScanOrder(), []string{">=", "<="}[i], strings.Join(literals, ", "))
	}
	return condition
}

// formatLiterals returns the primary key's values in key as SQL, or false if the table cannot have that key.
func (m *Mapping) formatLiterals(key []byte) (literals []string, isKey bool) {
	cells, err := m.Schema.DecodeCells(nil, key, nil)
	if err != nil || m.ValidateKey(key) != nil {
		return nil, false
	}
	for _, index := range m.Schema.KeyColumns()[:len(m.Table.PrimaryKey)] {
		cellType, cell := m.Schema.Columns()[index].Type, cells[index]
		if cellType.ValidateCell(cell) != nil && cellType.GetInfinitySign(cell) == 0 {
			return nil, false
		}
		literals = append(literals, QuoteLiteral(string(cellType.AppendText(nil, cell)))+"::"+keyTypes[m.codecs[index].BaseOID].parameterType)
	}
	return literals, true
}
