package opensearch

import (
	"context"
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// raisePrimaryTerm reopens the index, which starts a term as a failover does.
func raisePrimaryTerm(t *testing.T, partition *Partition) {
	for _, action := range []string{"_close", "_open"} {
		require(t, partition.client.call(t.Context(), http.MethodPost, "/"+getIndex(t, partition)+"/"+action, nil, nil))
	}
}

func TestReadsContinueWhileABatchStaysUnfinished(t *testing.T) {
	partition, options := newCopiedPartition(t, schema.Default())
	row := newShipment(t, 2)
	applyRow(t, partition, row)
	startPausedApply(t, options, newBatch(newShipment(t, 3)), false)
	for range 2 {
		for name, read := range readers {
			ctx, cancel := context.WithTimeout(t.Context(), readTimeout)
			version, err := read(ctx, partition, row.Key)
			if cancel(); err != nil || version != row.Version {
				t.Fatalf("the %s got version %s and error %v, expected %s", name, version, err, row.Version)
			}
		}
		raisePrimaryTerm(t, partition)
	}
}

// A chunk's row loses to an uncommitted write, which a failover takes back. The test deletes it instead.
func TestAbsenceAfterAFailoverWaitsForTheUnfinishedBatch(t *testing.T) {
	options := newOptions(t, schema.Default(), 1)
	partition, row := newClient(t, options).GetPartition(0), newShipment(t, 2)
	joinAt(t, partition, 0, 1)
	var unfinished bulk
	require(t, unfinished.add(partition.codec, row, row.Version))
	announced, err := partition.updateRecord(t.Context(), func(next *record) error {
		next.Ceilings[0].Version = row.Version
		return nil
	})
	require(t, err)
	_, err = partition.client.writeBulk(t.Context(), announced, unfinished.items)
	chunk := partition.NewChunkWriter()
	require(t, errors.Join(err, chunk.Add(newShipment(t, 1)), chunk.Commit(t.Context(), &change.Chunk{Snapshots: newSnapshots(1)})))
	require(t, partition.client.call(t.Context(), http.MethodDelete, "/"+getIndex(t, partition)+"/_doc/"+formatID(row.Key), nil, nil))
	raisePrimaryTerm(t, partition)
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
	defer cancel()
	if result, err := partition.Read(ctx, &change.Read{Key: row.Key}); !failure.Is(err, failure.Unavailable) {
		t.Fatalf("the read returned %+v and error %v, expected it to wait", result, err)
	}
}
