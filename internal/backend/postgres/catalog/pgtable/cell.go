package pgtable

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/tablesplit/tablesplit/internal/table/schema"
)

const (
	// PostgreSQL counts time from 2000-01-01.
	epochSeconds = 946684800
	epochDays    = epochSeconds / 86400
	// firstUserOID is the first OID that can differ between databases.
	firstUserOID   = 10000
	jsonbVersion   = 1
	maxInt64Digits = 18
)

var (
	errMalformedField = errors.New("the value is malformed")
	bigEndian         = binary.BigEndian
)

type typeMapping struct {
	cellType schema.Type
	// width is the size of the binary format, or 0 if it varies.
	width int
}

var typeMappings = map[uint32]typeMapping{
	pgtype.Int2OID: {schema.Int64, 2}, pgtype.Int4OID: {schema.Int64, 4}, pgtype.Int8OID: {schema.Int64, 8},
	pgtype.TextOID: {schema.String, 0}, pgtype.VarcharOID: {schema.String, 0}, pgtype.BPCharOID: {schema.String, 0},
	pgtype.Float4OID: {schema.Float64, 4}, pgtype.Float8OID: {schema.Float64, 8}, pgtype.NumericOID: {schema.Decimal, 0},
	pgtype.TimestampOID: {schema.Timestamp, 8}, pgtype.TimestamptzOID: {schema.Timestamp, 8}, pgtype.DateOID: {schema.Date, 4},
	pgtype.JSONOID: {schema.JSON, 0}, pgtype.JSONBOID: {schema.JSON, 0}, pgtype.BoolOID: {schema.Bool, 1}, pgtype.UUIDOID: {schema.UUID, 16},
	pgtype.ByteaOID: {schema.Bytes, 0},
}

// GetCellType returns the type of the column's cells. An array is json, and another type without a counterpart is
// a string in its text format. A key has no decimal, float64 or json cells.
func (c *Column) GetCellType(isKey bool) schema.Type {
	cellType := cmp.Or(typeMappings[c.BaseOID].cellType, schema.String)
	digitCount, isBounded := c.GetIntegerDigitCount()
	switch {
	case isKey && isBounded && digitCount <= maxInt64Digits:
		return schema.Int64
	case isKey && (cellType == schema.Decimal || cellType == schema.Float64 || cellType == schema.JSON):
		return schema.String
	case c.IsArray && !isKey:
		return schema.JSON
	default:
		return cellType
	}
}

// GetIntegerDigitCount returns p for a column of type numeric(p, 0), and false for any other.
func (c *Column) GetIntegerDigitCount() (digitCount int, isBounded bool) {
	const headerBytes = 4
	modifier := c.TypeModifier - headerBytes
	return int(modifier >> 16), c.BaseOID == pgtype.NumericOID && modifier > 0 && modifier&0xffff == 0
}

// GetScale returns s for a column of type numeric(p, s). It is the signed number in the modifier's lowest 11 bits.
func (c *Column) GetScale() int {
	const headerBytes = 4
	return int((c.TypeModifier - headerBytes) << 21 >> 21)
}

// cellCodec converts the non-NULL values of one column.
type cellCodec struct {
	*Column
	cellType schema.Type
	// mappedOID is BaseOID if the cells are converted from that type's binary format, and otherwise 0.
	mappedOID uint32
	width     int
	isKey     bool
	// isText means that decode takes, and encode returns, the text format.
	isText bool
}

func newCellCodec(column *Column, cellType schema.Type, isKey bool) cellCodec {
	codec := cellCodec{Column: column, cellType: cellType, isKey: isKey}
	if mapping := typeMappings[column.BaseOID]; mapping.cellType == cellType || cellType == schema.Int64 {
		codec.mappedOID, codec.width = column.BaseOID, mapping.width
	}
	codec.isText = codec.mappedOID == 0 && cellType != schema.Bytes && !column.IsEnum
	return codec
}

// trimPadding removes the padding of char(n) from a key, as comparisons and casts to text do.
func (c *cellCodec) trimPadding(field []byte) []byte {
	if c.isKey && c.mappedOID == pgtype.BPCharOID {
		return field[:len(bytes.TrimRight(field, " "))]
	}
	return field
}

func validateText(text []byte) error {
	if bytes.IndexByte(text, 0) >= 0 {
		return errors.New("PostgreSQL cannot store the character U+0000 in text")
	}
	return nil
}

