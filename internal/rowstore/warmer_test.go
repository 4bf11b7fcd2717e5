package rowstore

import (
	"testing"

	"github.com/tablesplit/tablesplit/internal/change"
)

func TestEveryReplicaOfASinkLooksUpSomeChangedKeys(t *testing.T) {
	t.Parallel()
	const rowCount = 4 * keySampleDivisor
	c := startCluster(t, nil, nil)
	sender, version := c.topology.GetStore(0), change.Version{Epoch: 1, Position: 1}
	_, err := sender.Join(c.ctx, &change.Join{Log: change.TotalLog, Position: 1, Owners: []change.Ownership{{Epoch: 1}}})
	requireNoError(t, err)
	snapshots, writer := []change.Snapshot{{Low: version, High: version}}, sender.NewChunkWriter()
	defer writer.Close()
	batch := &change.Batch{Log: change.TotalLog, Page: change.Page{After: 1, Through: 1}}
	for id := range int64(rowCount) {
		requireNoError(t, writer.Add(&change.Row{Key: newKey(0, id), Value: newValue("copied"), Version: version}))
		batch.Through++
		batch.Records = append(batch.Records, change.Record{
			Position: batch.Through, Kind: change.RecordPut, Outcome: change.OutcomeUpdated, Origin: change.TotalLog,
			Version: change.Version{Epoch: 1, Position: batch.Through}, Key: newKey(0, id), Value: newValue("streamed"),
		})
	}
	requireNoError(t, writer.Commit(c.ctx, &change.Chunk{Snapshots: snapshots}))
	requireNoError(t, sender.AddReceipts(c.ctx, &change.ReceiptPage{Snapshots: snapshots, IsLast: true}))
	for _, node := range c.Nodes {
		c.WaitUntil("the copy is complete", func() bool { return c.getTable(node, 0).view.Load().state.IsComplete() })
	}
	_, err = sender.Apply(c.ctx, batch)
	requireNoError(t, err)
	for _, node := range c.Nodes {
		// Only a lookup by key consults a filter.
		c.WaitUntil("the chunk's filter is read", func() bool {
			filter := c.getTable(node, 0).engine.base.Metrics().Filter
			return filter.Hits+filter.Misses > 0
		})
	}
}
