package recovery

import (
	"context"
	"fmt"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// An abort removes the total table's metadata without waiting for the shards, and the row API installs it again in the
// initial epoch. A shard with a later epoch then looks like proof that the total table comes from an old backup, although
// its rows are the outdated ones. Only the controller can tell the two cases apart.

// IsAborted reports whether peer, which was read before the call, is what is left of a shard of an aborted split.
func (w Witness) IsAborted(ctx context.Context, peer *shardHistory) (bool, error) {
	if isStopped := peer.Lifecycle.Mode == change.ModeStopped; isStopped || w.ReadSplit == nil {
		return isStopped, nil
	}
	ctx, cancel := context.WithTimeout(ctx, meta.PeerTimeout)
	defer cancel()
	split, err := w.ReadSplit(ctx)
	switch isClosed := (peer.isUnconfirmed || peer.hasFlag(meta.FlagUncompared)) && peer.hasFence; {
	case err == nil && (!isClosed || split.HasAborted(&peer.ShardState)):
		return split.HasAborted(&peer.ShardState), nil
	case err == nil && peer.hasFlag(meta.FlagAbandoned):
		return true, nil
	case err == nil:
		// The shard's server has started, so either table may be the restored one. So may the controller.
		return false, failure.New(failure.Halted, "shard %d is from a split that the source does not know. In "+
			"each shard's schema tablesplit_TABLE_HASH, call abandon_shard() if the source has the newer rows, or "+
			"confirm_ownership() if the shards have them", peer.Shard)
	case change.OwnerLog(peer.Shard, peer.Epoch) != change.TotalLog && !isClosed:
		return false, nil // The total table must not stay open beside a write side.
	default:
		return false, fmt.Errorf("ask the controller whether the split of shard %d was aborted: %w", peer.Shard, err)
	}
}

// hasNoSplit reports whether the controller answers that no split is started.
func (w Witness) hasNoSplit(ctx context.Context) bool {
	if w.ReadSplit == nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, meta.PeerTimeout)
	defer cancel()
	split, err := w.ReadSplit(ctx)
	return err == nil && !split.IsStarted
}

// ignoreAbortedPeer clears c.peer if it is a shard of an earlier split.
func (o *OwnershipConfirmer) ignoreAbortedPeer(ctx context.Context, c *confirmation) error {
	if o.Store.Options.Log != change.TotalLog {
		return nil
	}
	isAborted, err := o.Witness.isObsolete(ctx, &c.own, &c.peer)
	if isAborted {
		c.peer = shardHistory{}
	}
	return err
}
