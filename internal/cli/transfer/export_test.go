package transfer

import (
	"bytes"
	"encoding/csv"
	"errors"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/tablesplit/tablesplit/client"
	"github.com/tablesplit/tablesplit/internal/table/schema"
	"github.com/tablesplit/tablesplit/internal/table/schema/schematest"
)

func newSamples(seed uint64, rowCount int) *memoryTable {
	table := newMemoryTable(schematest.NewSchema())
	table.rows = schematest.GenerateRows(seed, table.schema, rowCount)
	return table
}

// checkRoundTrip exports source in both text formats and imports the result.
func checkRoundTrip(t *testing.T, source *memoryTable, blockBytes int) {
	t.Helper()
	for _, options := range []ExportOptions{{Format: FormatJSONLines}, {Format: FormatCSV}, {Format: FormatCSV, RawText: true}} {
		text, copied := source.exportText(t, options), newMemoryTable(source.schema)
		if _, err := Import(t.Context(), copied, strings.NewReader(text), ImportOptions{Format: options.Format, RawText: options.RawText, blockBytes: blockBytes}); err != nil {
			t.Fatalf("import of %s: %v", options.Format, err)
		}
		if !maps.EqualFunc(copied.rows, source.rows, bytes.Equal) {
			t.Fatalf("%s changes the rows; the export is %.2000q", options.Format, text)
		}
	}
}

func TestTextFormatsRoundTripAtAnyBlockSize(t *testing.T) {
	for seed, size := range []int{1, 97, 4096, 1 << 20} {
		checkRoundTrip(t, newSamples(uint64(seed), 1500), size)
	}
}

func TestRowThatEqualsTheHeaderRoundTrips(t *testing.T) {
	table := newTable(t, []schema.Column{{Name: "id", Type: schema.String}, {Name: "name", Type: schema.String}})
	if result, err := Import(t.Context(), table, strings.NewReader(`{"id":"id","name":"name"}`+"\n"+`{"id":""}`), ImportOptions{}); err != nil || result.RowCount != 2 {
		t.Fatalf("Import returns %+v, %v", result, err)
	}
	checkRoundTrip(t, table, 0)
}

func TestBase64WithOnlyHexadecimalDigitsRoundTrips(t *testing.T) {
	table, row := newNotes(t), `{"id":"a","note":"0123456789abcdef","data":"0123456789abcdef"}`
	if _, err := Import(t.Context(), table, strings.NewReader(row), ImportOptions{Bytes: BytesBase64}); err != nil {
		t.Fatal(err)
	}
	checkRoundTrip(t, table, 0)
}

func TestCSVIsStandardAndGuardsFormulas(t *testing.T) {
	table := newOrders(t)
	input := header + "1,=1+1,-1,\n2,'=1+1,,\n3,-5,,\n4,@SUM(A1),,\n5,\"\t+x\",,\n6,O'Hara,,\n"
	if _, err := Import(t.Context(), table, strings.NewReader(input), ImportOptions{RawText: true}); err != nil {
		t.Fatal(err)
	}
	var output bytes.Buffer
	result, err := Export(t.Context(), table, &output, ExportOptions{Format: FormatCSV})
	if expected := header + "1,'=1+1,-1,\n2,''=1+1,,\n3,-5,,\n4,'@SUM(A1),,\n5,\"'\t'+x\",,\n6,O'Hara,,\n"; err != nil || output.String() != expected || result.GuardedFormulaCount != 4 {
		t.Fatalf("the export is %q, %+v, %v", output.String(), result, err)
	}
	text := newSamples(1, 500).exportText(t, ExportOptions{Format: FormatCSV, ExportOptions: client.ExportOptions{From: client.Search}})
	if records, err := csv.NewReader(strings.NewReader(text)).ReadAll(); err != nil || len(records) != 501 || slices.Contains(records[0], "note") {
		t.Fatalf("encoding/csv reads %d records of the index's columns, %v", len(records), err)
	}
}

// decodeParquetValue is the inverse of the export for every type but timestamp.
func decodeParquetValue(columnType schema.Type, value parquet.Value) any {
	switch {
	case value.IsNull():
		return nil
	case columnType == schema.Int64:
		return value.Int64()
	case columnType == schema.Float64:
		return value.Double()
	case columnType == schema.Bool:
		return value.Boolean()
	case columnType == schema.Date:
		return time.Unix(0, 0).UTC().AddDate(0, 0, int(value.Int32()))
	case columnType == schema.UUID:
		return value.ByteArray()
	default:
		return string(value.ByteArray())
	}
}

func readParquet(t *testing.T, contents string) (*parquet.File, []parquet.Row) {
	file, err := parquet.OpenFile(strings.NewReader(contents), int64(len(contents)))
	if err != nil {
		t.Fatal(err)
	}
	var rows []parquet.Row
	for reader, buffer := parquet.NewReader(file), make([]parquet.Row, 1); ; {
		count, err := reader.ReadRows(buffer)
		if count == 1 {
			rows = append(rows, buffer[0].Clone())
		}
		if errors.Is(err, io.EOF) {
			return file, rows
		} else if err != nil {
			t.Fatal(err)
		}
	}
}

