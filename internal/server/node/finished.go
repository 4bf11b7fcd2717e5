package node

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/tablesplit/tablesplit/internal/cluster/routing"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/split/recovery"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const (
	// finishedComparisonTimeout is how long a restarted shard of a finished split waits for the total table.
	finishedComparisonTimeout = time.Second
	// startingTotalTimeout replaces it while the total table answers, or all its nodes do.
	startingTotalTimeout = 10 * time.Second
	epochRecordInterval  = 250 * time.Millisecond
)

// attemptConfirmation is compareTables, after which a finished shard serves even if the total table fails.
func (c *confirmer) attemptConfirmation(ctx context.Context, log change.LogID, firstAttemptTime time.Time) error {
	isWaiting := slices.ContainsFunc(c.rows.ListLedStates(), func(state *change.State) bool {
		return state.Self == log && state.IsFinalOwner(&state.Shards[0]) && state.HasUnconfirmedShard()
	})
	if !isWaiting {
		return c.compareTables(ctx, log)
	}
	// The other nodes get as long again as the total table.
	epochContext, cancelEpochs := context.WithTimeout(ctx, 2*finishedComparisonTimeout)
	var epochReads sync.WaitGroup
	defer epochReads.Wait()
	defer cancelEpochs()
	c.startEpochReads(epochContext, &epochReads, int(log))
	totalContext, cancel := context.WithTimeout(ctx, finishedComparisonTimeout)
	defer cancel()
	total, err := c.topology.Total.GetState(totalContext)
	hasAnswered := err == nil
	if hasAnswered {
		c.raiseSeenEpoch(int(log), total.FindShard(int(log)).Epoch)
		if err = c.compareTables(ctx, log); err == nil || failure.Is(err, failure.Halted) {
			return err
		}
	}
	if time.Since(firstAttemptTime) < startingTotalTimeout && (hasAnswered || c.areTotalNodesRunning(epochContext)) {
		return err
	}
	epochReads.Wait()
	if refusal := c.checkSeenChange(ctx, int(log)); refusal != nil {
		return errors.Join(err, refusal)
	}
	state, _ := c.controller.GetState()
	return errors.Join(err, recovery.ServeUncompared(ctx, c.topology, int(log), c.raiseSeenEpoch(int(log), state.Epochs[int(log)])))
}

func (c *confirmer) areTotalNodesRunning(ctx context.Context) bool {
	return !slices.ContainsFunc(c.controller.Router().Replicas(routing.TotalGroup), func(replica routing.Replica) bool {
		_, err := fetchDescription(ctx, c.pool, replica.Address)
		return err != nil
	})
}

// raiseSeenEpoch returns the highest epoch that it has been given for shard.
func (c *confirmer) raiseSeenEpoch(shard int, epoch uint32) uint32 {
	c.seenEpochsMutex.Lock()
	defer c.seenEpochsMutex.Unlock()
	c.seenEpochs[shard] = max(c.seenEpochs[shard], epoch)
	return c.seenEpochs[shard]
}

// startEpochReads passes to raiseSeenEpoch the epochs of shard that the controller, each node and the index have.
func (c *confirmer) startEpochReads(ctx context.Context, reads *sync.WaitGroup, shard int) {
	reads.Go(func() {
		if epochs, err := c.controller.ReadEpochs(ctx); err == nil {
			c.raiseSeenEpoch(shard, epochs[shard])
		}
	})
	state, _ := c.controller.GetState()
	for _, peer := range state.ListNodes(c.cluster) {
		reads.Go(func() {
			if description, err := fetchDescription(ctx, c.pool, peer.Address); err == nil {
				c.raiseSeenEpoch(shard, description.Epochs[shard])
				c.raiseSeenChange(shard, description.TotalChanges[shard])
			}
		})
	}
	for _, target := range c.topology.Targets {
		if target.Log == change.NoLog && target.Holds(shard) {
			reads.Go(func() {
				if index, err := target.Sink.GetState(ctx); err == nil {
					c.raiseSeenEpoch(shard, index.FindShard(shard).Epoch)
				}
			})
		}
	}
}

// recordFinishedEpochs tells the controller the epochs of a finished split's total table, until ctx ends.
// A restored shard can then find out without that table that it has lost a recovery.
func (c *confirmer) recordFinishedEpochs(ctx context.Context) {
	for wait.Sleep(ctx, epochRecordInterval) {
		for _, state := range c.rows.ListLedStates() {
			if !isFinishedTotal(state) {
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

// isFinishedTotal reports whether state is that of a finished split's total table, and confirmed.
func isFinishedTotal(state *change.State) bool {
	return state.Self == change.TotalLog && state.GetLifecycle().Mode == change.ModeFinished && !state.HasUnconfirmedShard()
}
