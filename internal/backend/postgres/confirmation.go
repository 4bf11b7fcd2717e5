package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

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
	isUnconfirmedCondition = "confirmed_incarnation <> (SELECT {meta}.get_incarnation())"
	restartLog             = "SELECT {meta}.restart_log($1)"
	// requireConfirmation closes a new store that comes from a backup taken before its first handoff.
	requireConfirmation = `UPDATE {meta}.ownership SET confirmed_incarnation = '';
		SELECT {meta}.install_fence()`
	confirmRetryInterval = 100 * time.Millisecond
	peerTimeout          = 2 * time.Second
)

// requiresConfirmation reports whether a store is the shard's owner, or may be about to become it.
func requiresConfirmation(log change.LogID, owner change.Ownership) bool {
	return log != change.NoLog && (change.OwnerLog(owner.Shard, owner.Epoch) == log || owner.Fence != 0)
}

// ownershipConfirmer compares a store's history of each shard with the peer's, and recovers from lost commits.
type ownershipConfirmer struct {
	store *Store
	// requested wakes confirmContinuously. It is nil in a store without a log.
	requested wait.Signal
	witness   witness
	// obstacle describes why the last attempt failed, if it did.
	obstacle atomic.Pointer[string]
}

func (o *ownershipConfirmer) newUnconfirmedError(shard int) error {
	o.requested.Notify()
	obstacle := cmp.Or(o.obstacle.Load(), new(""))
	return heldError{failure.New(failure.Unavailable, "the server of %s has restarted, and the write side of shard %d is not yet confirmed with the shard's other table%s",
		o.store.name, shard, *obstacle), holdTimeout}
}

// checkCaughtUp returns an error while a sink may lack rows that it showed before its server started.
func (o *ownershipConfirmer) checkCaughtUp(shard int, isUnconfirmed, isBehind bool) error {
	switch {
	case isUnconfirmed && o.store.hasLog():
		return o.newUnconfirmedError(shard)
	case isBehind:
		return failure.New(failure.NotReady, "the copy of shard %d in %s has not caught up with the write side yet: its server has restarted, "+
			"or a constraint holds the row back", shard, o.store.name)
	}
	return nil
}

func (o *ownershipConfirmer) confirmContinuously() {
	s := o.store
	for o.requested.Wait(s.lifetime) {
		for isLogged := false; ; {
			isConfirmed, err := o.confirmOwnership(s.lifetime)
			o.recordObstacle(err)
			if isConfirmed || !wait.Sleep(s.lifetime, confirmRetryInterval) {
				break
			}
			if err != nil && !isLogged {
				s.options.Logger.Warn("cannot confirm the write side after a server start; retrying", "store", s.name, "error", err)
				isLogged = true
			}
		}
	}
}

func (o *ownershipConfirmer) recordObstacle(err error) {
	switch {
	case err == nil:
		o.obstacle.Store(nil)
	case hasSQLState(err, lockNotAvailable):
		o.obstacle.Store(new(": an open or prepared transaction has a lock; pg_locks and pg_prepared_xacts show it"))
	default:
		o.obstacle.Store(new(": " + err.Error()))
	}
}

