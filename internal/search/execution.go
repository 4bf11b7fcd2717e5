package search

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tablesplit/tablesplit/internal/query"
	"github.com/tablesplit/tablesplit/internal/search/segment"
)

// runQuery answers q from one view of the partition.
func (p *partition) runQuery(ctx context.Context, q *query.Query) (result *query.Result, err error) {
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
		execution := queryExecution{scheduler: scheduler, ticket: ticket, timeSlice: p.engine.limits.queryTimeSlice}
		if execution.segments = slices.Collect(whole.iterateSegments); q.Descending {
			slices.Reverse(execution.segments)
		}
		if err := execution.searchSegments(ctx, searcher); err != nil {
			return err
		}
		if result, err = searcher.Finish(); err == nil {
			result.IsComplete = query.IsCompleteIn(whole.state, shards)
		}
		return err
	})
	return result, err
}

// queryExecution searches the segments of a view in time slices. A query that outlasts its first slice also borrows the
// node's idle slots, each for a worker with a Searcher of its own.
type queryExecution struct {
	scheduler *queryScheduler
	ticket    *queryTicket
	timeSlice time.Duration
	segments  []*partView
	nextIndex atomic.Int64
	workers   errgroup.Group
	// idleSearchers has the Searchers of the workers that have returned their slots.
	idleSearchers chan *segment.Searcher
}

func (e *queryExecution) searchSegments(ctx context.Context, searcher *segment.Searcher) error {
	// After an error or a panic, too, no worker may outlive the view.
	defer func() {
		e.nextIndex.Store(int64(len(e.segments)))
		_ = e.workers.Wait()
	}()
	e.idleSearchers = make(chan *segment.Searcher, maxCoreCount)
	for e.runSlice(searcher) {
		if err := e.scheduler.endSlice(ctx, e.ticket); err != nil {
			return err
		}
		for range len(e.segments) - int(e.nextIndex.Load()) - 1 {
			if !e.scheduler.borrowSlot() {
				break
			}
			e.startWorker(searcher)
		}
	}
	if err := e.workers.Wait(); err != nil {
		return err
	}
	for len(e.idleSearchers) > 0 {
		searcher.Merge(<-e.idleSearchers)
	}
	return nil
}

// runSlice searches segments for one time slice, and reports whether some may remain.
func (e *queryExecution) runSlice(searcher *segment.Searcher) bool {
	for start, hasTime := time.Now(), true; hasTime; hasTime = time.Since(start) < e.timeSlice {
		index := int(e.nextIndex.Add(1)) - 1
		if index >= len(e.segments) {
			return false
		}
		searcher.AddSegment(e.segments[index].part.segment, e.segments[index].masked.rows)
	}
	return true
}

// startWorker uses a borrowed slot until the segments end or another query needs it.
func (e *queryExecution) startWorker(parent *segment.Searcher) {
	var searcher *segment.Searcher
	select {
	case searcher = <-e.idleSearchers:
	default:
		searcher = parent.Fork()
	}
	e.workers.Go(func() error {
		defer e.scheduler.returnSlot()
		return guardReads(func() error {
			for isNeeded := true; isNeeded; {
				isNeeded = e.runSlice(searcher) && !e.scheduler.hasWaitingQuery()
			}
			e.idleSearchers <- searcher
			return nil
		})
	})
}
