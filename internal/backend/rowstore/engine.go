// Package rowstore is the replicated row store that serves as the total table and as each shard.
//
// A node keeps the rows of all its groups in two Pebble databases. The base layer has copied chunks, which are ingested
// as sstables. The live layer has everything else, and always wins. Neither has a write-ahead log: after a crash the
// live layer returns to its last flush, and the Raft log is replayed. docs/storage.md explains why that is deterministic.
package rowstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/tablesplit/tablesplit/internal/backend/rowstore/changelog"
	"github.com/tablesplit/tablesplit/internal/backend/rowstore/rowcache"
	"github.com/tablesplit/tablesplit/internal/cluster/integrity"
	"github.com/tablesplit/tablesplit/internal/cluster/replication"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/system/fsutil"
	"github.com/tablesplit/tablesplit/internal/system/wait"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// Options configures an Engine. Directory, Schema and ShardCount are required.
type Options struct {
	Directory string
	// FS must be the file system of the replication host's attachments. The default is the operating system's.
	FS         vfs.FS
	Schema     *schema.Schema
	ShardCount int
	// MemoryBytes is the budget for memtables and caches, nearly all of it outside the Go heap.
	MemoryBytes int64
	// LogRetention is how long a change log keeps records that no reader holds.
	LogRetention time.Duration
	// LogByteLimit caps the total table's change log on disk. The logs of this node's shards share as much again.
	LogByteLimit int64
	// LogReplicatedChanges also logs the changes that arrive in streams. It must be the same on every replica.
	LogReplicatedChanges bool
	// TombstoneAge is how far the floor trails the checkpoint. A chunk that takes longer to arrive may have to be read again.
	TombstoneAge time.Duration
	// OnFatal is called once, for corruption or a failed disk write, and must stop the node. The default panics.
	OnFatal func(error)
	Logger  *slog.Logger
	Metrics prometheus.Registerer

	// Tests shorten receiptWindow, and blobRewriteAge: the age from which Pebble rewrites a file of values to drop its garbage.
	receiptWindow, blobRewriteAge time.Duration
	// rowCacheBytes, unless 0, replaces the row cache's share of MemoryBytes in tests.
	rowCacheBytes int
	// rebuildRangeBytes, unless 0, replaces the constant in tests.
	rebuildRangeBytes uint64
	// Tests lower these thresholds.
	maxBaseFileCount, maxCollectedCount, sweepRate int
	stagedFileBytes                                uint64
}

func (o *Options) setDefaults() {
	if o.FS == nil {
		o.FS = vfs.Default
	}
	if o.OnFatal == nil {
		o.OnFatal = func(err error) { panic(err) }
	}
	o.MemoryBytes = cmp.Or(o.MemoryBytes, 1<<30)
	o.LogRetention = cmp.Or(o.LogRetention, 6*time.Hour)
	o.LogByteLimit = cmp.Or(o.LogByteLimit, 2<<30)
	o.TombstoneAge = cmp.Or(o.TombstoneAge, time.Minute)
	o.Logger = cmp.Or(o.Logger, slog.Default())
	o.blobRewriteAge = cmp.Or(o.blobRewriteAge, 30*time.Second)
	o.maxBaseFileCount = cmp.Or(o.maxBaseFileCount, defaultMaxBaseFileCount)
	o.maxCollectedCount = cmp.Or(o.maxCollectedCount, maxCollectedCount)
	o.sweepRate = cmp.Or(o.sweepRate, sweepRate)
	o.stagedFileBytes = cmp.Or(o.stagedFileBytes, stagedFileBytes)
	o.receiptWindow = cmp.Or(o.receiptWindow, change.ReceiptWindow)
}

// Engine is the storage of all row store groups on one node.
type Engine struct {
	options    Options
	live, base *pebble.DB
	// record says what each layer must hold at the next start.
	record     *integrity.Record
	peerChecks peerChecks
	rowCache   *rowcache.Cache
	ingester   ingester
	metrics    *metrics
	hintQueue  *hintQueue
	warmer     *warmer
	// shardLogBudget is the disk space of all shards' change logs.
	shardLogBudget *changelog.Budget
	// lastNamespace is the last row cache namespace given to a table.
	lastNamespace atomic.Uint64

	// baseDeletionMutex keeps a round of garbage collection out of a merge, whose row count it would lower.
	baseDeletionMutex sync.Mutex

	mutex  sync.Mutex
	tables map[uint32]*table

	fatalError atomic.Pointer[error]
	// flushRequested and flushFinished wake the goroutine of trackDurability.
	flushRequested, flushFinished wait.Signal
	// hasUnsyncedLogs is set from the start of a flush until the change logs are synced.
	hasUnsyncedLogs atomic.Bool
	stop            context.CancelFunc
	workers         sync.WaitGroup
}

