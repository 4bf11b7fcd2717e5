package segment

import (
	"math/rand/v2"
	"testing"
)

func parseDrawnRows(t testing.TB, random *rand.Rand, rowCount int) *Segment {
	rows := drawRows(random, rowCount)
	for i := 3; i < len(rows); i += 17 {
		rows[i].Deleted = true
	}
	segments, err := layout.Parse(encodeRows(t, layout.NewBuilder(), rows, FormatV2))
	if err != nil {
		t.Fatal(err)
	}
	return segments[0]
}

func TestEveryFlippedPostingBitMarksARow(t *testing.T) {
	for seed, rowCount := range []int{1, 63, 64, 65, zoneRows + 1, 1000, MaxRowCount} {
		random := rand.New(rand.NewPCG(uint64(seed), 0))
		s := parseDrawnRows(t, random, rowCount)
		if rows, err := s.FindMisindexedRows(); rows.Count() != 0 || err != nil {
			t.Fatalf("an intact segment of %d rows has %d misindexed rows: %v", rowCount, rows.Count(), err)
		}
		for index, stored := range s.columns {
			for _, data := range [][]byte{stored.termPostings.data.window, stored.wordPostings.data.window} {
				for range min(len(data), 1+20_000/rowCount) {
					bit := random.IntN(8 * len(data))
					data[bit/8] ^= 1 << (bit % 8)
					if rows, err := s.FindMisindexedRows(); rows.Count() == 0 || err != nil {
						t.Fatalf("bit %d of the postings of column %d marks none of %d rows: %v", bit, index, rowCount, err)
					}
					data[bit/8] ^= 1 << (bit % 8)
				}
			}
		}
	}
}

func TestEveryFlippedBitOfAGroupMarksARow(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	s := parseDrawnRows(t, random, 200)
	if !s.groups.exists() {
		t.Fatal("the segment has no groups")
	}
	for data := s.groups.data.window; len(data) > 0; {
		term, records, rest := cutGroup(data, layout.recordBytes)
		for _, field := range [][]byte{term, records} {
			for i := range field {
				bit := byte(1) << random.IntN(8)
				field[i] ^= bit
				if rows, err := s.FindMisindexedRows(); rows.Count() == 0 || err != nil {
					t.Fatalf("byte %d of %x marks no row: %v", i, field, err)
				}
				field[i] ^= bit
			}
		}
		data = rest
	}
}

func TestEveryFlippedBitOfASliceMarksItsRow(t *testing.T) {
	const rowCount = 128
	status, _ := table.ColumnIndex("status")
	rows := drawRows(rand.New(rand.NewPCG(1, 0)), rowCount)
	for i := range rows {
		cells, _ := table.DecodeCells(nil, rows[i].Key, rows[i].Value)
		cells[status] = []byte{byte('a' + i%11)}
		rows[i].Value = table.AppendValue(nil, cells)
	}
	segments, err := layout.Parse(encodeRows(t, layout.NewBuilder(), rows, FormatV2))
	if err != nil {
		t.Fatal(err)
	}
	data := segments[0].columns[status].slices.window
	for bit := range 4 * rowCount {
		data[bit/8] ^= 1 << (bit % 8)
		if marked, err := segments[0].FindMisindexedRows(); marked.Count() != 1 || !marked.Contains(bit%rowCount) {
			t.Fatalf("bit %d marks %d rows: %v", bit, marked.Count(), err)
		}
		data[bit/8] ^= 1 << (bit % 8)
	}
}

func TestRowOutsideItsColumnBoundsIsMarked(t *testing.T) {
	s := parseDrawnRows(t, rand.New(rand.NewPCG(1, 0)), 100)
	weight, _ := table.ColumnIndex("weight_grams")
	s.columns[weight].bounds.high--
	if rows, err := s.FindMisindexedRows(); rows.Count() != 1 || !rows.Contains(99) {
		t.Fatalf("%d rows are marked, expected only row 99: %v", rows.Count(), err)
	}
}

// BenchmarkFindMisindexedRows also builds the segment, for comparison.
func BenchmarkFindMisindexedRows(b *testing.B) {
	const rowCount = 25_000
	random, builder := rand.New(rand.NewPCG(1, 0)), layout.NewBuilder()
	rows, s := drawRows(random, rowCount), parseDrawnRows(b, random, rowCount)
	for name, run := range map[string]func(){
		"check": func() { _, _ = s.FindMisindexedRows() },
		"build": func() { encodeRows(b, builder, rows, FormatV2) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				run()
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*rowCount), "ns/row")
		})
	}
}
