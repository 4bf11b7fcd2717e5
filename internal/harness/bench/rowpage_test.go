package bench

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tablesplit/tablesplit/internal/harness/history"
)

func FuzzRowPageRoundTrip(f *testing.F) {
	for seed := range uint64(20) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		source, rows := rand.New(rand.NewPCG(seed, 0)), make([]history.StoredRow, seed%500*20)
		var row history.StoredRow
		for index := range rows {
			if row.Key += source.Uint32() >> source.IntN(33); source.IntN(2) == 0 {
				row.Value = history.Value{Base: source.Uint32() >> source.IntN(33), Last: source.Uint32()}
			}
			if source.IntN(2) == 0 {
				row.Version = history.Version(source.Uint64() >> source.IntN(65))
			}
			rows[index] = row
		}
		if decoded, err := decodeRowPage(nil, appendRowPage(nil, rows)); err != nil || !slices.Equal(decoded, rows) {
			t.Fatalf("%d rows decode as %d other rows: %v", len(rows), len(decoded), err)
		}
	})
}
