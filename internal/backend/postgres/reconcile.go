package postgres

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const reconcileInterval, slowSinkTimeout = 2 * time.Second, time.Minute

// ReconcileWithSinksContinuously runs ReconcileWithSinks until ctx ends.
func (s *Store) ReconcileWithSinksContinuously(ctx context.Context, topology *change.Topology) {
	// A slow sink must be compared too, without delaying the comparison of the others.
	lacksSink := wait.NewSignal()
	var slowComparison sync.WaitGroup
	defer slowComparison.Wait()
	slowComparison.Go(func() {
		for lacksSink.Wait(ctx) {
			s.reconcileWithin(ctx, topology, slowSinkTimeout)
		}
	})
	for wait.Sleep(ctx, reconcileInterval) {
		s.confirmer.recheckShards(ctx)
		start := time.Now()
		if s.ReconcileWithSinks(ctx, topology); time.Since(start) >= peerTimeout {
			lacksSink.Notify()
		}
	}
}

// ReconcileWithSinks finds commits that both of a shard's tables have lost, and that the search index or a combined copy
// has. Such a sink would skip every later change, so the owner continues above its epoch and its cursor, and all sinks
// are repaired. s is the total table. A store that does not answer is left for the next call.
//
// Call it before a handoff, which could otherwise start the lost epoch a second time.
func (s *Store) ReconcileWithSinks(ctx context.Context, topology *change.Topology) {
	s.reconcileWithin(ctx, topology, peerTimeout)
}

// reconcileWithin is ReconcileWithSinks for the sinks that answer within sinkTimeout.
func (s *Store) reconcileWithin(ctx context.Context, topology *change.Topology, sinkTimeout time.Duration) {
	const isConfirmedCondition = "NOT " + isUnconfirmedCondition
	// Until the streams start, the sinks may have the history from before an abort, which Prepare continues.
	if started, _ := s.confirmer.readHistories(ctx, "(SELECT has_had_slot FROM {meta}.store)"); len(started) == 0 {
		return
	}
	// The sinks are read first, so they are ahead of the tables only after a loss.
	sinkContext, cancel := context.WithTimeout(ctx, sinkTimeout)
	defer cancel()
	epochs, cursors := readSinkProgress(sinkContext, topology)
	stores, histories := []*Store{s}, make([][]shardHistory, 1+len(s.shards))
	for _, shard := range s.shards {
		stores = append(stores, s.peers.getPeer(shard))
	}
	var reads sync.WaitGroup
	for i, store := range stores {
		reads.Go(func() { histories[i], _ = store.confirmer.readHistories(ctx, isConfirmedCondition) })
	}
	reads.Wait()
	s.confirmer.witness.recordOwners(ctx, stores, histories)
	recordLegacyShards(ctx, s, histories[0], slices.Concat(histories[1:]...))
	s.confirmer.closeIfHandoffIsLost(ctx, histories[0], slices.Concat(histories[1:]...))
	for i, store := range stores {
		var lost []change.Ownership
		for _, own := range histories[i] {
			peers := histories[1+store.peers.getPeerLog(own.Shard)]
			isPeerBehind := func(peer shardHistory) bool { return peer.Shard == own.Shard && peer.Epoch <= own.Epoch }
			if epochs[own.Shard] > own.Epoch && change.OwnerLog(own.Shard, own.Epoch) == store.options.Log && slices.ContainsFunc(peers, isPeerBehind) {
				lost = append(lost, own.Ownership)
			}
		}
		if cursor := cursors[store.options.Log]; len(lost) > 0 || len(histories[i]) > 0 && cursor > histories[i][0].head {
			if err := store.confirmer.continueAbove(ctx, lost, epochs, cursor); err != nil && ctx.Err() == nil {
				s.options.Logger.Warn("cannot continue above a sink that has lost commits; retrying", "store", store.name, "error", err)
			}
		}
	}
}

