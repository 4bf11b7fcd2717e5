package node

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/clusterversion"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/split/recovery"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const (
	// finishedComparisonTimeout is how long a restarted shard of a finished split waits for the total table.
	finishedComparisonTimeout = time.Second
	epochRecordInterval       = 250 * time.Millisecond
)

// attemptConfirmation is compareTables, after which a finished shard serves even if the total table fails.
func (c *confirmer) attemptConfirmation(ctx context.Context, log change.LogID) error {
	isWaiting := slices.ContainsFunc(c.rows.ListLedStates(), func(state *change.State) bool {
		return state.Self == log && state.IsFinalOwner(&state.Shards[0]) && state.HasUnconfirmedShard()
	})
	if !isWaiting || !c.version.IsActive(clusterversion.V3) {
		return c.compareTables(ctx, log)
	}
	totalContext, cancel := context.WithTimeout(ctx, finishedComparisonTimeout)
	defer cancel()
	var totalEpoch uint32
	total, err := c.topology.Total.GetState(totalContext)
	if err == nil {
		totalEpoch = total.FindShard(int(log)).Epoch
		if err = c.compareTables(ctx, log); err == nil || failure.Is(err, failure.Halted) {
			return err
		}
	}
	return errors.Join(err, recovery.ServeUncompared(ctx, c.topology, int(log), max(totalEpoch, c.readRecordedEpoch(ctx, int(log)))))
}

// readRecordedEpoch returns the controller's epoch of shard, as last known if the controller does not answer.
func (c *confirmer) readRecordedEpoch(ctx context.Context, shard int) uint32 {
	ctx, cancel := context.WithTimeout(ctx, finishedComparisonTimeout)
	defer cancel()
	_, _ = c.controller.Describe(ctx, 0) // It updates the state.
	state, _ := c.controller.GetState()
	return state.Epochs[shard]
}

// recordFinishedEpochs tells the controller the epochs of a finished split's total table, until ctx ends.
// A restored shard can then find out without that table that it has lost a recovery.
func (c *confirmer) recordFinishedEpochs(ctx context.Context) {
	for wait.Sleep(ctx, epochRecordInterval) {
		for _, state := range c.rows.ListLedStates() {
			if state.Self != change.TotalLog || state.GetLifecycle().Mode != change.ModeFinished || state.HasUnconfirmedShard() {
				continue
			}
			epochs := map[int]uint32{}
			for i := range state.Shards {
				epochs[state.Shards[i].Shard] = state.Shards[i].Epoch
			}
			_ = c.controller.RaiseEpochs(ctx, epochs) // The next round repeats it.
		}
	}
}
