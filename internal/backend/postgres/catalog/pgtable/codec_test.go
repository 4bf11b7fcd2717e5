package pgtable

import (
	"bytes"
	"math"
	"regexp"
	"testing"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgtype"
	"pgregory.net/rapid"

	"github.com/tablesplit/tablesplit/internal/table/schema"
)

func newTestMapping(t testing.TB) *Mapping {
	table := &Table{Name: "t", PrimaryKey: []string{"a"}}
	for i, oid := range []uint32{pgtype.Int4OID, pgtype.TextOID, pgtype.NumericOID, pgtype.TimestamptzOID, pgtype.JSONBOID, pgtype.Float4OID, pgtype.DateOID, pgtype.ByteaOID} {
		table.Columns = append(table.Columns, Column{Name: string(rune('a' + i)), TypeOID: oid, BaseOID: oid, HasBinaryIO: true})
	}
	target, err := schema.New(table.DeriveDefinition("b"))
	if err != nil {
		t.Fatal(err)
	}
	mapping, err := NewMapping(table, target)
	if err != nil {
		t.Fatal(err)
	}
	return mapping
}

// TestNumericAgreesWithPgx uses pgx's own codec as the reference for the binary format.
func TestNumericAgreesWithPgx(t *testing.T) {
	types, negativeZero := pgtype.NewMap(), regexp.MustCompile(`^-[0.]+$`)
	rapid.Check(t, func(t *rapid.T) {
		text := rapid.StringMatching(`-?(0|[1-9][0-9]{0,20})(\.[0-9]{1,20})?`).Filter(func(text string) bool { return !negativeZero.MatchString(text) }).Draw(t, "text")
		var reference pgtype.Numeric
		if err := reference.Scan(text); err != nil {
			t.Fatal(err)
		}
		expected, _ := types.Encode(pgtype.NumericOID, pgtype.BinaryFormatCode, reference, nil)
		encoded, _ := appendNumeric(nil, []byte(text))
		for _, field := range [][]byte{expected, encoded} {
			if decoded, err := appendDecimal(nil, field); err != nil || string(decoded) != text {
				t.Fatalf("%x decodes to %q with error %v, expected %q", field, decoded, err, text)
			}
		}
	})
}

func TestFixedWidthFieldsRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		oid := rapid.SampledFrom([]uint32{pgtype.Int2OID, pgtype.Int4OID, pgtype.Int8OID, pgtype.DateOID, pgtype.TimestampOID}).Draw(t, "oid")
		codec := newTestCodec(oid)
		bits := rapid.OneOf(rapid.Int64(), rapid.SampledFrom([]int64{math.MinInt64, math.MaxInt64})).Draw(t, "bits")
		field := bigEndian.AppendUint64(nil, uint64(bits))[:codec.width]
		cell, _, _ := codec.decode(nil, field)
		if encoded, err := codec.encode(nil, cell); err != nil || !bytes.Equal(encoded, field) {
			t.Fatalf("%x encodes as %x with error %v", field, encoded, err)
		}
	})
}

func TestIntegerOutOfRangeIsRefused(t *testing.T) {
	codec := newTestCodec(pgtype.Int2OID)
	for _, value := range []int64{math.MaxInt16 + 1, math.MinInt16 - 1} {
		if _, err := codec.encode(nil, schema.AppendInt64(nil, value)); err == nil {
			t.Errorf("%d was encoded as a smallint", value)
		}
	}
}

func FuzzDecode(f *testing.F) {
	mapping := newTestMapping(f)
	relation := &pglogrepl.RelationMessage{ReplicaIdentity: 'f'}
	for _, column := range mapping.Table.Columns {
		relation.Columns = append(relation.Columns, &pglogrepl.RelationMessageColumn{Name: column.Name, DataType: column.TypeOID})
	}
	const tuple = "\x00\x08b\x00\x00\x00\x04\x00\x00\x00\x01b\x00\x00\x00\x01kb\x00\x00\x00\x0a\x00\x01\x00\x00\x00\x00\x00\x02\x00\x07nnnnn"
	f.Add([]byte("I\x00\x00\x00\x01N" + tuple))
	f.Add([]byte("U\x00\x00\x00\x01O" + tuple + "N\x00\x08uuuuuuuu"))
	f.Fuzz(func(t *testing.T, data []byte) {
		codec, parser := mapping.NewCodec(), mapping.NewChangeParser()
		_, _, _, _ = codec.AppendRecord(nil, data)
		codec.SplitCopyRow(data)
		parser.SetRelation(relation)
		changes, err := parser.Parse(data)
		for i := 0; err == nil && i < len(changes); i++ {
			if _, err := mapping.Schema.DecodeCells(nil, changes[i].Key, changes[i].Value); err != nil {
				t.Fatalf("the parsed row is malformed: %v", err)
			}
		}
	})
}
