package opensearch

import (
	"slices"
	"testing"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

func TestAmendmentInterruptsAnExportAndAnOrphanedIndexAnswersOnlyExports(t *testing.T) {
	values := slices.Repeat([]string{"1"}, firstPageLength+1)
	partition := newPartitionWithValues(t, newJSONSchema(t), 1, values)
	state, err := partition.GetState(t.Context())
	require(t, err)
	amendment := change.NewAmendment(&state.Shards[0])
	amendment.Recovery.IsBlank = true
	var key []byte
	_, err = partition.Export(t.Context(), &change.Scan{}, func(rows []change.Row) error {
		if key != nil {
			return nil
		}
		key = slices.Clone(rows[0].Key)
		return partition.Amend(t.Context(), amendment)
	})
	if !failure.Is(err, failure.Unavailable) {
		t.Fatalf("Export across the amendment returned %v, expected Unavailable", err)
	}
	if _, err := partition.Read(t.Context(), &change.Read{Key: key}); !failure.Is(err, failure.NotReady) {
		t.Fatalf("Read returned %v, expected NotReady", err)
	}
	rowCount := 0
	_, err = partition.Export(t.Context(), &change.Scan{}, func(rows []change.Row) error {
		rowCount += len(rows)
		return nil
	})
	if err != nil || rowCount != len(values) {
		t.Fatalf("Export returned %d of %d rows, and error %v", rowCount, len(values), err)
	}
}
