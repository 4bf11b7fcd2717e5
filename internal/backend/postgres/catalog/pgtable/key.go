package pgtable

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// keyColumn builds the SQL for one column of the key.
type keyColumn struct {
	cellCodec
	mapping *Mapping
	// index is the column's index in the schema.
	index int
}

const (
	// extract rounds the epoch of the last years, so its floor can be the next second.
	timestampEncoding = "int8send((extract(epoch FROM %[1]s) - extract(second FROM %[1]s) %% 1)::int8 # (1::int8 << 63)) || " +
		"int4send((extract(microseconds FROM %[1]s)::int4 %% 1000000) * 1000)"
	dateEncoding = "int8send((%[1]s - date '1970-01-01')::int8 # (1::int8 << 63))"
	// The spaces keep replace from matching digits of two bytes, and decode ignores them.
	bytesEncoding = `decode(replace(regexp_replace(encode(%[1]s, 'hex'), '..', E'\\& ', 'g'), '00', '00ff') ` +
		`|| '0001', 'hex')`
)

// keyEncodings has SQL for schema.AppendKeyCell, with %[1]s for the value.
var keyEncodings = map[schema.Type]string{
	schema.Int64:     "int8send((%[1]s)::int8 # (1::int8 << 63))",
	schema.String:    "convert_to(%[1]s, 'UTF8') || decode('0001', 'hex')",
	schema.Bytes:     bytesEncoding,
	schema.UUID:      "uuid_send(%[1]s)",
	schema.Bool:      "boolsend(%[1]s)",
	schema.Date:      addInfinities(schema.Date, dateEncoding),
	schema.Timestamp: addInfinities(schema.Timestamp, timestampEncoding),
}

// addInfinities extends the encoding of a date or a timestamp to the two values that have no arithmetic.
func addInfinities(cellType schema.Type, encoding string) string {
	return fmt.Sprintf(
		"CASE %%[1]s WHEN 'infinity' THEN decode('%x', 'hex') WHEN '-infinity' THEN decode('%x', 'hex') "+
			"ELSE %s END",
		cellType.EncodeInfinity(1),
		cellType.EncodeInfinity(-1),
		encoding,
	)
}

// getParameterType returns the type in which a query receives the column's cells.
func (k keyColumn) getParameterType() string {
	if k.BaseOID == pgtype.TimestampOID {
		return "timestamp"
	}
	return sqlTypes[k.cellType]
}

// needsCast reports whether the column's cells are text, but its operators are not those of text.
func (k keyColumn) needsCast() bool {
	return k.isText || k.IsEnum || k.BaseOID == pgtype.BPCharOID
}

// buildCell converts a value of the column to the parameter type.
func (k keyColumn) buildCell(value, formatFunction string) string {
	switch {
	case k.isText:
		return buildTextExpression(formatFunction, value)
	case k.needsCast():
		return value + "::text"
	default:
		return value
	}
}

// buildValue reverses buildCell. The result is NULL, and so matches no row, if no value has that cell.
func (k keyColumn) buildValue(cell string) string {
	if !k.needsCast() {
		return cell
	}
	// The planner would evaluate the cast of a constant before the test. concat is not immutable, and prevents that.
	value := k.buildInput("concat(" + cell + ")")
	return fmt.Sprintf("(CASE WHEN NOT pg_input_is_valid(%[1]s, %[2]s) THEN NULL WHEN %[3]s = %[1]s THEN %[4]s END)",
		cell, QuoteLiteral(k.BaseType), k.buildCell(value, k.mapping.FormatFunction), value)
}

// buildEquality compares two values of the column, with the operator of its index.
// Keys are equal only if their cells are, but SQL also equates 1.0 with 1.00, or "a" with "A" in citext.
func (k keyColumn) buildEquality(left, right string) string {
	condition := fmt.Sprintf("%s OPERATOR(%s.=) %s", left, k.OperatorSchema, right)
	if k.IsEnum { // A domain over an enum has no operators.
		condition = fmt.Sprintf("%[1]s::%[3]s = %[2]s::%[3]s", left, right, k.BaseType)
	}
	if k.isText || !k.IsDeterministic {
		condition += fmt.Sprintf(` AND concat(%s) COLLATE "C" = concat(%s)`, left, right)
	}
	return condition
}

func (m *Mapping) joinKeyColumns(separator string, build func(position int, key keyColumn) string) string {
	parts := make([]string, len(m.keys))
	for position, key := range m.keys {
		parts[position] = build(position, key)
	}
	return strings.Join(parts, separator)
}

func (m *Mapping) getShardKey() keyColumn {
	return m.keys[slices.Index(m.Schema.KeyColumns(), m.Schema.ShardKeyColumn())]
}

// HasSQLShardKey reports whether SQL can compute the shard: equal values have one text, which is the cell's text.
// That is their cast to text, or for a date or a timestamp the result of format_time_key().
func (m *Mapping) HasSQLShardKey() bool {
	key := m.getShardKey()
	switch key.BaseOID {
	case pgtype.NumericOID:
		return key.TypeModifier >= 0 // Without a scale, 1 equals 1.0.
	case pgtype.CIDROID, pgtype.MacaddrOID, pgtype.Macaddr8OID:
		return true
	}
	return !key.isText && key.cellType != schema.Bytes
}

