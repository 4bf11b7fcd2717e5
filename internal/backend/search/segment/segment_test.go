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

	"github.com/tablesplit/tablesplit/internal/backend/search/block"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
	"github.com/tablesplit/tablesplit/internal/table/query"
	"github.com/tablesplit/tablesplit/internal/table/schema"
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

func encodeRows(t testing.TB, builder *Builder, rows []change.Row, format Format) []byte {
	for i := range rows {
		if err := builder.Add(&rows[i]); err != nil {
			t.Fatal(err)
		}
	}
	return builder.Finish(nil, format)
}

var formats = []Format{FormatV1, FormatV2}

type memoryFile struct{ *bytes.Reader }

func (memoryFile) GetPath() string { return "memory" }

// openEncoded opens data as a file, behind a cache of a few blocks.
func openEncoded(data []byte) ([]*Segment, error) {
	return layout.Open(memoryFile{bytes.NewReader(data)}, int64(len(data)), block.NewCache(0))
}

func TestFormatV1HasTheBytesOfTheFirstRelease(t *testing.T) {
	const expected uint64 = 0x102dae7940fb77b // of release 0.1.0's encoding of these rows
	data := encodeRows(t, layout.NewBuilder(), drawRows(rand.New(rand.NewPCG(1, 0)), 5000), FormatV1)
	if actual := xxh3.Hash(data); actual != expected {
		t.Fatalf("the segment has hash %#x; expected %#x", actual, expected)
	}
}

func TestCompactBitsetRoundTrips(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 200 {
		rowCount := 1 + random.IntN(MaxRowCount)
		expected := NewBitset(rowCount)
		for range random.IntN(1 << random.IntN(15)) {
			expected.Add(random.IntN(rowCount))
		}
		var out wire.Writer
		expected.EncodeCompact(&out)
		var actual Bitset
		in := wire.NewReader(out.Buffer)
		actual.DecodeCompact(in)
		if in.Finish() != nil || !slices.Equal(actual, expected.trimEmptyWords()) || len(out.Buffer) > 3*expected.Count()+4 {
			t.Fatalf("%d of %d rows took %d bytes, and decoded as %d",
				expected.Count(), rowCount, len(out.Buffer), actual.Count())
		}
	}
}

func TestRowsRoundTripAtEverySize(t *testing.T) {
	for _, format := range formats {
		t.Run(string(format)+" in memory", func(t *testing.T) { assertRoundTrips(t, format, layout.Parse) })
		t.Run(string(format)+" in a file", func(t *testing.T) { assertRoundTrips(t, format, openEncoded) })
	}
}

func assertRoundTrips(t *testing.T, format Format, parse func([]byte) ([]*Segment, error)) {
	builder := layout.NewBuilder()
	for seed, rowCount := range []int{MaxRowCount, 1, 63, 64, 65, zoneRows, zoneRows + 1, 5000} {
		rows := drawRows(rand.New(rand.NewPCG(uint64(seed), 0)), rowCount)
		segments, err := parse(encodeRows(t, builder, rows, format))
		if err != nil {
			t.Fatal(err)
		}
		var reader Reader
		// The first third is read row by row, and the rest preloaded.
		preloadedEnd := rowCount / 3
		for number, expected := range rows {
			if number <= rowCount/3 {
				reader.Select(segments[0])
			}
			if number == preloadedEnd {
				preloadedEnd = reader.Preload(number, rowCount)
			}
			row, isFound := reader.FindRow(expected.Key, HashKey(expected.Key), nil)
			actual := reader.GetHeader(row)
			if actual.Value = reader.ReadValue(row); !isFound || !bytes.Equal(wire.Marshal(&actual), wire.Marshal(&expected)) {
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
		dictionary.write(sectionWriter{&out, &out}, FormatV2)
		terms := parseDictionary(newResidentParser(wire.NewReader(out.Buffer)), FormatV2)
		for i, term := range expected {
			for _, target := range [][]byte{term, append(bytes.Clone(term), 0)} {
				ordinal, isFound := terms.findTerm(&Reader{}, target)
				index, exists := slices.BinarySearchFunc(expected, target, bytes.Compare)
				if ordinal != index || isFound != exists {
					t.Fatalf("seed %d: %x has ordinal %d (%t); expected %d (%t)", seed, target, ordinal, isFound, index, exists)
				}
			}
			if terms.count != len(expected) || !bytes.Equal(terms.get(nil, i), term) {
				t.Fatalf("seed %d: term %d of %d is %x; expected %x of %d",
					seed, i, terms.count, terms.get(nil, i), term, len(expected))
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
	for _, format := range formats {
		data := encodeRows(t, layout.NewBuilder(), drawRows(rand.New(rand.NewPCG(1, 0)), 40), format)
		for i := range data {
			damaged := bytes.Clone(data)
			damaged[i] ^= 0x10
			_, damagedErr := layout.Parse(damaged)
			_, err := layout.Parse(data[:max(1, i)])
			if !failure.Is(damagedErr, failure.Corrupt) || !failure.Is(err, failure.Corrupt) {
				t.Fatalf("a change and a cut at byte %d of %s returned %v and %v; expected Corrupt", i, format, damagedErr, err)
			}
		}
	}
}

// FuzzParse gives its input a valid size and checksum, so that it reaches the sections.
func FuzzParse(f *testing.F) {
	for _, format := range formats {
		f.Add(encodeRows(f, layout.NewBuilder(), drawRows(rand.New(rand.NewPCG(1, 0)), 3), format))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if data = bytes.Clone(data); len(data) >= headerBytes+trailerBytes {
			binary.LittleEndian.PutUint64(data[magicBytes:], uint64(len(data)))
			encoded, end := encoding{format: Format(data[:magicBytes]), size: len(data)}, len(data)-checksumBytes
			start, _ := encoded.findCheckedStart(data)
			binary.LittleEndian.PutUint64(data[end:], xxh3.Hash(data[start:end]))
		}
		for _, parse := range []func([]byte) ([]*Segment, error){layout.Parse, openEncoded} {
			if _, err := parse(data); err != nil && !failure.Is(err, failure.Corrupt) {
				t.Fatalf("parsing returned %v; expected Corrupt", err)
			}
		}
	})
}
