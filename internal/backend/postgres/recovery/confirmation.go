package recovery

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

// A server that has started cannot tell whether it has its latest commits: it may be a promoted standby or a restored
// backup (R12). So each shard's ownership is valid for one incarnation of the database, and is then confirmed against the
// shard's other store, its peer. Until then the store neither acts as the shard's owner nor becomes it. See journal/review.md.
//
// A total table without a fence has never prepared a handoff. Its plain SQL does not wait, and the
// witness confirms it unless it knows better (R18). Any owner asks the witness if its peer does not answer.
const (

	// RequireConfirmation closes a new store that comes from a backup taken before its first handoff.
	RequireConfirmation = `UPDATE {meta}.ownership SET confirmed_incarnation = '';
		SELECT {meta}.install_fence()`
	confirmRetryInterval = 100 * time.Millisecond
)

// OwnershipConfirmer compares a store's history of each shard with the peer's, and recovers from lost commits.
type OwnershipConfirmer struct {
	Store *meta.Store
	// Witness is the store's own, and SourceWitness that of the total table.
	Witness, SourceWitness *Witness
	// Uninstall removes a shard of an earlier split.
	Uninstall func(context.Context) error
	// RestoreReferences inserts the lost reference rows that a shard has. Only the total table has it.
	RestoreReferences func(ctx context.Context, shard int) error

	// blocks belongs to ConfirmContinuously.
	blocks takenBlocks
	// addressedStores has, as its keys, the stores whose address this process has recorded.
	addressedStores sync.Map
	// Reconnected is notified at each new connection of the store, which may follow a restart. A split has one.
	Reconnected wait.Signal
}

func (o *OwnershipConfirmer) ConfirmContinuously() {
	s := o.Store
	for s.Confirmation.Requested.Wait(s.Lifetime) {
		o.Reconnected.Notify()
		for isLogged := false; ; {
			isConfirmed, err := o.confirmOwnership(s.Lifetime)
			s.Confirmation.RecordObstacle(err)
			if isConfirmed || !wait.Sleep(s.Lifetime, confirmRetryInterval) {
				break
			}
			if err != nil && !isLogged {
				s.Options.Logger.Warn("cannot confirm the write side after a server start; retrying", "store", s.Name, "error", err)
				isLogged = true
			}
		}
	}
}

// confirmation is the outcome of comparing one shard with its peer.
type confirmation struct {
	own, peer shardHistory
	// hasLostCommits means that the peer has seen commits that the store lacks.
	hasLostCommits bool
	// adoptedEpoch, unless 0, is the epoch in which the peer owns the shard, which the store has to learn.
	adoptedEpoch uint32
	// predatesSplit means that the total table lacks all of the log that the peer has followed.
	predatesSplit bool
	// inheritedEpoch, unless 0, is the first epoch of the peer's split, in which the total table is the owner.
	inheritedEpoch uint32
	// isUncompared means that the peer did not answer, and the witness has confirmed the store.
	isUncompared bool
	// lacksMigration is the result of findLostMigration.
	lacksMigration bool
	err            error
}

func runInParallel(confirmations []confirmation, action func(index int, c *confirmation)) {
	var group sync.WaitGroup
	for i := range confirmations {
		group.Go(func() { action(i, &confirmations[i]) })
	}
	group.Wait()
}

// confirmOwnership confirms the shards whose peers answer, and reports whether none is left.
func (o *OwnershipConfirmer) confirmOwnership(ctx context.Context) (isConfirmed bool, err error) {
	before, err := ReadHistories(ctx, o.Store, meta.IsUnconfirmedCondition)
	if err != nil || len(before) == 0 {
		return err == nil, err
	}
	if err := repeatUpgrade(ctx, o.Store); err != nil {
		return false, err
	}
	confirmations := make([]confirmation, len(before))
	runInParallel(confirmations, func(i int, c *confirmation) {
		c.own = before[i]
		if peer := o.Store.Peers.GetPeer(c.own.Shard); peer != nil {
			var found []shardHistory
			if found, c.err = ReadHistories(ctx, peer, "shard = $1", c.own.Shard); len(found) > 0 {
				c.peer = found[0]
				c.err = o.ignoreAbortedPeer(ctx, c)
			} else if c.err != nil && o.Witness.confirmsOwner(ctx, o.Store.Options.Log, &c.own) {
				c.err, c.isUncompared = nil, true
				return
			}
			if c.err == nil {
				c.err = o.checkSameSplit(ctx, c)
			}
		}
	})
	records, recordErr := o.Witness.readStores(ctx)
	record := records[o.Store.Name]
	if err := o.checkDatabase(ctx, confirmations, record.Database); err != nil {
		return false, err
	}
	// The peers' answers are valid only for the shards that were unconfirmed and unchanged the whole time.
	after, err := ReadHistories(ctx, o.Store, meta.IsUnconfirmedCondition)
	if err != nil {
		return false, err
	}
	confirmations = slices.DeleteFunc(confirmations, func(c confirmation) bool {
		return !slices.ContainsFunc(after, func(own shardHistory) bool {
			return own.Ownership == c.own.Ownership && own.incarnation == c.own.incarnation
		})
	})
	runInParallel(confirmations, func(_ int, c *confirmation) {
		if c.own.head, c.own.jumpStart, c.own.jumpEnd = after[0].head, after[0].jumpStart, after[0].jumpEnd; c.err == nil {
			c.err = o.reconcileWithPeer(ctx, c)
		}
		if c.err == nil {
			c.lacksMigration, c.err = findLostMigration(ctx, o.Store, c)
		}
	})
	confirmations = slices.DeleteFunc(confirmations, func(c confirmation) bool {
		if c.err != nil && err == nil {
			err = fmt.Errorf("shard %d: %w", c.own.Shard, c.err)
		}
		return c.err != nil
	})
	if len(confirmations) == 0 {
		return false, err
	}
	if err := o.restoreLostReferences(ctx, confirmations); err != nil {
		return false, err
	}
	planner := sequencePlanner{confirmer: o, confirmations: confirmations, record: record, hasRecord: recordErr == nil}
	sequenceSkips, commitErr := planner.planSkips(ctx)
	if commitErr == nil {
		commitErr = o.commitConfirmations(ctx, confirmations, sequenceSkips)
	}
	if commitErr == nil && recordErr == nil {
		_ = o.recordDatabase(ctx, o.Store, record.Database) // ReconcileWithSinks repeats it.
	}
	return false, errors.Join(err, commitErr)
}

