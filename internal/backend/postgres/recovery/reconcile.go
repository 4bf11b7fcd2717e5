package recovery

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const reconcileInterval, slowSinkTimeout = 2 * time.Second, time.Minute

// ReconcileWithSinksContinuously runs ReconcileWithSinks until ctx ends.
func (o *OwnershipConfirmer) ReconcileWithSinksContinuously(ctx context.Context, topology *change.Topology) {
	// A slow sink must be compared too, without delaying the comparison of the others.
	lacksSink := wait.NewSignal()
	var slowComparison sync.WaitGroup
	defer slowComparison.Wait()
	slowComparison.Go(func() {
		for lacksSink.Wait(ctx) {
			o.reconcileWithin(ctx, topology, slowSinkTimeout)
		}
	})
	// A table loses commits with its connections, so many shards are compared less often while those last.
	quietInterval := reconcileInterval
	if shard := o.Store.Peers.GetPeer(0); shard != nil {
		quietInterval = max(quietInterval, shard.ScalePollInterval(reconcileInterval/4))
	}
	var start, reconnectTime time.Time
	for wait.Sleep(ctx, reconcileInterval) {
		select {
		case <-o.Reconnected:
			reconnectTime = time.Now()
		default:
		}
		if time.Since(reconnectTime) > quietInterval && time.Since(start) < quietInterval {
			continue
		}
		start = time.Now()
		if o.ReconcileWithSinks(ctx, topology); time.Since(start) >= meta.PeerTimeout {
			lacksSink.Notify()
		}
	}
}

// ReconcileWithSinks finds commits that both of a shard's tables have lost, and that the search index or a combined copy
// has. Such a sink would skip every later change, so the owner continues above its epoch and its cursor, and all sinks
// are repaired. o is the total table's. A store that does not answer is left for the next call.
//
// Call it before a handoff, which could otherwise start the lost epoch a second time.
func (o *OwnershipConfirmer) ReconcileWithSinks(ctx context.Context, topology *change.Topology) {
	o.reconcileWithin(ctx, topology, meta.PeerTimeout)
}

// reconcileWithin is ReconcileWithSinks for the sinks that answer within sinkTimeout.
func (o *OwnershipConfirmer) reconcileWithin(ctx context.Context, topology *change.Topology, sinkTimeout time.Duration) {
	s := o.Store
	// Until the streams start, the sinks may have the history from before an abort, which Prepare continues.
	if started, _ := ReadHistories(ctx, s, "(SELECT has_had_slot FROM {meta}.store)"); len(started) == 0 {
		o.recheckShards(ctx)
		return
	}
	// The sinks are read first, so they are ahead of the tables only after a loss.
	sinkContext, cancel := context.WithTimeout(ctx, sinkTimeout)
	defer cancel()
	epochs, cursors := readSinkProgress(sinkContext, topology)
	stores, histories := []*meta.Store{s}, make([][]shardHistory, 1+len(s.Shards))
	for _, shard := range s.Shards {
		stores = append(stores, s.Peers.GetPeer(shard))
	}
	meta.PollEachStore(stores, func(i int) (err error) {
		histories[i], err = o.readConfirmedHistories(ctx, stores[i])
		return err
	})
	o.Witness.recordOwners(ctx, stores, histories)
	// This comes last, because it waits for the controller.
	defer o.recordDatabases(ctx, stores, histories)
	recordLegacyShards(ctx, s, histories[0], slices.Concat(histories[1:]...))
	o.closeIfHandoffIsLost(ctx, histories[0], slices.Concat(histories[1:]...))
	for i, store := range stores {
		var lost []change.Ownership
		for _, own := range histories[i] {
			peers := histories[1+store.Peers.GetPeerLog(own.Shard)]
			isPeerBehind := func(peer shardHistory) bool { return peer.Shard == own.Shard && peer.Epoch <= own.Epoch }
			if epochs[own.Shard] > own.Epoch && change.OwnerLog(own.Shard, own.Epoch) == store.Options.Log && slices.ContainsFunc(peers, isPeerBehind) {
				lost = append(lost, own.Ownership)
			}
		}
		if cursor := cursors[store.Options.Log]; len(lost) > 0 || len(histories[i]) > 0 && cursor > histories[i][0].head {
			if err := store.ContinueAbove(ctx, lost, epochs, cursor); err != nil && ctx.Err() == nil {
				s.Options.Logger.Warn("cannot continue above a sink that has lost commits; retrying", "store", store.Name, "error", err)
			}
		}
	}
}

