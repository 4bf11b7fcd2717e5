package node

import (
	"cmp"
	"context"
	"maps"
	"time"

	"github.com/tablesplit/tablesplit/internal/cluster/controller"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/split/recovery"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

// A restored shard of a finished split must not serve without a total table that has its later writes. The shard's
// reader knows the last of those, and the controller durably keeps one that is at most changeRecordInterval older.
const changeRecordInterval = 30 * time.Second

// recordTotalChanges keeps controller.State.TotalChanges current while the node leads the total table, until ctx ends.
func (c *confirmer) recordTotalChanges(ctx context.Context) {
	for wait.Sleep(ctx, epochRecordInterval) {
		for _, state := range c.rows.ListLedStates() {
			if !isFinishedTotal(state) {
				continue
			}
			changes := map[int]change.Version{}
			for i := range state.Shards {
				shard := &state.Shards[i]
				changes[shard.Shard] = cmp.Or(shard.Recovery.LastChange, state.GetCheckpoint(shard))
			}
			recorded, _ := c.controller.GetState()
			if !maps.Equal(changes, recorded.TotalChanges) && c.controller.Submit(ctx, controller.Command{SetTotalChanges: changes}) == nil {
				wait.Sleep(ctx, changeRecordInterval)
			}
		}
	}
}

// listTotalChanges returns admin.NodeDescription.TotalChanges.
func (n *node) listTotalChanges() map[int]change.Version {
	state, _ := n.controller.GetState()
	changes := map[int]change.Version{}
	maps.Copy(changes, state.TotalChanges)
	if service := n.splitter.Load(); service != nil {
		service.RaiseTotalChanges(changes)
	}
	return changes
}

// raiseSeenChange returns the highest version that it has been given for shard since forgetSeenChange.
func (c *confirmer) raiseSeenChange(shard int, version change.Version) change.Version {
	c.seenEpochsMutex.Lock()
	defer c.seenEpochsMutex.Unlock()
	if c.seenChanges[shard].Less(version) {
		c.seenChanges[shard] = version
	}
	return c.seenChanges[shard]
}

func (c *confirmer) forgetSeenChange(shard int) {
	c.seenEpochsMutex.Lock()
	defer c.seenEpochsMutex.Unlock()
	delete(c.seenChanges, shard)
}

func (c *confirmer) checkSeenChange(ctx context.Context, shard int) error {
	return recovery.CheckTotalChange(ctx, c.topology.Shards[shard], c.raiseSeenChange(shard, c.listTotalChanges()[shard]))
}
