package search

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tablesplit/tablesplit/internal/backend/search/segment"
	"github.com/tablesplit/tablesplit/internal/table/query"
)

// runQuery answers q from one view of the partition.
func (p *partition) runQuery(ctx context.Context, q *query.Query) (result *query.Result, err error) {
	if coerce := p.engine.options.CoerceQuery; coerce != nil {
		if err := p.readView(func(whole *view) error { return coerce(q, whole.state) }); err != nil {
			return nil, err
		}
	}
	scheduler := &p.engine.scheduler
	ticket, err := scheduler.startQuery(ctx, q)
	defer scheduler.endQuery(ticket)
	if err != nil {
		return nil, err
	}
	err = p.readView(func(whole *view) error {
		if err := q.Validate(whole.layout.GetSchema()); err != nil {
			return err
		}
		shards := q.ListShards(p.engine.options.Schema, p.engine.options.ShardCount)
		if err := whole.state.CheckCaughtUp(shards...); err != nil {
			return err
		}
		searcher := whole.layout.NewSearcher(q)
		if err := p.engine.searchMemtables(searcher, whole, shards); err != nil {
			return err
		}
		// Good hits found early let later segments skip zones. Recent runs and high keys tend to have the high values.
		execution := queryExecution{engine: p.engine, ticket: ticket, searcher: searcher}
		if execution.segments = slices.Collect(whole.iterateSegments); q.Descending {
			slices.Reverse(execution.segments)
		}
		if err := execution.searchSegments(ctx); err != nil {
			return err
		}
		if result, err = searcher.Finish(); err == nil {
			result.IsComplete = query.IsCompleteIn(whole.state, shards)
			result.AbsentColumns = whole.layout.GetSchema().SelectUnprojected(q.ExpectedColumns)
		}
		return err
	})
	return result, err
}

// maxDiskWorkerCount is the reads that a node's queries add to the disk's queue, beyond one for each slot.
const maxDiskWorkerCount = 32

// queryExecution searches the segments of a view in time slices. A query that outlasts its first slice also borrows the
// node's idle slots, each for a worker with a Searcher of its own. While it mostly waits for the disk, it starts further
// workers, which need no slot for as long as they mostly wait too.
type queryExecution struct {
	engine    *Engine
	ticket    *queryTicket
	searcher  *segment.Searcher
	segments  []*partView
	nextIndex atomic.Int64
	workers   errgroup.Group

	mutex sync.Mutex
	// finished has the Searchers of the workers that have ended.
	finished []*segment.Searcher
}

func (e *queryExecution) searchSegments(ctx context.Context) error {
	// After an error or a panic, too, no worker may outlive the view.
	defer func() {
		e.nextIndex.Store(int64(len(e.segments)))
		_ = e.workers.Wait()
	}()
	diskWorkerCount := 0
	for hasMore, isDiskBound := e.runSlice(e.searcher); hasMore; hasMore, isDiskBound = e.runSlice(e.searcher) {
		e.mergeFinished()
		if err := e.engine.scheduler.endSlice(ctx, e.ticket); err != nil {
			return err
		}
		// The number grows gradually, because one slow read can also be a preemption.
		if diskWorkerCount = min(2*diskWorkerCount+2, maxDiskWorkerCount); !isDiskBound {
			diskWorkerCount = 0
		}
		e.startWorkers(diskWorkerCount)
	}
	if err := e.workers.Wait(); err != nil {
		return err
	}
	e.mergeFinished()
	return nil
}

// runSlice searches segments for one time slice.
func (e *queryExecution) runSlice(searcher *segment.Searcher) (hasMore, isDiskBound bool) {
	for start := time.Now(); ; {
		index := int(e.nextIndex.Add(1)) - 1
		if index >= len(e.segments) {
			return false, false
		}
		searcher.AddSegment(e.segments[index].part.segment, e.segments[index].masked.rows)
		if elapsed := time.Since(start); elapsed >= e.engine.limits.queryTimeSlice {
			return true, searcher.TakeDiskWaitTime() > elapsed/2
		}
	}
}

// startWorkers starts one for each idle slot, and then up to diskWorkerCount without a slot.
func (e *queryExecution) startWorkers(diskWorkerCount int) {
	scheduler, diskSlots := &e.engine.scheduler, e.engine.diskWorkerSlots
	remainingCount := len(e.segments) - int(e.nextIndex.Load()) - 1
	for ; remainingCount > 0 && scheduler.borrowSlot(); remainingCount-- {
		e.startWorker(func(bool) bool { return !scheduler.hasWaitingQuery() }, scheduler.returnSlot)
	}
	for range min(remainingCount, diskWorkerCount) {
		select {
		case diskSlots <- struct{}{}:
			e.startWorker(func(isDiskBound bool) bool { return isDiskBound }, func() { <-diskSlots })
		default:
			return
		}
	}
}

// startWorker searches until the segments end, or mayContinue returns false after a slice.
func (e *queryExecution) startWorker(mayContinue func(isDiskBound bool) bool, releaseSlot func()) {
	searcher := e.searcher.Fork()
	e.workers.Go(func() error {
		defer releaseSlot()
		return guardReads(func() error {
			for isNeeded := true; isNeeded; {
				hasMore, isDiskBound := e.runSlice(searcher)
				isNeeded = hasMore && mayContinue(isDiskBound)
			}
			e.mutex.Lock()
			defer e.mutex.Unlock()
			e.finished = append(e.finished, searcher)
			return nil
		})
	})
}

func (e *queryExecution) mergeFinished() {
	e.mutex.Lock()
	finished := e.finished
	e.finished = nil
	e.mutex.Unlock()
	for _, searcher := range finished {
		e.searcher.Merge(searcher)
	}
}