// readConfirmedHistories first runs RecheckShard if store needs it. The next call repeats one that fails.
func (o *OwnershipConfirmer) readConfirmedHistories(ctx context.Context, store *meta.Store) ([]shardHistory, error) {
	histories, err := ReadHistories(ctx, store, "true")
	if store != o.Store && len(histories) > 0 && histories[0].hasFlag(meta.FlagUncompared) {
		recheckContext, cancel := context.WithTimeout(ctx, meta.PeerTimeout)
		defer cancel()
		_ = o.RecheckShard(recheckContext, store)
		histories, err = ReadHistories(ctx, store, "true")
	}
	return slices.DeleteFunc(histories, func(history shardHistory) bool { return history.isUnconfirmed }), err
}

// closeIfHandoffIsLost makes the total table confirm again each shard that it owns, and whose peer has a later epoch.
// It comes from a backup without a fence then, and was confirmed while that peer was down.
func (o *OwnershipConfirmer) closeIfHandoffIsLost(ctx context.Context, own, peers []shardHistory) {
	s := o.Store
	batch := &pgx.Batch{}
	for _, peer := range peers {
		if slices.ContainsFunc(own, func(own shardHistory) bool { return own.Shard == peer.Shard && own.Epoch < peer.Epoch }) {
			// The conditions exclude a handoff that is in progress, or has ended since own was read.
			batch.Queue(s.Expand(`UPDATE {meta}.ownership SET confirmed_incarnation = ''
				WHERE shard = $1 AND epoch < $2 AND is_owner AND fence = 0`), peer.Shard, peer.Epoch)
		}
	}
	if batch.Len() == 0 {
		return
	}
	err := s.Pools.Connect(ctx, s.Pools.Sink, func(connection *pgx.Conn) error {
		if err := connection.SendBatch(ctx, batch).Close(); err != nil {
			return err
		}
		// The update has not waited for a drain, so a session may have found a shard open since the last token.
		_, err := connection.Exec(ctx, s.Expand("UPDATE {meta}.ownership SET fence = fence WHERE false"))
		return err
	})
	if err != nil && ctx.Err() == nil {
		s.Options.Logger.Warn("cannot close a shard whose handoff the total table has lost; retrying", "error", err)
	}
	s.Confirmation.Requested.Notify()
}

// readSinkProgress returns the highest epoch of each shard and the highest cursor in each log, over the sinks without a log.
func readSinkProgress(ctx context.Context, topology *change.Topology) (epochs map[int]uint32, cursors map[change.LogID]uint64) {
	var sinks []change.Sink
	for _, target := range topology.Targets {
		if target.Log == change.NoLog {
			sinks = append(sinks, target.Sink)
		}
	}
	epochs, cursors = map[int]uint32{}, map[change.LogID]uint64{}
	for _, state := range readStates(ctx, sinks) {
		// A stopped sink has the history of an aborted split, and the tables may be in another cluster's by now.
		if state.GetLifecycle().Mode == change.ModeStopped {
			continue
		}
		for _, shard := range state.Shards {
			epochs[shard.Shard] = max(epochs[shard.Shard], shard.Epoch)
		}
		for _, cursor := range state.Cursors {
			cursors[cursor.Log] = max(cursors[cursor.Log], cursor.Position)
		}
	}
	return epochs, cursors
}

// readStates returns the states of those of sinks that answer.
func readStates(ctx context.Context, sinks []change.Sink) []*change.State {
	states := make([]*change.State, len(sinks))
	var reads sync.WaitGroup
	for i, sink := range sinks {
		reads.Go(func() {
			if state, err := sink.GetState(ctx); err == nil {
				states[i] = state
			}
		})
	}
	reads.Wait()
	return slices.DeleteFunc(states, func(state *change.State) bool { return state == nil })
}
