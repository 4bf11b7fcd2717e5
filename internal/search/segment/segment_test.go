package segment

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/tablesplit/tablesplit/internal/change"
	"github.com/tablesplit/tablesplit/internal/failure"
	"github.com/tablesplit/tablesplit/internal/query"
	"github.com/tablesplit/tablesplit/internal/schema"
	"github.com/tablesplit/tablesplit/internal/wire"
)

var (
	table  = schema.Default()
	layout = NewLayout(table)
)

// drawRows returns projected rows whose weight is their number, and whose status is "last" in the last one.
func drawRows(random *rand.Rand, rowCount int) (rows []change.Row) {
	for number := range rowCount {
		cells := make([][]byte, len(table.Columns()))
		for index, column := range table.Columns() {
			switch {
			case len(column.Search) == 0 || index > 1 && random.IntN(5) == 0:
			case column.Type == schema.Int64:
				cells[index] = schema.AppendInt64(nil, random.Int64()>>random.IntN(64))
			case column.Type == schema.Timestamp:
				cells[index] = schema.AppendTimestamp(nil, time.Unix(random.Int64N(4e9)-2e9, random.Int64N(1e9)))
			default:
				cells[index] = fmt.Append(nil, "a shared prefix ", random.IntN(3), " longer than 8 bytes ", random.IntN(1<<(2*index)))
			}
		}
		cells[0], cells[8] = schema.AppendInt64(nil, int64(number)), schema.AppendInt64(nil, int64(number))
		if number == rowCount-1 {
			cells[2] = []byte("last")
		}
		rows = append(rows, change.Row{
			Shard: random.IntN(change.MaxShardCount), Key: table.AppendKey(nil, cells), Value: table.AppendValue(nil, cells),
			Version: change.Version{Epoch: random.Uint32N(3), Position: random.Uint64()},
		})
	}
	return rows
}

func encodeRows(t testing.TB, builder *Builder, rows []change.Row) []byte {
	for i := range rows {
		if err := builder.Add(&rows[i]); err != nil {
			t.Fatal(err)
		}
	}
	return builder.Finish(nil)
}

func TestRowsRoundTripAtEverySize(t *testing.T) {
	builder := layout.NewBuilder()
	for seed, rowCount := range []int{MaxRowCount, 1, 63, 64, 65, zoneRows, zoneRows + 1, 5000} {
		rows := drawRows(rand.New(rand.NewPCG(uint64(seed), 0)), rowCount)
		segments, err := layout.Parse(encodeRows(t, builder, rows))
		if err != nil {
			t.Fatal(err)
		}
		var reader RowReader
		for number, expected := range rows {
			row, isFound := segments[0].FindRow(expected.Key, HashKey(expected.Key))
			actual := segments[0].GetHeader(row)
			if actual.Value = reader.ReadValue(segments[0], row); !isFound || !bytes.Equal(wire.Marshal(&actual), wire.Marshal(&expected)) {
				t.Fatalf("row %d of %d is %+v; expected %+v", number, rowCount, actual, expected)
			}
		}
		for _, body := range []string{`{"filter":{"status":"last"}}`, `{"filter":{"weight_grams":{"gte":0}},"sort":"-weight_grams"}`} {
			q, err := query.Parse(table, []byte(body))
			if err != nil {
				t.Fatal(err)
			}
			searcher := layout.NewSearcher(q)
			searcher.AddSegment(segments[0], nil)
			if result, err := searcher.Finish(); err != nil || len(result.Hits) == 0 || !bytes.Equal(result.Hits[0].Key, rows[rowCount-1].Key) {
				t.Fatalf("%s on %d rows returned %+v and error %v; expected the last row first", body, rowCount, result, err)
			}
		}
	}
}

func TestDictionaryIsSorted(t *testing.T) {
	var dictionary dictionaryBuilder
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		dictionary.reset()
		var expected [][]byte
		for range random.IntN(3000) {
			term := bytes.Repeat([]byte("p"), int(seed%3*5))
			for range random.IntN(14) {
				term = append(term, []byte{0, 0, 1, 255}[random.IntN(4)])
			}
			dictionary.add(term)
			expected = append(expected, term)
		}
		slices.SortFunc(expected, bytes.Compare)
		expected = slices.CompactFunc(expected, bytes.Equal)
		var out wire.Writer
		dictionary.write(&out)
		terms := readStrings(wire.NewReader(out.Buffer))
		for i, term := range expected {
			if terms.count != len(expected) || !bytes.Equal(terms.get(i), term) {
				t.Fatalf("seed %d: term %d of %d is %x; expected %x of %d", seed, i, terms.count, terms.get(i), term, len(expected))
			}
		}
	}
}

func TestBuilderRefusesUnsortedKeys(t *testing.T) {
	builder, rows := layout.NewBuilder(), drawRows(rand.New(rand.NewPCG(1, 0)), 2)
	if first, second := builder.Add(&rows[1]), builder.Add(&rows[0]); first != nil || !failure.Is(second, failure.Invalid) {
		t.Fatalf("Add returned %v and %v; expected nil and Invalid", first, second)
	}
}

func TestParseDetectsEveryChangedByte(t *testing.T) {
	data := encodeRows(t, layout.NewBuilder(), drawRows(rand.New(rand.NewPCG(1, 0)), 5))
	for i := range data {
		damaged := bytes.Clone(data)
		damaged[i] ^= 0x10
		_, damagedErr := layout.Parse(damaged)
		if _, err := layout.Parse(data[:max(1, i)]); !failure.Is(damagedErr, failure.Corrupt) || !failure.Is(err, failure.Corrupt) {
			t.Fatalf("a change and a cut at byte %d returned %v and %v; expected Corrupt", i, damagedErr, err)
		}
	}
}

// FuzzParse gives its input a valid size and checksum, so that it reaches the sections.
func FuzzParse(f *testing.F) {
	f.Add(encodeRows(f, layout.NewBuilder(), drawRows(rand.New(rand.NewPCG(1, 0)), 3)))
	f.Fuzz(func(t *testing.T, data []byte) {
		if data = bytes.Clone(data); len(data) >= headerBytes+checksumBytes {
			binary.LittleEndian.PutUint64(data[len(magic):], uint64(len(data)))
			binary.LittleEndian.PutUint64(data[len(data)-checksumBytes:], xxh3.Hash(data[:len(data)-checksumBytes]))
		}
		if _, err := layout.Parse(data); err != nil && !failure.Is(err, failure.Corrupt) {
			t.Fatalf("Parse returned %v; expected Corrupt", err)
		}
	})
}
