package recovery

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// EmptinessCheck returns nil if no sink without a log has rows of shard. Two erased tables look like those of a new
// cluster, and the repair would then erase the last copies of their rows.
type EmptinessCheck func(ctx context.Context, shard int) error

// opensEmpty reports whether the planned amendment makes the blank table t the write side, although neither a complete
// copy in other nor a forced recovery says that no row is to be kept.
func (t *table) opensEmpty(other *table) bool {
	isOwner := change.OwnerLog(t.shard.Shard, cmp.Or(t.amendment.NewEpoch, t.shard.Epoch)) == t.state.Self
	return isOwner && t.shard.Recovery.IsBlank && !t.shard.Recovery.VoidsVerify && !other.shard.IsComplete()
}

// CheckSinksAreEmpty is the EmptinessCheck of the sinks in topology.
func CheckSinksAreEmpty(ctx context.Context, topology *change.Topology, shard int) error {
	for _, target := range topology.Targets {
		if target.Log != change.NoLog || !target.Holds(shard) {
			continue
		}
		state, err := readState(ctx, target.Sink)
		if err != nil {
			return fmt.Errorf("both tables of shard %d are empty: %s does not answer, and may have its last rows: %w", shard, target.Name, err)
		}
		if held := state.FindShard(shard); held != nil && held.HasRows {
			return failure.New(failure.Halted, "both tables have lost the rows of shard %d, which %s still has: "+
				"restore a table, or give the rows up with `tablesplit rebuild` or by erasing that copy", shard, target.Name)
		}
	}
	return nil
}

// confirmBlankShards confirms the table with state if the total table is blank for one of its shards.
// The table's own node cannot, because it does not reach every sink.
func (s *Supervisor) confirmBlankShards(ctx context.Context, state *change.State) error {
	total := s.total.Load()
	isWaiting := func(shard change.ShardState) bool {
		return shard.Recovery.IsUnconfirmed && total.FindShard(shard.Shard).Recovery.IsBlank
	}
	if total == nil || !slices.ContainsFunc(state.Shards, isWaiting) {
		return nil
	}
	return ConfirmTable(ctx, s.Topology, state.Self)
}