func TestParquetIsExact(t *testing.T) {
	source := newSamples(1, 2000)
	file, rows := readParquet(t, source.exportText(t, ExportOptions{Format: FormatParquet, ParquetTimestamps: TimestampText}))
	if positions, _ := file.Lookup(ParquetPositionsKey); positions != `[{"shard":0,"low":"1.5","high":"1.6"}]` {
		t.Errorf("the positions are %s", positions)
	}
	actual := map[string][]byte{}
	for _, row := range rows {
		builder := source.schema.NewRowBuilder()
		for index, column := range source.schema.Columns() {
			if err := builder.SetValue(index, decodeParquetValue(column.Type, row[index])); err != nil || file.Schema().Fields()[index].Name() != column.Name {
				t.Fatalf("column %s at index %d: %v", column.Name, index, err)
			}
		}
		actual[string(source.schema.AppendKey(nil, builder.Cells()))] = builder.AppendValue(nil)
	}
	if !maps.EqualFunc(actual, source.rows, bytes.Equal) {
		t.Fatal("the Parquet file holds other rows than the table")
	}
}

func TestParquetTimestampIsExactOrRefused(t *testing.T) {
	for _, test := range []struct {
		text     string
		format   TimestampFormat
		expected int64 // 0 if the export fails
	}{
		{"1970-01-01T00:00:01.000000001Z", TimestampNanos, 1_000_000_001}, {"1970-01-01T00:00:01.000000001Z", TimestampMicros, 0},
		{"9999-12-31T00:00:00Z", TimestampNanos, 0}, {"9999-12-31T00:00:00Z", TimestampMicros, 253402214400_000000},
	} {
		table := newOrders(t)
		if _, err := Import(t.Context(), table, strings.NewReader("id,due_at\n1,"+test.text), ImportOptions{}); err != nil {
			t.Fatal(err)
		}
		var output strings.Builder
		_, err := Export(t.Context(), table, &output, ExportOptions{Format: FormatParquet, ParquetTimestamps: test.format})
		if (err != nil) != (test.expected == 0) {
			t.Errorf("%s in %s gives %v", test.text, test.format, err)
		} else if err == nil {
			if _, rows := readParquet(t, output.String()); rows[0][3].Int64() != test.expected {
				t.Errorf("%s in %s is %v", test.text, test.format, rows[0][3])
			}
		}
	}
}

func TestInfiniteTimesAreExported(t *testing.T) {
	for sign, text := range map[int]string{1: "infinity", -1: "-infinity"} {
		table := newTable(t, []schema.Column{{Name: "id", Type: schema.Int64}, {Name: "day", Type: schema.Date}, {Name: "moment", Type: schema.Timestamp}})
		cells := [][]byte{schema.AppendInt64(nil, 1), schema.Date.EncodeInfinity(sign), schema.Timestamp.EncodeInfinity(sign)}
		table.rows[string(table.schema.AppendKey(nil, cells))] = table.schema.AppendValue(nil, cells)
		export := func(format Format) string {
			var output strings.Builder
			if _, err := Export(t.Context(), table, &output, ExportOptions{Format: format, ParquetTimestamps: TimestampMicros}); err != nil {
				t.Fatal(err)
			}
			return output.String()
		}
		if actual, expected := export(FormatJSONLines), `{"id":1,"day":"`+text+`","moment":"`+text+`"}`+"\n"; actual != expected {
			t.Errorf("the export is %q; expected %q", actual, expected)
		}
		if _, rows := readParquet(t, export(FormatParquet)); rows[0][1].Int32() != int32(sign)*math.MaxInt32 || rows[0][2].Int64() != int64(sign)*math.MaxInt64 {
			t.Errorf("%s in Parquet is %v; expected the extreme values", text, rows[0])
		}
	}
}

// FuzzImport checks that any input gives valid rows, whatever the block size, and that these survive an export.
func FuzzImport(f *testing.F) {
	f.Add(cleanCSV)
	f.Add("Title\r\nid;Name;price;due_at\r\n1;\"a\"\"\r\nb\";1.234,5;14.03.2024 10:00 PM +01\r\n")
	f.Add(firstJSON + "\n" + lastJSON)
	f.Add("[" + firstJSON + ",\n" + lastJSON + "]")
	f.Fuzz(func(t *testing.T, input string) {
		var tables []*memoryTable
		for _, size := range []int{3, 4096} {
			tables = append(tables, newOrders(t))
			_, _ = Import(t.Context(), tables[len(tables)-1], strings.NewReader(input), ImportOptions{blockBytes: size, OnBadRow: func(*RowError) {}})
		}
		if !maps.EqualFunc(tables[0].rows, tables[1].rows, bytes.Equal) {
			t.Fatal("the rows depend on the block size")
		}
		checkRoundTrip(t, tables[0], 4096)
	})
}
