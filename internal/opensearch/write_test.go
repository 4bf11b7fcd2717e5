package opensearch

import (
	"net/http"
	"testing"

	"github.com/tablesplit/tablesplit/internal/change"
	"github.com/tablesplit/tablesplit/internal/schema"
)

func TestLargeBatchIsSearchableOnceItIsApplied(t *testing.T) {
	const rowCount = 2*itemsPerRequest + 1
	for _, hasTimedRefresh := range []bool{true, false} {
		partition, _ := newCopiedPartition(t, schema.Default())
		path := "/" + getIndex(t, partition)
		if !hasTimedRefresh {
			require(t, partition.client.call(t.Context(), http.MethodPut, path+"/_settings", object{"refresh_interval": -1}, nil))
		}
		batch := &change.Batch{Log: change.TotalLog, Page: change.Page{After: 1, Through: 1 + rowCount}}
		for id := range int64(rowCount) {
			row, err := encodeShipment(schema.Default().NewRowBuilder(), id)
			require(t, err)
			row.Version = newVersion(2 + uint64(id))
			batch.Records = append(batch.Records, newBatch(&row).Records...)
		}
		_, err := partition.Apply(t.Context(), batch)
		require(t, err)
		var found struct{ Count int }
		query := object{"query": matchTerm(deletedField, false)}
		require(t, partition.client.call(t.Context(), http.MethodPost, path+"/_count", query, &found))
		if found.Count != rowCount {
			t.Errorf("with hasTimedRefresh=%t a search finds %d rows, expected %d", hasTimedRefresh, found.Count, rowCount)
		}
	}
}
