package recovery

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

func (o *OwnershipConfirmer) commitConfirmations(
	ctx context.Context, confirmations []confirmation, sequenceSkips []*pgx.QueuedQuery,
) error {
	s := o.Store
	err := s.Binder.ConnectMetadata(ctx, s.Pools.Sink, s.States.NewUpdate(ctx, s.Shards, true, func(t *meta.Transaction) error {
		var shards []int
		var sinkCursor uint64
		var hasLostCommits, predatesSplit bool
		for _, c := range confirmations {
			index := slices.Index(s.Shards, c.own.Shard)
			shard := &t.State.Shards[index]
			if !slices.Contains(t.State.UnconfirmedShards, shard.Shard) || shard.Ownership != c.own.Ownership {
				continue
			}
			if shards, hasLostCommits = append(shards, shard.Shard), hasLostCommits || c.hasLostCommits; c.adoptedEpoch != 0 {
				s.Options.Logger.Warn("the server has lost a handoff; the shard's other table is the write side, and this one will be repaired", "store", s.Name, "shard", shard.Shard)
				// The table may have been taking writes, and none may commit after the change of epoch.
				t.Batch.Queue(t.CloseShards, []int{shard.Shard})
				shard.Epoch = c.adoptedEpoch
				forgetLog(t.State.State, shard, s.Peers.GetPeerLog(shard.Shard))
			}
			if c.inheritedEpoch != 0 {
				t.Batch.Queue(s.Expand(meta.DrainWriters), []int{shard.Shard})
				// The table may have been a sink in the earlier split. The peer has the later version of a held row.
				t.Batch.Queue(s.Expand("DELETE FROM {meta}.held_row WHERE shard = $1"), shard.Shard)
				shard.Epoch, shard.Fence = c.inheritedEpoch, 0
			}
			if s.Options.Log == change.TotalLog && c.own.firstEpoch < c.peer.firstEpoch {
				t.Batch.Queue(s.Expand(RaiseFirstEpoch), shard.Shard, c.peer.firstEpoch)
			}
			// Whatever the store showed as a sink is in the owner's log by now.
			if epoch := max(c.peer.Epoch, c.adoptedEpoch); epoch != 0 && change.OwnerLog(shard.Shard, epoch) != s.Options.Log {
				t.State.Rows[index].Shown = change.Version{Epoch: epoch, Position: c.peer.head}
			}
			sinkCursor, predatesSplit = max(sinkCursor, c.peer.Cursor), predatesSplit || c.predatesSplit
			if s.Options.Log == change.TotalLog && c.own.createdAt < c.peer.createdAt {
				t.Batch.Queue(s.Expand(joinSplitOfShard), shard.Shard, c.peer.createdAt)
			}
		}
		if hasLostCommits {
			t.Batch.Queue(s.Expand(meta.RestartLog), sinkCursor)
		}
		if predatesSplit {
			t.Batch.Queue(s.Expand(widenLastJump), meta.FirstTotalPosition)
		}
		if len(shards) > 0 {
			t.Batch.Queue(s.Expand("SELECT {meta}.confirm_shards($1, $2)"), shards, confirmations[0].own.incarnation)
			t.Batch.QueuedQueries = append(t.Batch.QueuedQueries, sequenceSkips...)
			if s.Options.Log != change.TotalLog && confirmations[0].isUncompared {
				t.Batch.Queue(s.Expand(meta.FlagUncompared.BuildInsert()))
			}
			if confirmations[0].lacksMigration {
				t.Batch.Queue(s.Expand(meta.FlagLacksMigration.BuildInsert()))
			}
		}
		return nil
	}))
	if err == nil {
		runInParallel(confirmations, func(_ int, c *confirmation) { o.advanceOwnerLog(ctx, c) })
	}
	return err
}

// advanceOwnerLog makes the owner's reader send a batch even if its log is idle. The reader then finds a cursor that has
// gone back. If this fails, the owner's next write has the same effect.
func (o *OwnershipConfirmer) advanceOwnerLog(ctx context.Context, c *confirmation) {
	if c.peer.Epoch == 0 || change.OwnerLog(c.own.Shard, max(c.own.Epoch, c.adoptedEpoch)) == o.Store.Options.Log {
		return // confirm_shards has advanced the store's own log.
	}
	ctx, cancel := context.WithTimeout(ctx, meta.PeerTimeout)
	defer cancel()
	_ = o.Store.Peers.GetPeer(c.own.Shard).States.UpdateMetadata(ctx, []int{c.own.Shard}, func(t *meta.Transaction) error {
		t.Batch.Queue(t.AppendMarker, meta.PlainStride, []byte{})
		return nil
	})
}
