package segment

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

// BenchmarkPostings compares the segment's postings with a Roaring bitmap per term; see journal/search-index.md.
func BenchmarkPostings(b *testing.B) {
	const rowCount = 25_000
	for name, termCount := range map[string]int{"8_terms": 8, "5000_terms": 5000, "unique": rowCount} {
		random := rand.New(rand.NewPCG(1, 0))
		numbers, ordinals := make([]uint32, rowCount), make([]uint32, termCount)
		for row, number := range random.Perm(rowCount) {
			numbers[row], ordinals[number%termCount] = uint32(number%termCount), uint32(number%termCount)
		}
		measure := func(b *testing.B, encode func() int) {
			byteCount := 0
			for b.Loop() {
				byteCount = encode()
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*rowCount), "ns/row")
			b.ReportMetric(float64(byteCount)/rowCount, "B/row")
		}
		b.Run(name+"/flat", func(b *testing.B) {
			var builder postingsBuilder
			var out wire.Writer
			measure(b, func() int {
				builder.reset()
				for row, number := range numbers {
					builder.add(number, row)
				}
				out.Buffer = out.Buffer[:0]
				builder.write(sectionWriter{&out, &out}, ordinals, rowCount)
				return len(out.Buffer)
			})
		})
		b.Run(name+"/roaring", func(b *testing.B) {
			var out bytes.Buffer
			measure(b, func() int {
				bitmaps := make([]roaring.Bitmap, termCount)
				for row, number := range numbers {
					bitmaps[number].Add(uint32(row))
				}
				out.Reset()
				for i := range bitmaps {
					if _, err := bitmaps[i].WriteTo(&out); err != nil {
						b.Fatal(err)
					}
				}
				return out.Len()
			})
		})
	}
}