// Open opens or creates the storage in options.Directory.
func Open(options Options) (*Engine, error) {
	options.setDefaults()
	if options.Directory == "" || options.Schema == nil || options.ShardCount < 1 || options.ShardCount > change.MaxShardCount {
		return nil, fmt.Errorf("the row store needs a Directory, a Schema and a ShardCount from 1 to %d", change.MaxShardCount)
	}
	e := &Engine{
		options: options, tables: map[uint32]*table{}, hintQueue: newHintQueue(options.MemoryBytes), warmer: newWarmer(),
		flushRequested: wait.NewSignal(), flushFinished: wait.NewSignal(), shardLogBudget: changelog.NewBudget(options.LogByteLimit),
	}
	if err := e.openStorage(); err != nil {
		return nil, errors.Join(fmt.Errorf("open the row store in %s: %w", options.Directory, err), e.closeStorage())
	}
	e.metrics = newMetrics(e)
	var ctx context.Context
	ctx, e.stop = context.WithCancel(context.Background())
	e.workers.Go(func() { e.trackDurability(ctx) })
	e.workers.Go(func() { e.runPeriodically(ctx, e.superviseTables) })
	e.workers.Go(func() { e.runPeriodically(ctx, e.collectGarbage) })
	e.workers.Go(func() { e.warmPageCache(ctx) })
	e.workers.Go(func() { e.warmer.run(ctx) })
	e.workers.Go(func() { e.runPeriodically(ctx, (&consolidator{engine: e}).mergeSmallFiles) })
	e.workers.Go(func() { e.hintQueue.dispatchWrites(ctx) })
	return e, nil
}

func (e *Engine) openStorage() (err error) {
	if err := fsutil.CreateDirectory(e.options.FS, e.options.Directory); err != nil {
		return err
	}
	if e.rowCache, err = rowcache.New(cmp.Or(e.options.rowCacheBytes, int(e.options.MemoryBytes*rowCachePercent/100))); err != nil {
		return err
	}
	if err := e.openLayers(); err != nil {
		return err
	}
	return e.checkIdentity()
}

// checkIdentity stamps a new store with its format and shard count, and refuses one that has others.
func (e *Engine) checkIdentity() error {
	expected := fmt.Sprintf("format %d with %d shards", formatVersion, e.options.ShardCount)
	stored, found, err := readValue(e.live, nil, identityKey)
	if err != nil {
		return err
	}
	if !found {
		return e.live.Set(identityKey, []byte(expected), pebble.NoSync)
	}
	if string(stored) != expected {
		return fmt.Errorf("the stored data has %s, and this node reads %s", stored, expected)
	}
	return nil
}

// OpenStateMachine opens or creates the replica of the total table or a shard.
func (e *Engine) OpenStateMachine(group *replication.Group) (replication.StateMachine, error) {
	opened, err := e.openTable(group)
	if err != nil {
		return nil, err
	}
	return opened, nil
}

// Close flushes and closes the storage. Close the RPC server and the replication host first.
func (e *Engine) Close() error {
	e.stop()
	e.workers.Wait()
	e.metrics.unregister()
	var errs []error
	for _, open := range e.listTables() {
		errs = append(errs, open.Close())
	}
	if err := e.getFatalError(); err != nil {
		// Pebble retries a failed flush without end, so closing it could block.
		return err
	}
	return errors.Join(append(errs, e.flush(e.live), e.closeStorage())...)
}

func (e *Engine) closeStorage() error {
	var errs []error
	for _, layer := range []*pebble.DB{e.live, e.base} {
		if layer != nil {
			errs = append(errs, layer.Close())
		}
	}
	if e.rowCache != nil {
		errs = append(errs, e.rowCache.Close())
	}
	return errors.Join(errs...)
}

func (e *Engine) listTables() []*table {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return slices.Collect(maps.Values(e.tables))
}

// fail stops the node because of a storage error, and returns the error for the request that met it. It ignores nil.
func (e *Engine) fail(cause error) error {
	if cause == nil {
		return nil
	}
	err := fmt.Errorf("the row store in %s failed: %w", e.options.Directory, cause)
	if e.fatalError.CompareAndSwap(nil, &err) {
		e.options.Logger.Error("storage failure", "error", err)
		// Pebble reports errors while it holds its own mutex.
		go e.options.OnFatal(err)
	}
	// The cause stays in the chain, because this error may reach the node before OnFatal's does.
	return fmt.Errorf("%w: %w", failure.New(failure.Unavailable, "the row store in %s failed", e.options.Directory), cause)
}

func (e *Engine) getFatalError() error {
	if err := e.fatalError.Load(); err != nil {
		return *err
	}
	return nil
}

// closeQuietly closes a resource that was only read, and whose errors the reads have returned.
func closeQuietly(resource io.Closer) { _ = resource.Close() }

// runPeriodically calls step once a second, or more often for short time limits, until ctx ends or step fails.
func (e *Engine) runPeriodically(ctx context.Context, step func(context.Context) error) {
	shortest := min(e.options.TombstoneAge, e.options.LogRetention, e.options.receiptWindow)
	ticker := time.NewTicker(min(max(shortest/8, 10*time.Millisecond), time.Second))
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		if e.fail(step(ctx)) != nil {
			return
		}
	}
}