// confirmation is the outcome of comparing one shard with its peer.
type confirmation struct {
	own, peer shardHistory
	// hasLostCommits means that the peer has seen commits that the store lacks.
	hasLostCommits bool
	// adoptedEpoch, unless 0, is the epoch in which the peer owns the shard, which the store has to learn.
	adoptedEpoch uint32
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
func (o *ownershipConfirmer) confirmOwnership(ctx context.Context) (isConfirmed bool, err error) {
	before, err := o.readHistories(ctx, isUnconfirmedCondition)
	if err != nil || len(before) == 0 {
		return err == nil, err
	}
	if err := o.store.upgrade.repeatAfterRestore(ctx); err != nil {
		return false, err
	}
	confirmations := make([]confirmation, len(before))
	runInParallel(confirmations, func(i int, c *confirmation) {
		c.own = before[i]
		if peer := o.store.peers.getPeer(c.own.Shard); peer != nil {
			var found []shardHistory
			if found, c.err = peer.confirmer.readHistories(ctx, "shard = $1", c.own.Shard); len(found) > 0 {
				c.peer = found[0]
				c.err = o.ignoreAbortedPeer(ctx, c)
			} else if c.err != nil && o.witness.confirmsOwner(ctx, o.store.options.Log, &c.own) {
				c.err, c.isUncompared = nil, true
				return
			}
			if c.err == nil {
				c.err = o.checkSameSplit(ctx, c)
			}
		}
	})
	// The peers' answers are valid only for the shards that were unconfirmed and unchanged the whole time.
	after, err := o.readHistories(ctx, isUnconfirmedCondition)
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
			c.lacksMigration, c.err = findLostMigration(ctx, o.store, c)
		}
	})
	confirmations = slices.DeleteFunc(confirmations, func(c confirmation) bool {
		if c.err != nil && err == nil {
			err = fmt.Errorf("shard %d: %w", c.own.Shard, c.err)
		}
		return c.err != nil
	})
	return false, errors.Join(err, o.commitConfirmations(ctx, confirmations))
}

