package apply

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/semaphore"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/tabledef"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// errLoadNotEnded refuses the commit that would complete a table before endLoad has run.
var errLoadNotEnded = errors.New("the secondary indexes are not built yet")

// tableLoader serializes the chunks of a table's load, and completes the table's definition after the last one.
type tableLoader struct {
	store *meta.Store
	// ensureSlot and siblings are nil unless the store is a shard.
	ensureSlot func(context.Context) error
	siblings   *LoaderSet
	// isIncomplete is the state as of this process's last Apply.
	isIncomplete atomic.Bool
	// isLoadEnding is set once endOtherLoads has started endLoad.
	isLoadEnding             atomic.Bool
	chunkPermit              chan struct{}
	loadEnd, synchronization meta.BackgroundTask
}

// LoaderSet has the loader of each shard that was opened with one source.
type LoaderSet struct {
	loaders []atomic.Pointer[tableLoader]
	// buildPermits maps a server's conn.OutageTracker to a semaphore of maxConcurrentBuilds.
	buildPermits sync.Map
}

// maxConcurrentBuilds bounds the shards of one server whose indexes a process builds at a time. The loads end together,
// and each build takes a core and maintenance_work_mem.
const maxConcurrentBuilds = 8

// NewLoaderSet returns a set that each shard's NewSink fills.
func NewLoaderSet(shardCount int) *LoaderSet {
	return &LoaderSet{loaders: make([]atomic.Pointer[tableLoader], shardCount)}
}

// IsMostlyIncomplete reports whether over half of the shards were incomplete at this process's last Apply.
func (s *LoaderSet) IsMostlyIncomplete() bool {
	incompleteCount := 0
	for shard := range s.loaders {
		if loader := s.loaders[shard].Load(); loader != nil && loader.isIncomplete.Load() {
			incompleteCount++
		}
	}
	return 2*incompleteCount > len(s.loaders)
}

// requireLoadEnd returns errLoadNotEnded if the transaction completes the table's first load.
func (l *tableLoader) requireLoadEnd(ctx context.Context, t *meta.Transaction) error {
	if slices.ContainsFunc(t.State.Shards, func(shard change.ShardState) bool { return !shard.Copied.Covers(change.KeyRange{}) }) {
		return nil
	}
	var isLoaded bool
	if err := t.Connection.QueryRow(ctx, l.store.Expand("SELECT is_loaded FROM {meta}.store")).
		Scan(&isLoaded); err != nil || isLoaded {
		return err
	}
	return errLoadNotEnded
}

// retryAfterLoadEnd runs commit, and if that needs endLoad, runs endLoad and then commit again.
func (l *tableLoader) retryAfterLoadEnd(ctx context.Context, commit func() error) error {
	if err := commit(); !errors.Is(err, errLoadNotEnded) {
		return err
	}
	if err := l.loadEnd.Run(ctx, func() error { return l.endLoad(l.store.Lifetime) }); err != nil {
		return err
	}
	return commit()
}

// endOtherLoads starts endLoad on each other shard that lacks only lastRange. A task commits its chunks a few at a
// time, and the shards would otherwise build their indexes one after another. A shard that also lacks the range of a
// concurrent task is left to a later call.
func (l *tableLoader) endOtherLoads(lastRange change.KeyRange) {
	if l.siblings == nil {
		return
	}
	for shard := range l.siblings.loaders {
		loader := l.siblings.loaders[shard].Load()
		if loader == nil || loader == l || loader.isLoadEnding.Load() {
			continue
		}
		other := loader.store
		// The shard's own last chunk repeats a call that fails.
		other.Workers.Go(func() {
			state, err := other.States.ReadState(other.Lifetime, other.Shards)
			if err != nil || state.IsComplete() || !state.Shards[0].Copied.Add(lastRange).Covers(change.KeyRange{}) {
				return
			}
			if loader.isLoadEnding.CompareAndSwap(false, true) {
				_ = loader.loadEnd.Run(other.Lifetime, func() error { return loader.endLoad(other.Lifetime) })
			}
		})
	}
}

// endLoad creates what follows the load while the streams continue, and a shard's slot.
// A slot that existed during the load would have had to read the WAL of every load on its server.
func (l *tableLoader) endLoad(ctx context.Context) error {
	s := l.store
	for isFirst := true; ; isFirst = false {
		var isLoaded bool
		var writerID uint32
		err := s.Binder.ConnectMetadata(ctx, s.Pools.Sink, func(connection *pgx.Conn, _ *meta.Binding) error {
			return connection.QueryRow(ctx, s.Expand("SELECT is_loaded, xmin FROM {meta}.store")).Scan(&isLoaded, &writerID)
		})
		if err != nil || isLoaded {
			return err
		}
		if err = l.buildIndexes(ctx, isFirst); err == nil && l.ensureSlot != nil {
			err = l.ensureSlot(ctx)
		}
		// A migration skips a table that is not loaded, and updates its row instead. So does the first ensureSlot.
		if err == nil {
			err = meta.LogHead{Store: s, Pool: s.Pools.Sink}.Execute(ctx, "UPDATE {meta}.store SET is_loaded = true WHERE xmin = $1", writerID)
		}
		if err != nil {
			return err
		}
	}
}

// buildIndexes completes the table's definition, once its server has room for another build. Only the first call
// is a bulk operation. A later one usually finds nothing to build, and mostly waits for the source's definition.
func (l *tableLoader) buildIndexes(ctx context.Context, isFirst bool) error {
	if l.siblings != nil {
		stored, _ := l.siblings.buildPermits.LoadOrStore(l.store.Pools.Outages, semaphore.NewWeighted(maxConcurrentBuilds))
		permits := stored.(*semaphore.Weighted)
		if err := permits.Acquire(ctx, 1); err != nil {
			return err
		}
		defer permits.Release(1)
	}
	synchronize := func() error { return tabledef.TableDefinition{Store: l.store}.Synchronize(ctx) }
	if !isFirst {
		return synchronize()
	}
	return meta.RunBulkOperation(ctx, l.store, synchronize)
}

// SynchronizeDefinition gives a loaded shard or combined copy what the source's definition has gained since the load.
// It leaves a write side alone, whose definition may be the newer one.
func (k *Sink) SynchronizeDefinition(ctx context.Context) error {
	s := k.store
	var isLoaded, isOwner bool
	err := s.Binder.ConnectBound(ctx, s.Pools.Sink, func(connection *pgx.Conn, _ *meta.Binding) (err error) {
		isLoaded, isOwner, err = tabledef.TableDefinition{Store: s}.ReadProgress(ctx, connection)
		return err
	})
	if err != nil || !isLoaded || isOwner || s.Options.Log == change.TotalLog {
		return err
	}
	return k.loader.synchronization.Run(ctx, func() error { return tabledef.TableDefinition{Store: s}.Synchronize(s.Lifetime) })
}
