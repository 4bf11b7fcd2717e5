package pgtable

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/tablesplit/tablesplit/internal/schema"
)

const (
	// PostgreSQL counts time from 2000-01-01.
	epochSeconds = 946684800
	epochDays    = epochSeconds / 86400
	// firstUserOID is the first OID that can differ between databases.
	firstUserOID = 10000
	jsonbVersion = 1
)

var (
	errMalformedField = errors.New("the binary value is malformed")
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
}

// GetCellType returns the type of the column's cells. A type without a counterpart is bytes, in its binary format.
func (c *Column) GetCellType() schema.Type {
	if mapping, isMapped := typeMappings[c.BaseOID]; isMapped {
		return mapping.cellType
	}
	if c.IsEnum {
		return schema.String
	}
	return schema.Bytes
}

// cellCodec converts the non-NULL values of one column.
type cellCodec struct {
	*Column
	width int
}

// decode returns the cell of a field in binary format. The cell aliases field, or the end of the returned arena.
func (c cellCodec) decode(arena, field []byte) (cell, grownArena []byte, err error) {
	if c.width != 0 && len(field) != c.width {
		return nil, arena, errMalformedField
	}
	start := len(arena)
	switch c.BaseOID {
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
		arena, err = appendDecimal(arena, field)
	case pgtype.JSONBOID:
		if len(field) == 0 || field[0] != jsonbVersion {
			return nil, arena, errMalformedField
		}
		return field[1:], arena, nil
	default:
		if !c.IsArray || len(field) < 12 || bigEndian.Uint32(field[8:]) < firstUserOID {
			return field, arena, nil
		}
		// An array names its element type, whose OID differs between databases. array_recv ignores a user type's OID.
		arena = append(arena, field...)
		clear(arena[start+8 : start+12])
	}
	return arena[start:], arena, err
}

// encode appends the binary format of a cell.
func (c cellCodec) encode(dst, cell []byte) ([]byte, error) {
	switch c.BaseOID {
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
		if math.IsInf(float64(float32(value)), 0) && !math.IsInf(value, 0) {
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
		return appendNumeric(dst, cell)
	case pgtype.JSONBOID:
		dst = append(dst, jsonbVersion)
	case pgtype.TextOID, pgtype.VarcharOID, pgtype.BPCharOID:
		if bytes.IndexByte(cell, 0) >= 0 {
			return dst, errors.New("PostgreSQL cannot store the character U+0000 in text")
		}
	}
	return append(dst, cell...), nil
}