// reconcileWithPeer decides which store owns the shard, and changes the peer so that no message in flight can overturn that.
func (o *ownershipConfirmer) reconcileWithPeer(ctx context.Context, c *confirmation) error {
	own, peer, log := &c.own, &c.peer, o.store.options.Log
	c.hasLostCommits = own.hasLost(peer.cursor)
	isOwner, isOwnerForPeer := change.OwnerLog(own.Shard, own.Epoch) == log, change.OwnerLog(own.Shard, peer.Epoch) == log
	switch {
	case peer.Epoch == own.Epoch && isOwner && peer.Fence != 0:
		// The store may have lost a Release that is still on its way to the peer.
		return o.changePeer(ctx, peer, func(state *change.State, shard *change.ShardState) { forgetLog(state, shard, log) })
	case peer.Epoch <= own.Epoch:
		return nil
	case !isOwnerForPeer:
		c.hasLostCommits, c.adoptedEpoch = true, peer.Epoch
		return nil
	case peer.Epoch == own.Epoch+1 && own.Fence == peer.releasedFence && own.Fence != 0 && !c.hasLostCommits:
		return nil // The store has everything but the Release, which the resolver delivers.
	case !peer.IsComplete():
		return failure.New(failure.Halted, "%s has lost the handoff that started epoch %d, "+
			"and the other table is incomplete: restore a later backup", o.store.name, peer.Epoch)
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
func (o *ownershipConfirmer) checkShardIsAbandoned(ctx context.Context, peer *shardHistory) error {
	s := o.store
	if s.options.Log == change.TotalLog || peer.Lifecycle.Mode != change.ModeFinished {
		return nil
	}
	return s.pools.connect(ctx, s.pools.sink, func(connection *pgx.Conn) error {
		if isAbandoned, err := flagAbandoned.isSet(ctx, s, connection); isAbandoned || err != nil {
			return err
		}
		return failure.New(failure.Halted, "%s has lost its cutover, and the split is finished: restore a later backup. If none "+
			"will ever be started, SELECT %s.abandon_shard() in its database makes the total table the write side", s.name, s.metadata)
	})
}

// forgetLog makes a sink reject the log's batches and any Release, until it has joined the log again and is repaired.
func forgetLog(state *change.State, shard *change.ShardState, log change.LogID) {
	state.Cursors = slices.DeleteFunc(state.Cursors, func(cursor change.Cursor) bool { return cursor.Log == log })
	shard.Fence, shard.Copied, shard.Stale = 0, nil, shard.HasRows
}

// changePeer commits modify at the peer, unless its ownership is no longer the expected one.
func (o *ownershipConfirmer) changePeer(
	ctx context.Context, expected *shardHistory, modify func(*change.State, *change.ShardState),
) error {
	peer := o.store.peers.getPeer(expected.Shard)
	return peer.states.updateMetadata(ctx, []int{expected.Shard}, func(t *transaction) error {
		shard := &t.state.Shards[0]
		if shard.Ownership != expected.Ownership || shard.IsComplete() != expected.IsComplete() {
			return failure.New(failure.Unavailable, "the state of %s changed during the confirmation", peer.name)
		}
		modify(t.state.State, shard)
		return nil
	})
}

func (o *ownershipConfirmer) commitConfirmations(ctx context.Context, confirmations []confirmation) error {
	s := o.store
	if len(confirmations) == 0 {
		return nil
	}
	sequenceSkips, err := planSequenceSkips(ctx, s, confirmations)
	if err != nil {
		return err
	}
	err = s.binder.connectMetadata(ctx, s.pools.sink, s.states.newUpdate(ctx, s.shards, true, func(t *transaction) error {
		var shards []int
		var sinkCursor uint64
		hasLostCommits := false
		for _, c := range confirmations {
			index := slices.Index(s.shards, c.own.Shard)
			shard := &t.state.Shards[index]
			if !slices.Contains(t.state.unconfirmedShards, shard.Shard) || shard.Ownership != c.own.Ownership {
				continue
			}
			if shards, hasLostCommits = append(shards, shard.Shard), hasLostCommits || c.hasLostCommits; c.adoptedEpoch != 0 {
				s.options.Logger.Warn("the server has lost a handoff; the shard's other table is the write side, and this one will be repaired", "store", s.name, "shard", shard.Shard)
				// The table may have been taking writes, and none may commit after the change of epoch.
				t.batch.Queue(t.closeShards, []int{shard.Shard})
				shard.Epoch = c.adoptedEpoch
				forgetLog(t.state.State, shard, s.peers.getPeerLog(shard.Shard))
			}
			// Whatever the store showed as a sink is in the owner's log by now.
			if epoch := max(c.peer.Epoch, c.adoptedEpoch); epoch != 0 && change.OwnerLog(shard.Shard, epoch) != s.options.Log {
				t.state.rows[index].shown = change.Version{Epoch: epoch, Position: c.peer.head}
			}
			sinkCursor = max(sinkCursor, c.peer.cursor)
			if s.options.Log == change.TotalLog && c.own.createdAt < c.peer.createdAt {
				t.batch.Queue(s.expand(joinSplitOfShard), shard.Shard, c.peer.createdAt)
			}
		}
		if hasLostCommits {
			t.batch.Queue(s.expand(restartLog), sinkCursor)
		}
		if len(shards) > 0 {
			t.batch.Queue(s.expand("SELECT {meta}.confirm_shards($1, $2)"), shards, confirmations[0].own.incarnation)
			t.batch.QueuedQueries = append(t.batch.QueuedQueries, sequenceSkips...)
			if s.options.Log != change.TotalLog && confirmations[0].isUncompared {
				t.batch.Queue(s.expand(flagUncompared.buildInsert()))
			}
			if confirmations[0].lacksMigration {
				t.batch.Queue(s.expand(flagLacksMigration.buildInsert()))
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
func (o *ownershipConfirmer) advanceOwnerLog(ctx context.Context, c *confirmation) {
	if c.peer.Epoch == 0 || change.OwnerLog(c.own.Shard, max(c.own.Epoch, c.adoptedEpoch)) == o.store.options.Log {
		return // confirm_shards has advanced the store's own log.
	}
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	_ = o.store.peers.getPeer(c.own.Shard).states.updateMetadata(ctx, []int{c.own.Shard}, func(t *transaction) error {
		t.batch.Queue(t.appendMarker, plainStride, []byte{})
		return nil
	})
}
