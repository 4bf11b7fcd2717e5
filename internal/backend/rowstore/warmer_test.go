package rowstore

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// startPatchedShard returns a cluster whose shard 0 has copied one row, and a function that streams a patch of that
// row.
func startPatchedShard(t *testing.T) (c *testCluster, row *change.Row, sendPatch func()) {
	c = startCluster(t, nil, nil)
	sender := c.topology.GetStore(0)
	owners := []change.Ownership{{Epoch: 1}}
	_, err := sender.Join(c.ctx, &change.Join{Log: change.TotalLog, Position: 1, Owners: owners})
	requireNoError(t, err)
	row = &change.Row{Key: newKey(0, 1), Value: newValue(strings.Repeat("x", 500))}
	row.Version = change.Version{Epoch: 1, Position: 1}
	snapshots, writer := []change.Snapshot{{Low: row.Version, High: row.Version}}, sender.NewChunkWriter()
	defer writer.Close()
	requireNoError(t, writer.Add(row))
	requireNoError(t, writer.Commit(c.ctx, &change.Chunk{Snapshots: snapshots}))
	requireNoError(t, sender.AddReceipts(c.ctx, &change.ReceiptPage{Snapshots: snapshots, IsLast: true}))
	_, err = sender.GetState(c.ctx)
	requireNoError(t, err)
	statusIndex, _ := testSchema.ColumnIndex("status")
	return c, row, func() {
		row.Version.Position++
		position := row.Version.Position
		row.Value = applyPatch(t, row.Value, newPatch("status", fmt.Sprint(position)))
		_, err := sender.Apply(c.ctx, &change.Batch{Log: change.TotalLog, Page: change.Page{
			After: position - 1, Through: position, Records: []change.Record{{
				Position: position, Kind: change.RecordPut, Origin: change.TotalLog, Version: row.Version,
				Key: row.Key, Value: row.Value, ChangedColumns: 1 << statusIndex,
			}},
		}})
		requireNoError(t, err)
	}
}

func TestEveryReplicaOfASinkCachesARowThatIsPatchedTwice(t *testing.T) {
	t.Parallel()
	c, row, sendPatch := startPatchedShard(t)
	for _, node := range c.Nodes {
		c.WaitUntil("the copy is complete", func() bool { return c.getTable(node, 0).view.Load().state.IsComplete() })
	}
	sendPatch()
	sendPatch()
	for _, node := range c.Nodes {
		replica := c.getTable(node, 0)
		c.WaitUntil("the row is cached", func() bool {
			return replica.engine.rowCache.Has(replica.view.Load().namespace, row.Key)
		})
	}
}

func TestWarmerCachesNoRowThatChangedDuringItsRead(t *testing.T) {
	t.Parallel()
	c, row, sendPatch := startPatchedShard(t)
	replica := c.getTable(c.Nodes[0], 0)
	patchAndRead := func() (change.Row, *view) {
		sendPatch()
		_, err := replica.waitForView(c.ctx, []change.ShardVersion{{Version: row.Version}})
		requireNoError(t, err)
		read, current, err := replica.readRow(row.Key)
		requireNoError(t, err)
		return read, current
	}
	outdated, outdatedView := patchAndRead()
	patchAndRead()
	request := warmRequest{table: replica, namespace: outdatedView.namespace, key: row.Key}
	requireNoError(t, request.cacheIfUnchanged(&outdated, outdatedView.appliedIndex))
	if actual, _, err := replica.readRow(row.Key); err != nil || !bytes.Equal(actual.Value, row.Value) {
		t.Fatalf("the row has version %s, expected %s: %v", actual.Version, row.Version, err)
	}
}