// closeIfHandoffIsLost makes the total table confirm again each shard that it owns, and whose peer has a later epoch.
// It comes from a backup without a fence then, and was confirmed while that peer was down.
func (o *ownershipConfirmer) closeIfHandoffIsLost(ctx context.Context, own, peers []shardHistory) {
	s := o.store
	batch := &pgx.Batch{}
	for _, peer := range peers {
		if slices.ContainsFunc(own, func(own shardHistory) bool { return own.Shard == peer.Shard && own.Epoch < peer.Epoch }) {
			// The conditions exclude a handoff that is in progress, or has ended since own was read.
			batch.Queue(s.expand(`UPDATE {meta}.ownership SET confirmed_incarnation = ''
				WHERE shard = $1 AND epoch < $2 AND is_owner AND fence = 0`), peer.Shard, peer.Epoch)
		}
	}
	if batch.Len() == 0 {
		return
	}
	err := s.pools.connect(ctx, s.pools.sink, func(connection *pgx.Conn) error {
		if err := connection.SendBatch(ctx, batch).Close(); err != nil {
			return err
		}
		// The update has not waited for a drain, so a session may have found a shard open since the last token.
		_, err := connection.Exec(ctx, s.expand("UPDATE {meta}.ownership SET fence = fence WHERE false"))
		return err
	})
	if err != nil && ctx.Err() == nil {
		s.options.Logger.Warn("cannot close a shard whose handoff the total table has lost; retrying", "error", err)
	}
	o.requested.Notify()
}

// readSinkProgress returns the highest epoch of each shard and the highest cursor in each log, over the sinks without a log.
func readSinkProgress(ctx context.Context, topology *change.Topology) (epochs map[int]uint32, cursors map[change.LogID]uint64) {
	states := make([]*change.State, len(topology.Targets))
	var reads sync.WaitGroup
	for i, target := range topology.Targets {
		if target.Log == change.NoLog {
			reads.Go(func() {
				// A stopped sink has the history of an aborted split, and the tables may be in another cluster's by now.
				if state, err := target.Sink.GetState(ctx); err == nil && state.GetLifecycle().Mode != change.ModeStopped {
					states[i] = state
				}
			})
		}
	}
	reads.Wait()
	epochs, cursors = map[int]uint32{}, map[change.LogID]uint64{}
	for _, state := range slices.DeleteFunc(states, func(state *change.State) bool { return state == nil }) {
		for _, shard := range state.Shards {
			epochs[shard.Shard] = max(epochs[shard.Shard], shard.Epoch)
		}
		for _, cursor := range state.Cursors {
			cursors[cursor.Log] = max(cursors[cursor.Log], cursor.Position)
		}
	}
	return epochs, cursors
}

// continueAbove moves each of lost to the store's next epoch above its entry in epochs, and the log above cursor.
func (o *ownershipConfirmer) continueAbove(
	ctx context.Context, lost []change.Ownership, epochs map[int]uint32, cursor uint64,
) error {
	s := o.store
	return s.states.updateMetadata(ctx, s.shards, func(t *transaction) error {
		var shards []int
		for _, owner := range lost {
			// A sink can have a Release before it is visible here. The state's lock has waited for that transaction.
			if shard := t.state.FindShard(owner.Shard); shard.Ownership == owner {
				shard.Epoch, shard.Fence = owner.Epoch+(epochs[owner.Shard]-owner.Epoch)/2*2+2, 0
				shards = append(shards, owner.Shard)
			}
		}
		if len(lost) > 0 && len(shards) == 0 {
			return nil
		}
		// No write that has read the old epoch may commit after this transaction.
		t.batch.Queue(setLockTimeout, fullDrains[len(fullDrains)-1].timeout.String())
		t.batch.Queue(s.expand(drainWriters), []int(nil))
		s.states.queueHeadLock(t)
		if err := t.flush(ctx); err != nil || len(shards) == 0 && cursor <= t.state.Head {
			return err
		}
		s.options.Logger.Warn("a sink has commits that both tables have lost; the sinks will be repaired", "store", s.name, "shards_with_lost_handoff", shards)
		t.batch.Queue(s.expand(restartLog), cursor)
		return nil
	})
}
