package history

import (
	"runtime"
	"slices"
	"testing"
)

func TestComparisonChecksRowsWithoutOperations(t *testing.T) {
	const rowCount, writtenKey, key = 3 * keyBlockLength, keyBlockLength + 70, keyBlockLength + 71
	table := testTable
	table.PreloadedCount, table.KeyCount = rowCount, rowCount+2
	type rows = []StoredRow
	for name, test := range map[string]struct {
		replacement rows
		expected    AnomalyKind
	}{
		"exact":            {rows{{Key: key, Version: key + 1}, {Key: key + 1, Version: key + 2}}, ""},
		"missing":          {rows{{Key: key, Version: key + 1}}, LostWrite},
		"written":          {rows{{key, Value{5, 5}, key + 1}, {Key: key + 1, Version: key + 2}}, LostWrite},
		"another version":  {rows{{Key: key, Version: key + 1}, {Key: key + 1, Version: 1}}, AppliedTwice},
		"swapped versions": {rows{{Key: key, Version: key + 2}, {Key: key + 1, Version: key + 1}}, AppliedTwice},
		"listed twice":     {rows{{Key: key, Version: key + 1}, {Key: key + 1, Version: key + 2}, {Key: key}}, ExtraRow},
		"never inserted":   {rows{{Key: key, Version: key + 1}, {Key: key + 1, Version: key + 2}, {Key: rowCount}}, ExtraRow},
	} {
		t.Run(name, func(t *testing.T) {
			var r recorder
			var anomalies Anomalies
			r.addWrite(Put, 1, 2, OK, 10).Key = writtenKey
			model, _ := Check(&r.log, table, nil, &anomalies)
			correct := make(rows, rowCount)
			for index := range correct {
				correct[index] = StoredRow{Key: uint32(index), Version: Version(index + 1)}
			}
			correct[writtenKey] = StoredRow{writtenKey, Value{1, 1}, NewVersion(1, 10)}
			for index, stored := range []rows{correct, slices.Concat(correct[key+2:], test.replacement, correct[:key])} {
				comparison := model.NewComparison("copy", &anomalies)
				for page := range slices.Chunk(stored, 1000+index) {
					comparison.AddRows("node", page)
				}
				comparison.Finish()
			}
			requireKinds(t, &anomalies, test.expected)
		})
	}
}

func TestModelTakesUnderOneBytePerKeyWithoutOperations(t *testing.T) {
	table := testTable
	table.PreloadedCount, table.KeyCount = 20_000_000, 20_000_000
	var r recorder
	r.addWrite(Put, 1, 2, OK, 10)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	model, _ := Check(&r.log, table, nil, new(Anomalies))
	model.NewComparison("copy", new(Anomalies))
	runtime.ReadMemStats(&after)
	if allocated := after.TotalAlloc - before.TotalAlloc; allocated > uint64(table.KeyCount) {
		t.Fatalf("the model and one comparison of %d keys allocated %d bytes", table.KeyCount, allocated)
	}
}