// reconcileWithPeer decides which store owns the shard, and changes the peer so that no message in flight can overturn that.
func (o *OwnershipConfirmer) reconcileWithPeer(ctx context.Context, c *confirmation) error {
	own, peer, log := &c.own, &c.peer, o.Store.Options.Log
	c.predatesSplit = log == change.TotalLog && own.isFromEarlierSplit(peer)
	c.hasLostCommits = c.predatesSplit || own.hasLost(peer.Cursor)
	isOwner, isOwnerForPeer := change.OwnerLog(own.Shard, own.Epoch) == log, change.OwnerLog(own.Shard, peer.Epoch) == log
	switch {
	case peer.Epoch == own.Epoch && isOwner && peer.Fence != 0:
		// The store may have lost a Release that is still on its way to the peer.
		return o.changePeer(ctx, peer, func(state *change.State, shard *change.ShardState) { forgetLog(state, shard, log) })
	case peer.Epoch <= own.Epoch:
		return nil
	case log == change.TotalLog && !peer.HasHadHandoff() && (isOwner || c.predatesSplit && own.IsComplete()):
		// The table is from before the split's start, and no command has moved its write side since.
		c.hasLostCommits, c.predatesSplit, c.inheritedEpoch = true, true, peer.Epoch
		return nil
	case !isOwnerForPeer:
		c.hasLostCommits, c.adoptedEpoch = true, peer.Epoch
		return nil
	case peer.Epoch == own.Epoch+1 && own.Fence == peer.releasedFence && own.Fence != 0 && !c.hasLostCommits:
		return nil // The store has everything but the Release, which the resolver delivers.
	case !peer.IsComplete():
		return failure.New(failure.Halted, "%s has lost the handoff that started epoch %d, "+
			"and the other table is incomplete: restore a later backup", o.Store.Name, peer.Epoch)
	default:
		if err := o.checkShardIsAbandoned(ctx, peer); err != nil {
			return err
		}
		// The store has lost the handoff that made it the owner, so the peer has the newer rows and takes the shard back.
		c.hasLostCommits, c.adoptedEpoch = true, peer.Epoch+1
		return o.changePeer(ctx, peer,
			func(_ *change.State, shard *change.ShardState) { shard.Epoch, shard.Fence = c.adoptedEpoch, 0 })
	}
}

// checkShardIsAbandoned keeps the total table of a finished split from taking a shard back without the operator's consent.
// A later copy of the shard's database needs no confirmation, and so would become a second write side.
func (o *OwnershipConfirmer) checkShardIsAbandoned(ctx context.Context, peer *shardHistory) error {
	s := o.Store
	if s.Options.Log == change.TotalLog || peer.Lifecycle.Mode != change.ModeFinished {
		return nil
	}
	return s.Pools.Connect(ctx, s.Pools.Sink, func(connection *pgx.Conn) error {
		if isAbandoned, err := meta.FlagAbandoned.IsSet(ctx, s, connection); isAbandoned || err != nil {
			return err
		}
		return failure.New(failure.Halted, "%s has lost its cutover, and the split is finished: restore a later backup. If none "+
			"will ever be started, SELECT %s.abandon_shard() in its database makes the total table the write side", s.Name, s.Metadata)
	})
}

// forgetLog makes a sink reject the log's batches and any Release, until it has joined the log again and is repaired.
func forgetLog(state *change.State, shard *change.ShardState, log change.LogID) {
	state.Cursors = slices.DeleteFunc(state.Cursors, func(cursor change.Cursor) bool { return cursor.Log == log })
	shard.Fence, shard.Copied, shard.Stale = 0, nil, shard.HasRows
}

// changePeer commits modify at the peer, unless its ownership is no longer the expected one.
func (o *OwnershipConfirmer) changePeer(
	ctx context.Context, expected *shardHistory, modify func(*change.State, *change.ShardState),
) error {
	peer := o.Store.Peers.GetPeer(expected.Shard)
	return peer.States.UpdateMetadata(ctx, []int{expected.Shard}, func(t *meta.Transaction) error {
		shard := &t.State.Shards[0]
		if shard.Ownership != expected.Ownership || shard.IsComplete() != expected.IsComplete() {
			return failure.New(failure.Unavailable, "the state of %s changed during the confirmation", peer.Name)
		}
		modify(t.State.State, shard)
		return nil
	})
}

// repeatUpgrade upgrades the metadata of s again, because a backup may predate the upgrade.
func repeatUpgrade(ctx context.Context, s *meta.Store) error {
	return s.Pools.Connect(ctx, s.Pools.Last.Load(), func(connection *pgx.Conn) error {
		return s.Hooks.Upgrade(ctx, connection)
	})
}
