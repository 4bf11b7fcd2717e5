package rowstore

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tablesplit/tablesplit/internal/backend/rowstore/changelog"
	"github.com/tablesplit/tablesplit/internal/cluster/replication"
	"github.com/tablesplit/tablesplit/internal/cluster/routing"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// consensus is the part of replication.Group that a table uses.
type consensus interface {
	ID() uint32
	IsLeader() bool
	CheckLeader() error
	ProposeAsync(command []byte, done func(result []byte, err error))
	ProposeCompressedAsync(command []byte, decompressedBytes int, done func(result []byte, err error))
	Propose(ctx context.Context, command []byte) ([]byte, error)
	ProposeAttachment(ctx context.Context, command, attachment []byte) ([]byte, error)
	ProposeRemoteAttachment(ctx context.Context, command []byte, remote replication.RemoteAttachment) ([]byte, error)
	ConfirmRead(ctx context.Context) error
	WaitForFollowers(ctx context.Context, byteCount int)
	GetDelayBeforeRound(leadTime time.Duration) (delay time.Duration, isAligned bool)
}

// table is one replica of the total table or of a shard. It implements replication.StateMachine.
type table struct {
	engine *Engine
	id     uint32
	group  consensus

	// applyMutex serializes everything that changes the table, and guards the fields down to the blank line.
	applyMutex sync.Mutex
	progress
	log *changelog.Log
	// namespace identifies the table's entries in the row cache. It changes when rows are removed in bulk.
	namespace uint64
	sessions  receiptStore
	buffers   writeBuffers
	applier   applier

	// layerMutex is read-locked across a lookup of both layers that does not hold applyMutex.
	// Whoever deletes base rows locks it first, so no lookup pairs an old live layer with a new base layer.
	layerMutex sync.RWMutex
	view       atomic.Pointer[view]
	// durable is the progress that survives a power loss.
	durable atomic.Pointer[progress]
	// requestedIndex is the applied index at the last RequestFlush.
	requestedIndex atomic.Uint64
	isClosed       atomic.Bool
	// isUnchecked means that the table is in Engine.peerChecks.
	isUnchecked atomic.Bool
	// rebuild is nil unless the table is partial. The table is closed meanwhile.
	rebuild atomic.Pointer[rebuild]

	fences        fenceTracker
	staging       stagingArea
	floorSchedule change.FloorSchedule
	load          loadTracker
	supervisor    supervisor
	collector     collector
}

func (e *Engine) openTable(group consensus) (*table, error) {
	t := &table{engine: e, id: group.ID(), group: group}
	if !routing.IsRowStoreGroup(t.id) || t.id != routing.TotalGroup && routing.GetShard(t.id) >= e.options.ShardCount {
		return nil, fmt.Errorf("%s is not a row store group of a table with %d shards", routing.FormatGroup(t.id), e.options.ShardCount)
	}
	t.durable.Store(&progress{})
	t.buffers.initialize(t)
	t.applier = applier{table: t, patcher: rowPatcher{schema: e.options.Schema}}
	t.applier.workingSetBytes = t.scaleToShards(e.options.MemoryBytes/workingSetDivisor, minWorkingSetBytes)
	t.fences.table, t.supervisor.table, t.collector.table = t, t, t
	t.staging = stagingArea{engine: e, group: t.id, directory: t.getPath("staging"), logDirectory: t.getPath("log")}
	t.applyMutex.Lock()
	defer t.applyMutex.Unlock()
	err := t.staging.finishReplacement()
	if err == nil {
		err = e.runInterruptedMergeCheck(t.id)
	}
	if err == nil {
		err = loadRebuild(t)
	}
	if err == nil && !t.IsPartial() {
		err = e.attachTable(t)
	}
	if err != nil {
		return nil, fmt.Errorf("open %s in %s: %w", routing.FormatGroup(t.id), e.options.Directory, err)
	}
	e.peerChecks.add(t)
	return t, nil
}

