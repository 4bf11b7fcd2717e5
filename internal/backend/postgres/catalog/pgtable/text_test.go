package pgtable

import (
	"bytes"
	"encoding/json"
	"math"
	"reflect"
	"testing"

	"github.com/jackc/pgx/v5/pgtype"
	"pgregory.net/rapid"

	"github.com/tablesplit/tablesplit/internal/table/schema"
)

func newTestCodec(oid uint32) cellCodec {
	column := &Column{BaseOID: oid, IsArray: oid == pgtype.TextArrayOID, ElementOID: pgtype.TextOID, Delimiter: ","}
	return newCellCodec(column, column.GetCellType(false), false)
}

// A scan reads these types in binary format and the log in text format, and verify compares the cells.
func TestTextAndBinaryFormatsGiveOneCell(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		codec := newTestCodec(rapid.SampledFrom([]uint32{pgtype.Int2OID, pgtype.Int8OID, pgtype.Float4OID,
			pgtype.Float8OID, pgtype.DateOID, pgtype.TimestamptzOID}).Draw(t, "oid"))
		bits := rapid.OneOf(rapid.Int64(), rapid.SampledFrom([]int64{math.MinInt64, math.MaxInt64})).Draw(t, "bits")
		expected, _, _ := codec.decode(nil, bigEndian.AppendUint64(nil, uint64(bits))[:codec.width])
		text, _ := codec.encodeText(nil, expected)
		if actual, _, err := codec.decodeText(nil, text); err != nil || !bytes.Equal(actual, expected) {
			t.Fatalf("%q decodes to %x with error %v, expected %x", text, actual, err, expected)
		}
	})
}

// TestArraysAgreeWithPgx uses pgx's own codec as the reference for the text format.
func TestArraysAgreeWithPgx(t *testing.T) {
	types, codec := pgtype.NewMap(), newTestCodec(pgtype.TextArrayOID)
	rapid.Check(t, func(t *rapid.T) {
		element := rapid.Ptr(rapid.StringMatching(`NULL|[a é"\\{},\[\]\n]{0,6}`), true)
		expected := rapid.SliceOfN(rapid.SliceOfN(element, 2, 2), 1, 3).Draw(t, "array")
		literal, _ := types.Encode(pgtype.TextArrayOID, pgtype.TextFormatCode, expected, nil)
		cell, _, _ := codec.decode(nil, literal)
		var fromJSON, fromLiteral [][]*string
		if err := json.Unmarshal(cell, &fromJSON); err != nil || !reflect.DeepEqual(fromJSON, expected) {
			t.Fatalf("%s decodes to %s with error %v", literal, cell, err)
		}
		encoded, _ := codec.encode(nil, cell)
		err := types.Scan(pgtype.TextArrayOID, pgtype.TextFormatCode, encoded, &fromLiteral)
		if err != nil || !reflect.DeepEqual(fromLiteral, expected) {
			t.Fatalf("%s encodes as %s with error %v", cell, encoded, err)
		}
	})
}

func FuzzTextFormat(f *testing.F) {
	for _, text := range []string{`{{a,NULL},{"b\\",""}}`, `[0:0]={1}`, `["a",[1,{"b":2}]]`, "0044-03-15 01:02:03.4+00 BC"} {
		f.Add([]byte(text))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		arrays, times := newTestCodec(pgtype.TextArrayOID), newTestCodec(pgtype.TimestamptzOID)
		_, _, _ = arrays.decode(nil, text)
		_, _ = arrays.encode(nil, text)
		if cell, _, err := times.decodeText(nil, text); err == nil && len(cell) != schema.Timestamp.Width() {
			t.Fatalf("%q decodes to the timestamp %x", text, cell)
		}
	})
}