// HasParsedShardKey reports whether the shard key's cell is a text that only the server can make canonical.
func (m *Mapping) HasParsedShardKey() bool { return m.getShardKey().isText }

// GetShardKeyType returns the SQL type in which a query receives the shard key.
func (m *Mapping) GetShardKeyType() string { return m.getShardKey().GetShardKeyType(m.Schema) }

// GetShardKeyType is that of a Mapping, for the column that is the shard key of table.
func (c *Column) GetShardKeyType(table *schema.Schema) string {
	cellType := table.Columns()[table.ShardKeyColumn()].Type
	switch c.BaseOID {
	case pgtype.BPCharOID:
		return "bpchar"
	case pgtype.CIDROID, pgtype.MacaddrOID, pgtype.Macaddr8OID:
		return c.BaseType
	case pgtype.NumericOID:
		if cellType == schema.String {
			return fmt.Sprintf("numeric(1000, %d)", c.GetScale()) // A migration can raise the precision.
		}
	}
	return keyColumn{cellCodec: cellCodec{Column: c, cellType: cellType}}.getParameterType()
}

// CanChangeKey reports whether the table itself, without a trigger, can store a row under another key than it was
// given.
func (m *Mapping) CanChangeKey() bool {
	return slices.ContainsFunc(m.keys, func(key keyColumn) bool {
		return key.TypeModifier >= 0 || key.isText || key.Generated != ""
	})
}

// BuildKeyExpression returns SQL for the encoded key of the row variable with the given name.
func (m *Mapping) BuildKeyExpression(row string) string {
	prefix := ""
	if keyPrefix := m.Schema.GetKeyPrefix(); len(keyPrefix) > 0 {
		prefix = fmt.Sprintf("decode('%x', 'hex') || ", keyPrefix)
	}
	return prefix + m.joinKeyColumns(" || ", func(_ int, key keyColumn) string {
		return fmt.Sprintf(keyEncodings[key.cellType], key.buildCell(row+"."+Quote(key.Name), m.FormatFunction))
	})
}

// BuildMatchCondition returns the condition that the row variables left and right have the same key.
func (m *Mapping) BuildMatchCondition(left, right string) string {
	return m.joinKeyColumns(" AND ", func(_ int, key keyColumn) string {
		return key.buildEquality(left+"."+Quote(key.Name), right+"."+Quote(key.Name))
	})
}

// BuildKeySource returns a FROM item named "given" that has the key columns, from the parameters of BuildKeyArguments.
func (m *Mapping) BuildKeySource() string {
	values := m.joinKeyColumns(", ", func(_ int, key keyColumn) string {
		return key.buildValue("cell."+Quote(key.Name)) + " AS " + Quote(key.Name)
	})
	parameters := m.joinKeyColumns(", ", func(position int, key keyColumn) string {
		return fmt.Sprintf("$%d::%s[]", position+1, key.getParameterType())
	})
	names := QuoteColumns("", m.Schema.Definition().PrimaryKey)
	return fmt.Sprintf("(SELECT %s FROM unnest(%s) AS cell(%s)) AS given", values, parameters, names)
}

// BuildKeyArguments returns one array per key column.
func (m *Mapping) BuildKeyArguments(keys [][]byte) ([]any, error) {
	columns := make([][]any, len(m.keys))
	var cells [][]byte
	for _, key := range keys {
		var err error
		if cells, err = m.Schema.DecodeCells(cells, key, nil); err != nil {
			return nil, err
		}
		for i, column := range m.keys {
			columns[i] = append(columns[i], column.cellType.DecodeValue(cells[column.index]))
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
	return m.joinKeyColumns(" AND ", func(position int, key keyColumn) string {
		parameter := fmt.Sprintf("$%d::%s", first+position, key.getParameterType())
		return key.buildEquality("stored."+Quote(key.Name), key.buildValue(parameter))
	})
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
	cells, err := m.Schema.DecodeCells(make([][]byte, 0, 16), key, nil)
	if err != nil {
		return err
	}
	for _, column := range m.keys {
		if err := column.validateCell(cells[column.index]); err != nil {
			return &schema.ColumnError{Column: column.Name, Err: err}
		}
	}
	return nil
}

func (k keyColumn) validateCell(cell []byte) error {
	if k.cellType == schema.Timestamp && bigEndian.Uint32(cell[8:])%1000 != 0 {
		return errors.New("PostgreSQL cannot store a fraction of a microsecond in a key")
	}
	if k.BaseOID == pgtype.BPCharOID && bytes.HasSuffix(cell, []byte(" ")) {
		return fmt.Errorf("a key of type %s must be given without trailing spaces", k.SQLType)
	}
	var buffer [64]byte
	_, err := k.encode(buffer[:0], cell)
	return err
}
