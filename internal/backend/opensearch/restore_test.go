package opensearch

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

func requireRecord(t *testing.T, partition *Partition) *record {
	t.Helper()
	current, err := partition.loadRecord(t.Context())
	require(t, err)
	return current
}

// cloneIndex copies an index with its sequence numbers, as a snapshot and its restore do.
func cloneIndex(t *testing.T, client *Client, source, target string, aliases object) {
	t.Helper()
	require(t, client.call(t.Context(), http.MethodPut, "/"+source+"/_block/write", nil, nil))
	unblocked := object{"index.blocks.write": false}
	require(t, client.call(t.Context(), http.MethodPut, "/"+source+"/_clone/"+target, object{"settings": unblocked, "aliases": aliases}, nil))
	require(t, client.call(t.Context(), http.MethodPut, "/"+source+"/_settings", unblocked, nil))
}

// newRestoredPartition returns a partition whose index has gone back from version 3 of row to version 2, and the record of version 2.
func newRestoredPartition(t *testing.T) (partition *Partition, row *change.Row, old *record) {
	partition, options := newCopiedPartition(t, schema.Default())
	row, backup := newShipment(t, 2), options.IndexPrefix+"-backup"
	applyRow(t, partition, row)
	old = requireRecord(t, partition)
	cloneIndex(t, partition.client, old.getIndex(), backup, object{})
	applyRow(t, partition, newShipment(t, 3))
	require(t, partition.client.call(t.Context(), http.MethodDelete, "/"+old.getIndex(), nil, nil))
	cloneIndex(t, partition.client, backup, old.getIndex(), object{old.getAlias(): object{}})
	return partition, row, old
}

func TestIndexThatIsOlderThanTheStateIsCopiedAgain(t *testing.T) {
	for name, write := range map[string]func(*Partition) error{
		"batch": func(partition *Partition) error {
			other := newShipment(t, 4)
			other.Key[len(other.Key)-1]++
			_, err := partition.Apply(t.Context(), newBatch(other))
			return err
		},
		"collection": func(partition *Partition) error { return partition.CollectTombstones(t.Context(), nil) },
	} {
		t.Run(name, func(t *testing.T) {
			partition, row, _ := newRestoredPartition(t)
			writeErr := write(partition)
			if result, err := partition.Read(t.Context(), &change.Read{Key: row.Key}); !failure.Is(err, failure.NotReady) || !failure.Is(writeErr, failure.Unavailable) {
				t.Fatalf("the write returned error %v, and the read version %s and error %v, expected Unavailable and NotReady", writeErr, result.Version, err)
			}
			require(t, write(partition))
		})
	}
}

func TestRestoredIndexIsNeverShown(t *testing.T) {
	for name, hideLoss := range map[string]func(*testing.T, *Partition, *record){
		"marker passes the state after writes without a reply": func(t *testing.T, partition *Partition, old *record) {
			for range 4 {
				_, err := partition.client.writeBulk(t.Context(), old, nil)
				require(t, err)
			}
		},
		"state is restored too": func(t *testing.T, partition *Partition, old *record) {
			_, err := partition.storeRecord(t.Context(), old, "")
			require(t, err)
		},
	} {
		for readerName, read := range readers {
			t.Run(name+"/"+readerName, func(t *testing.T) {
				partition, row, old := newRestoredPartition(t)
				hideLoss(t, partition, old)
				if version, err := read(t.Context(), partition, row.Key); !failure.Is(err, failure.Unavailable) {
					t.Fatalf("got version %s and error %v, expected Unavailable", version, err)
				}
				if requireRecord(t, partition).state.IsComplete() {
					t.Fatal("the partition is complete, expected it to be copied again")
				}
			})
		}
	}
}

// A primary returns a record before its replicas have it. A failover loses that record unless a later write was acknowledged.
func TestFailoverThatLosesGenerationKeepsTheAlias(t *testing.T) {
	for name, useGeneration := range map[string]func(*testing.T, *Partition){
		"comparison": func(t *testing.T, partition *Partition) {
			_, err := partition.ListReplicas()[0].Compare(t.Context(), &change.Comparison{Expected: []change.ShardBuckets{{}}}, func([]change.Fingerprint) error { return nil })
			require(t, err)
		},
		"unfinished batch": func(t *testing.T, partition *Partition) {
			startPausedApply(t, partition.client.options, newBatch(newShipment(t, 2)), false)
		},
	} {
		t.Run(name, func(t *testing.T) {
			partition, options := newCopiedPartition(t, schema.Default())
			startPausedApply(t, options, newBatch(newShipment(t, 2)), false)
			replicated := requireRecord(t, partition)
			unreplicated := replicated.clone()
			unreplicated.Generation++
			unreplicated.Seal.Generation = unreplicated.Generation
			require(t, partition.createGeneration(t.Context(), unreplicated))
			_, err := partition.storeRecord(t.Context(), unreplicated, "")
			require(t, err)
			lost := requireRecord(t, partition).lastWrite

			useGeneration(t, partition)
			_, err = partition.storeRecord(t.Context(), replicated, fmt.Sprintf("if_seq_no=%d&if_primary_term=%d", lost.SequenceNumber, lost.PrimaryTerm))
			require(t, err)
			applyRow(t, partition, newShipment(t, 2))
			if !requireRecord(t, partition).state.IsComplete() {
				t.Fatal("the partition is incomplete, expected it to keep its rows")
			}
		})
	}
}

func TestMissingIndexOrAliasIsCopiedAgain(t *testing.T) {
	for name, getPath := range map[string]func(*record) string{
		"deleted index":               (*record).getIndex,
		"alias that a snapshot lacks": func(current *record) string { return current.getIndex() + "/_alias/" + current.getAlias() },
	} {
		t.Run(name, func(t *testing.T) {
			partition, _ := newCopiedPartition(t, schema.Default())
			require(t, partition.client.call(t.Context(), http.MethodDelete, "/"+getPath(requireRecord(t, partition)), nil, nil))
			row := newShipment(t, 2)
			_, applyErr := partition.Apply(t.Context(), newBatch(row))
			if _, err := partition.Read(t.Context(), &change.Read{Key: row.Key}); !failure.Is(applyErr, failure.Unavailable) || !failure.Is(err, failure.NotReady) {
				t.Fatalf("the write returned error %v and the read %v, expected Unavailable and NotReady", applyErr, err)
			}
			applyRow(t, partition, row)
		})
	}
}

func TestJoinReplacesMissingIndex(t *testing.T) {
	partition, _ := newCopiedPartition(t, schema.Default())
	require(t, partition.client.call(t.Context(), http.MethodDelete, "/"+getIndex(t, partition), nil, nil))
	if _, err := partition.Join(t.Context(), &change.Join{Log: change.TotalLog, Previous: 1, Position: 3}); !failure.Is(err, failure.Unavailable) {
		t.Fatalf("got error %v, expected Unavailable", err)
	}
	joinAt(t, partition, 1, 3)
}