// attachTable loads a new or closed table, and adds it to the engine's background work. The caller holds applyMutex.
func (e *Engine) attachTable(t *table) error {
	t.layerMutex.Lock()
	defer t.layerMutex.Unlock()
	t.isClosed.Store(false)
	if err := t.loadState(); err != nil {
		t.isClosed.Store(true)
		return err
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.tables[t.id] = t
	e.flushFinished.Notify()
	return nil
}

// loadState reads the table's metadata and receipts, opens its log and publishes a view.
func (t *table) loadState() error {
	iterator, err := t.engine.live.NewIter(nil)
	if err != nil {
		return err
	}
	stored, err := readProgress(iterator, t.id)
	if err = errors.Join(err, iterator.Close()); err != nil {
		return err
	}
	if stored == nil {
		stored = &progress{state: *t.newState(), hold: noHold}
		if err := addGeneratedRows(t, stored); err != nil {
			return err
		}
	}
	t.progress, t.namespace = *stored, t.engine.lastNamespace.Add(1)
	t.applier.hints, t.sessions = newHintChecker(t), newReceiptStore(t)
	// Earlier generations are discarded, and the replay ingests the later ones again.
	all, current := getAllBaseSpan(t.id), getBaseSpan(t.id, t.generation)
	if err := deleteSpans(t.engine.base, pebble.KeyRange{Start: all.Start, End: current.Start}, pebble.KeyRange{Start: current.End, End: all.End}); err != nil {
		return err
	}
	if err := errors.Join(t.buffers.loadKeyBounds(), t.sessions.loadReceipts()); err != nil {
		return err
	}
	if t.log, err = changelog.Open(t.getLogOptions(t.getPath("log")), t.state.Head); err != nil {
		return err
	}
	t.publish()
	return nil
}

func (t *table) newState() *change.State {
	if t.id == routing.TotalGroup {
		return change.NewState(change.TotalLog, change.ListShards(t.engine.options.ShardCount, 0, 1))
	}
	return change.NewState(change.LogID(routing.GetShard(t.id)), []int{routing.GetShard(t.id)})
}

// getPath returns the table's directory of the given kind.
func (t *table) getPath(kind string) string {
	return t.engine.getPath(kind + "-" + strconv.FormatUint(uint64(t.id), 10))
}

// scaleToShards returns the table's share of a quantity that the total table gets all of, and at least minimum.
func (t *table) scaleToShards(quantity, minimum int64) int64 {
	if t.id == routing.TotalGroup {
		return quantity
	}
	return max(quantity/int64(t.engine.options.ShardCount), min(minimum, quantity))
}

func (t *table) getLogOptions(directory string) changelog.Options {
	options := &t.engine.options
	var budget *changelog.Budget
	if t.id != routing.TotalGroup {
		budget = t.engine.shardLogBudget
	}
	return changelog.Options{
		FS: options.FS, Directory: directory, Budget: budget, Retention: options.LogRetention, ByteLimit: t.scaleToShards(options.LogByteLimit, 1<<20),
		MemoryBytes: int(t.scaleToShards(options.MemoryBytes/64, 0)), OnError: func(err error) { _ = t.engine.fail(err) },
	}
}

func (t *table) newClosedError() error {
	return failure.New(failure.Unavailable, "the replica of %s is closed or was replaced", routing.FormatGroup(t.id))
}

// AppliedIndex implements replication.StateMachine.
func (t *table) AppliedIndex() uint64 { return t.view.Load().appliedIndex }

// DurableIndex implements replication.StateMachine.
func (t *table) DurableIndex() uint64 { return t.durable.Load().appliedIndex }

// RequestFlush implements replication.StateMachine.
func (t *table) RequestFlush() {
	t.requestedIndex.Store(t.AppliedIndex())
	t.engine.flushRequested.Notify()
}

// Close implements replication.StateMachine.
func (t *table) Close() error {
	t.applyMutex.Lock()
	defer t.applyMutex.Unlock()
	t.layerMutex.Lock()
	wasClosed := t.isClosed.Swap(true)
	t.layerMutex.Unlock()
	if wasClosed {
		return nil
	}
	var err error
	if t.engine.getFatalError() == nil {
		err = t.drainBuffers()
	}
	// The log is synced before the flush stops seeing it.
	err = errors.Join(err, t.log.Close())
	t.publish()
	t.engine.mutex.Lock()
	defer t.engine.mutex.Unlock()
	delete(t.engine.tables, t.id)
	return err
}

// Destroy implements replication.StateMachine.
func (t *table) Destroy() error {
	if err := t.Close(); err != nil {
		return err
	}
	if err := t.staging.createDirectory(); err != nil {
		return err
	}
	if err := t.staging.markComplete(); err != nil {
		return err
	}
	defer t.engine.peerChecks.remove(t.id)
	return t.staging.finishReplacement()
}

// runExclusively calls run under applyMutex, unless the table is closed.
func (t *table) runExclusively(run func() error) error {
	t.applyMutex.Lock()
	defer t.applyMutex.Unlock()
	if t.isClosed.Load() || t.engine.getFatalError() != nil {
		return t.newClosedError()
	}
	return run()
}

func newForeignShardError(group uint32, shard int) error {
	return failure.New(failure.Invalid, "%s does not hold shard %d", routing.FormatGroup(group), shard)
}
