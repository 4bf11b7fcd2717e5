package opensearch

import (
	"net/http"
	"testing"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// takeSnapshot copies an index and its alias.
func takeSnapshot(t *testing.T, client *Client, index, alias string) (restoreSnapshot func()) {
	cloneIndex(t, client, index, "test-backup-"+index, object{})
	return func() {
		require(t, client.call(t.Context(), http.MethodDelete, "/"+index+"?ignore_unavailable=true", nil, nil))
		cloneIndex(t, client, "test-backup-"+index, index, object{alias: object{}})
	}
}

func takeStateSnapshot(t *testing.T, client *Client) (restoreSnapshot func()) {
	return takeSnapshot(t, client, client.getStateIndex(), client.getStateAlias())
}

func TestRestoredStateDoesNotAdoptALaterIndex(t *testing.T) {
	partition, _ := newCopiedPartition(t, schema.Default())
	restoreState := takeStateSnapshot(t, partition.client)
	require(t, partition.Reset(t.Context(), &change.Reset{Discard: true}))
	applyRow(t, partition, newShipment(t, 2))
	restoreState()
	require(t, partition.Reset(t.Context(), &change.Reset{Discard: true}))
	if fingerprints, _ := listFingerprints(t, partition); len(fingerprints) != 0 {
		t.Fatalf("the discarded index has the rows %v, expected none", fingerprints)
	}
	require(t, partition.CollectTombstones(t.Context(), nil))
	var indexes object
	require(t, partition.client.call(t.Context(), http.MethodGet, "/"+partition.client.options.IndexPrefix+"-0-*/_alias", nil, &indexes))
	if len(indexes) != 1 {
		t.Fatalf("the partition has the indexes %v, expected one", indexes)
	}
}

func TestReplayAfterASnapshotRestoreIsNotShown(t *testing.T) {
	for name, findRestore := range map[string]func(*Partition) error{
		"read": func(partition *Partition) error {
			_, err := partition.Read(t.Context(), &change.Read{Key: newShipment(t, 0).Key})
			return err
		},
		"rebuild":    func(partition *Partition) error { return partition.Reset(t.Context(), &change.Reset{Discard: true}) },
		"collection": func(partition *Partition) error { return partition.CollectTombstones(t.Context(), nil) },
	} {
		t.Run(name, func(t *testing.T) {
			partition, _ := newCopiedPartition(t, schema.Default())
			old, row := requireRecord(t, partition), newShipment(t, 2)
			restoreState, restoreIndex := takeStateSnapshot(t, partition.client), func() {}
			// The collection finds a restore of the state alone.
			if name != "collection" {
				restoreIndex = takeSnapshot(t, partition.client, old.getIndex(), old.getAlias())
			}
			collectDelete(t, partition)
			restoreIndex()
			restoreState()
			if err := findRestore(partition); !failure.Is(err, failure.Unavailable) {
				require(t, err)
			}
			applyRow(t, partition, row)
			for readerName, read := range readers {
				if version, err := read(t.Context(), partition, row.Key); !failure.Is(err, failure.NotReady) {
					t.Errorf("the %s of a deleted row got version %s and error %v, expected NotReady", readerName, version, err)
				}
			}
		})
	}
}

func TestDeletedIndexOfAnIdlePartitionIsCopiedAgain(t *testing.T) {
	partition, _ := newCopiedPartition(t, schema.Default())
	require(t, partition.client.call(t.Context(), http.MethodDelete, "/"+getIndex(t, partition), nil, nil))
	state, err := partition.GetState(t.Context())
	if require(t, err); state.IsComplete() {
		t.Fatal("the partition is complete, expected it to be copied again")
	}
}

func TestSplitShowsRowsAgainAfterItsIndexIsDeleted(t *testing.T) {
	s := startSplit(t)
	version := s.putRow()
	require(t, s.partition.client.call(t.Context(), http.MethodDelete, "/"+getIndex(t, s.partition), nil, nil))
	s.waitUntilShown(version)
}