// decode returns the cell of a field. The cell aliases field, or the end of the returned arena.
func (c *cellCodec) decode(arena, field []byte) (cell, grownArena []byte, err error) {
	if c.isText {
		return c.decodeText(arena, field)
	}
	if c.width != 0 && len(field) != c.width {
		return nil, arena, errMalformedField
	}
	start := len(arena)
	switch c.mappedOID {
	case pgtype.Int2OID:
		arena = schema.AppendInt64(arena, int64(int16(bigEndian.Uint16(field))))
	case pgtype.Int4OID:
		arena = schema.AppendInt64(arena, int64(int32(bigEndian.Uint32(field))))
	case pgtype.Int8OID:
		arena = schema.AppendInt64(arena, int64(bigEndian.Uint64(field)))
	case pgtype.Float4OID:
		arena = schema.AppendFloat64(arena, float64(math.Float32frombits(bigEndian.Uint32(field))))
	case pgtype.Float8OID:
		arena = schema.AppendFloat64(arena, math.Float64frombits(bigEndian.Uint64(field)))
	case pgtype.DateOID:
		arena = schema.AppendInt64(arena, int64(int32(bigEndian.Uint32(field)))+epochDays)
	case pgtype.TimestampOID, pgtype.TimestamptzOID:
		microseconds := int64(bigEndian.Uint64(field))
		seconds, fraction := microseconds/1e6, microseconds%1e6
		if fraction < 0 {
			seconds, fraction = seconds-1, fraction+1e6
		}
		arena = bigEndian.AppendUint32(schema.AppendInt64(arena, seconds+epochSeconds), uint32(fraction*1000))
	case pgtype.NumericOID:
		if arena, err = appendDecimal(arena, field); err == nil && c.cellType == schema.Int64 {
			arena, err = schema.Int64.ParseText(arena[:start], arena[start:])
		}
	case pgtype.JSONBOID:
		if len(field) == 0 || field[0] != jsonbVersion {
			return nil, arena, errMalformedField
		}
		return field[1:], arena, nil
	default:
		if !c.IsArray || len(field) < 12 || bigEndian.Uint32(field[8:]) < firstUserOID {
			return c.trimPadding(field), arena, nil
		}
		// An array names its element type, whose OID differs between databases. array_recv ignores a user type's OID.
		arena = append(arena, field...)
		clear(arena[start+8 : start+12])
	}
	return arena[start:], arena, err
}

// encode reverses decode, and appends the field to dst.
func (c *cellCodec) encode(dst, cell []byte) ([]byte, error) {
	if c.isText {
		return c.encodeText(dst, cell)
	}
	switch c.mappedOID {
	case pgtype.Int2OID, pgtype.Int4OID, pgtype.Int8OID, pgtype.DateOID:
		value := schema.DecodeInt64(cell)
		if c.BaseOID == pgtype.DateOID {
			value -= epochDays
		}
		if unusedBits := 64 - 8*c.width; value<<unusedBits>>unusedBits != value {
			return dst, fmt.Errorf("%d is out of range for type %s", value, c.SQLType)
		}
		var buffer [8]byte
		bigEndian.PutUint64(buffer[:], uint64(value))
		return append(dst, buffer[8-c.width:]...), nil
	case pgtype.Float4OID:
		value := schema.DecodeFloat64(cell)
		if stored := float64(float32(value)); math.IsInf(stored, 0) && !math.IsInf(value, 0) || stored == 0 && value != 0 {
			return dst, fmt.Errorf("%g is out of range for type %s", value, c.SQLType)
		}
		return bigEndian.AppendUint32(dst, math.Float32bits(float32(value))), nil
	case pgtype.Float8OID:
		return bigEndian.AppendUint64(dst, math.Float64bits(schema.DecodeFloat64(cell))), nil
	case pgtype.TimestampOID, pgtype.TimestamptzOID:
		// For -infinity the product wraps around, and the sum wraps back.
		microseconds := (schema.DecodeInt64(cell)-epochSeconds)*1e6 + int64(bigEndian.Uint32(cell[8:])/1000)
		return bigEndian.AppendUint64(dst, uint64(microseconds)), nil
	case pgtype.NumericOID:
		if c.cellType == schema.Int64 {
			cell = schema.Int64.AppendText(nil, cell)
		}
		return appendNumeric(dst, cell)
	case pgtype.JSONBOID:
		dst = append(dst, jsonbVersion)
	default:
		if c.cellType == schema.String {
			return append(dst, cell...), validateText(cell)
		}
	}
	return append(dst, cell...), nil
}
