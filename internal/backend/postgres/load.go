package postgres

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/singleflight"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// errLoadNotEnded refuses the commit that would complete a table before endLoad has run.
var errLoadNotEnded = errors.New("the secondary indexes are not built yet")

// tableLoader serializes the chunks of a table's load, and completes the table's definition after the last one.
type tableLoader struct {
	store *Store
	// isIncomplete is the state as of this process's last Apply.
	isIncomplete atomic.Bool
	// isLoadEnding is set by the first endOtherLoads.
	isLoadEnding             atomic.Bool
	chunkPermit              chan struct{}
	loadEnd, synchronization backgroundTask
}

// requireLoadEnd returns errLoadNotEnded if the transaction completes the table's first load.
func (l *tableLoader) requireLoadEnd(ctx context.Context, t *transaction) error {
	if slices.ContainsFunc(t.state.Shards, func(shard change.ShardState) bool { return !shard.Copied.Covers(change.KeyRange{}) }) {
		return nil
	}
	var isLoaded bool
	if err := t.connection.QueryRow(ctx, l.store.expand("SELECT is_loaded FROM {meta}.store")).
		Scan(&isLoaded); err != nil || isLoaded {
		return err
	}
	return errLoadNotEnded
}

// backgroundTask runs one job at a time. The job outlives the call that started it, and later calls wait for it.
type backgroundTask struct{ calls singleflight.Group }

func (t *backgroundTask) run(ctx context.Context, job func() error) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case result := <-t.calls.DoChan("", func() (any, error) { return nil, job() }):
		return result.Err
	}
}

// retryAfterLoadEnd runs commit, and if that needs endLoad, runs endLoad and then commit again.
func (l *tableLoader) retryAfterLoadEnd(ctx context.Context, commit func() error) error {
	if err := commit(); !errors.Is(err, errLoadNotEnded) {
		return err
	}
	if err := l.loadEnd.run(ctx, func() error { return l.endLoad(l.store.lifetime) }); err != nil {
		return err
	}
	return commit()
}

// endOtherLoads starts endLoad on each other shard that lacks only lastRange. A task commits its chunks a few at a
// time, and the shards would otherwise build their indexes one after another.
func endOtherLoads(s *Store, lastRange change.KeyRange) {
	for _, shard := range s.options.Source.shards {
		other := s.options.Source.peers.getPeer(shard)
		if other == nil || other == s || !other.loader.isLoadEnding.CompareAndSwap(false, true) {
			continue
		}
		// The shard's own last chunk repeats a call that fails.
		other.workers.Go(func() {
			state, err := other.states.readState(other.lifetime, other.shards)
			if err == nil && !state.IsComplete() && state.Shards[0].Copied.Add(lastRange).Covers(change.KeyRange{}) {
				_ = other.loader.loadEnd.run(other.lifetime, func() error { return other.loader.endLoad(other.lifetime) })
			}
		})
	}
}

// endLoad creates what follows the load while the streams continue, and a shard's slot.
// A slot that existed during the load would have had to read the WAL of every load on its server.
func (l *tableLoader) endLoad(ctx context.Context) error {
	s := l.store
	for {
		var isLoaded bool
		var writerID uint32
		err := s.binder.connectMetadata(ctx, s.pools.sink, func(connection *pgx.Conn, _ *binding) error {
			return connection.QueryRow(ctx, s.expand("SELECT is_loaded, xmin FROM {meta}.store")).Scan(&isLoaded, &writerID)
		})
		if err != nil || isLoaded {
			return err
		}
		if err = (tableDefinition{s}).synchronize(ctx); err == nil && s.hasLog() {
			err = s.slot.ensureSlot(ctx)
		}
		// A migration skips a table that is not loaded, and updates its row instead.
		if err == nil {
			err = logHead{s, s.pools.sink}.execute(ctx, "UPDATE {meta}.store SET is_loaded = true WHERE xmin = $1", writerID)
		}
		if err != nil {
			return err
		}
	}
}

// synchronizeDefinition implements Store.SynchronizeDefinition.
func (l *tableLoader) synchronizeDefinition(ctx context.Context) error {
	s := l.store
	var isLoaded, isOwner bool
	err := s.binder.connectBound(ctx, s.pools.sink, func(connection *pgx.Conn, _ *binding) (err error) {
		isLoaded, isOwner, err = tableDefinition{s}.readProgress(ctx, connection)
		return err
	})
	if err != nil || !isLoaded || isOwner || s.options.Log == change.TotalLog {
		return err
	}
	return l.synchronization.run(ctx, func() error { return tableDefinition{s}.synchronize(s.lifetime) })
}
