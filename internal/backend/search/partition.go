package search

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime/debug"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/tablesplit/tablesplit/internal/backend/search/block"
	"github.com/tablesplit/tablesplit/internal/backend/search/segment"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/system/fsutil"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

// partition is one replica of one search partition. It implements replication.StateMachine.
type partition struct {
	engine    *Engine
	number    int
	directory *directory

	// ctx ends when the replica is closed or has failed, and its cause says which.
	ctx     context.Context
	stop    context.CancelCauseFunc
	workers sync.WaitGroup
	// Each of these wakes a worker.
	flushSignal, mergeSignal, changeSignal, checkpointSignal, flushedSignal wait.Signal

	floorSchedule change.FloorSchedule
	restore       restoreState
	prefetcher    keyPrefetcher
	durableIndex  atomic.Uint64
	// manifestMutex is held while the manifest is replaced, and is taken before mutex.
	manifestMutex sync.Mutex
	// durableFiles has a reference to each file that the manifest lists.
	durableFiles map[uint64]*segmentFile

	mutex sync.Mutex
	state *change.State
	index index
	// layout changes only under the mutex, and may be read without it.
	layout       atomic.Pointer[segment.Layout]
	appliedIndex uint64
	// changed, unless nil, is closed at the next change of the fields above.
	changed chan struct{}
}

var errClosed = errors.New("the replica is closed")

func (e *Engine) openPartition(number int) (*partition, error) {
	options := &e.options
	p := &partition{
		engine: e, number: number, index: index{memtableRows: e.limits.memtableRows},
		directory: &directory{
			fs: options.FS, path: options.FS.PathJoin(options.Directory, strconv.Itoa(number)),
			logger: options.Logger, cache: e.cache, openFiles: &e.openFiles,
		},
		state:       change.NewState(change.NoLog, change.ListShards(options.ShardCount, number, options.PartitionCount)),
		flushSignal: wait.NewSignal(), mergeSignal: wait.NewSignal(), changeSignal: wait.NewSignal(),
		checkpointSignal: wait.NewSignal(), flushedSignal: wait.NewSignal(),
	}
	p.layout.Store(e.layout)
	if err := p.load(); err != nil {
		return nil, fmt.Errorf("search/%d: %w", number, err)
	}
	p.restore.isPartial.Store(fsutil.Exists(options.FS, p.directory.getPath(incomingName)))
	p.ctx, p.stop = context.WithCancelCause(context.Background())
	p.workers.Go(func() { p.runWorker(p.flushSignal, p.flushMemtable) })
	p.workers.Go(func() { p.runWorker(p.mergeSignal, p.runMergeStep) })
	p.workers.Go(p.runCheckpointer)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.partitions[number] = p
	return p, nil
}

// runWorker repeats step while it finds work, and then waits for wake.
func (p *partition) runWorker(wake wait.Signal, step func() (bool, error)) {
	for p.ctx.Err() == nil {
		if hasWorked, err := step(); err != nil {
			p.fail(err)
		} else if !hasWorked {
			select {
			case <-wake:
			case <-p.ctx.Done():
			}
		}
	}
}

// fail stops the replica after a storage error. Every later call returns the error.
func (p *partition) fail(err error) {
	err = fmt.Errorf("search/%d stopped: %w", p.number, err)
	if p.stop(err); errors.Is(context.Cause(p.ctx), err) {
		p.engine.options.Logger.Error("the search replica stopped", "partition", p.number, "error", err)
		if onFatal := p.engine.options.OnFatal; onFatal != nil {
			go onFatal(err)
		}
	}
}

// ErrReadPanicked is not damage, because the checksums have matched. A query may trigger it on every replica.
var ErrReadPanicked = failure.New(failure.Corrupt, "reading a segment has panicked")

// guardReads runs read, and turns a block.ReadError into its error and any other panic into ErrReadPanicked.
func guardReads(read func() error) (err error) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case block.ReadError:
			err = cause.Unwrap()
		default:
			err = fmt.Errorf("%w: %v\n%s", ErrReadPanicked, cause, debug.Stack())
		}
	}()
	return read()
}

// runLocked runs access under the mutex, unless the replica has stopped. A failed read can leave a change half made,
// so it stops the replica before the mutex is released.
func (p *partition) runLocked(access func() error) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.ctx.Err() != nil {
		return context.Cause(p.ctx)
	}
	return p.checkStorage(guardReads(access))
}

// publishChange ends a change under the mutex, and wakes those who wait for one.
func (p *partition) publishChange() {
	p.index.dropEmptyParts()
	if p.changed != nil {
		close(p.changed)
		p.changed = nil
	}
	if p.index.countFullMemtables() > 0 {
		p.flushSignal.Notify()
	}
	p.changeSignal.Notify()
}

// waitUntil returns once isMet, which runs under the mutex, does.
func (p *partition) waitUntil(ctx context.Context, isMet func() bool) error {
	for {
		var changed chan struct{}
		err := p.runLocked(func() error {
			if !isMet() {
				if p.changed == nil {
					p.changed = make(chan struct{})
				}
				changed = p.changed
			}
			return nil
		})
		if changed == nil {
			return err
		}
		select {
		case <-changed:
		case <-p.ctx.Done():
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// acquireView returns a view of the whole partition, which the caller releases.
func (p *partition) acquireView() (whole *view, err error) {
	err = p.runLocked(func() error {
		whole = p.newWholeView()
		return nil
	})
	return whole, err
}

func (p *partition) newWholeView() *view {
	whole := newView(p.index.memtables, p.index.runs)
	whole.state, whole.appliedIndex, whole.layout = p.state.Clone(), p.appliedIndex, p.layout.Load()
	return whole
}

func (p *partition) copyState() *change.State {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.state.Clone()
}

type partitionSize struct{ rowCount, tombstoneCount, segmentCount, runCount, diskBytes int64 }

func (p *partition) measureSize() (size partitionSize) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	size.runCount = int64(len(p.index.runs))
	for stored := range p.index.iterateParts {
		size.rowCount += int64(stored.currentCount - stored.tombstoneCount)
		size.tombstoneCount += int64(stored.tombstoneCount)
		if stored.segment != nil {
			size.segmentCount++
			size.diskBytes += int64(stored.segment.GetByteCount())
		}
	}
	return size
}

// AppliedIndex implements replication.StateMachine.
func (p *partition) AppliedIndex() uint64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.appliedIndex
}

// DurableIndex implements replication.StateMachine.
func (p *partition) DurableIndex() uint64 { return p.durableIndex.Load() }

// RequestFlush implements replication.StateMachine.
func (p *partition) RequestFlush() { p.checkpointSignal.Notify() }

// Close implements replication.StateMachine. It writes a manifest, unless the replica has failed.
func (p *partition) Close() (err error) {
	if p.ctx.Err() == nil {
		err = p.writeCheckpoint()
	}
	p.releaseResources()
	return err
}

// Destroy implements replication.StateMachine.
func (p *partition) Destroy() error {
	p.releaseResources()
	// Without the manifest, the remaining files are unlisted, and a crash leaves an empty replica.
	fs := p.directory.fs
	if err := fs.Remove(p.directory.getPath(manifestName)); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if err := fsutil.SyncDirectory(fs, p.directory.path); err != nil {
		return err
	}
	return fs.RemoveAll(p.directory.path)
}

func (p *partition) releaseResources() {
	p.stop(errClosed)
	p.workers.Wait()
	p.directory.close()
	p.setDurableFiles(nil)
	p.mutex.Lock()
	p.index.dropAll()
	p.mutex.Unlock()
	p.engine.mutex.Lock()
	defer p.engine.mutex.Unlock()
	delete(p.engine.partitions, p.number)
}
