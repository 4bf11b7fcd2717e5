package search

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/cluster/routing"
	"github.com/tablesplit/tablesplit/internal/harness/bubble"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/table/query"
)

// runSlices runs a query of sliceCount slices, each a millisecond of virtual time.
func runSlices(ctx context.Context, s *queryScheduler, sliceCount int) error {
	ticket, err := s.startQuery(ctx, &query.Query{})
	defer s.endQuery(ticket)
	for remaining := sliceCount; err == nil && remaining > 0; remaining-- {
		if time.Sleep(time.Millisecond); remaining > 1 {
			err = s.endSlice(ctx, ticket)
		}
	}
	return err
}

func TestExpensiveQueriesAtFiveTimesCapacityDoNotDelayCheapOnes(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const slotCount, expensiveSlices, queryCount, interval = 2, 500, 400, 50 * time.Millisecond
		s := &queryScheduler{freeSlotCount: slotCount}
		ctx, cancel := context.WithCancel(t.Context())
		var queries sync.WaitGroup
		var finishedCount, refusedCount atomic.Int64
		for range queryCount {
			queries.Go(func() {
				if err := runSlices(ctx, s, expensiveSlices); err == nil {
					finishedCount.Add(1)
				} else if failure.Is(err, failure.Overloaded) {
					refusedCount.Add(1)
				}
			})
			queries.Go(func() {
				start := time.Now()
				if err := runSlices(ctx, s, 3); err != nil || time.Since(start) > 15*time.Millisecond {
					t.Errorf("a query of 3 ms took %s, with error %v", time.Since(start), err)
				}
			})
			time.Sleep(interval)
		}
		capacity := slotCount * queryCount * interval.Milliseconds() / expensiveSlices
		pendingCount := queryCount - finishedCount.Load() - refusedCount.Load()
		if finishedCount.Load() < capacity/2 || pendingCount > 2*maxOlderQueries {
			t.Errorf("%d queries finished and %d are pending, with a capacity of %d",
				finishedCount.Load(), pendingCount, capacity)
		}
		cancel()
		if queries.Wait(); s.freeSlotCount != slotCount || len(s.waiting) != 0 || s.longQueryCount != 0 {
			t.Errorf("%d slots are free and %d queries wait after all have ended", s.freeSlotCount, len(s.waiting))
		}
	})
}

func TestQueriesWithALongFirstSliceDoNotStarveAnotherForm(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const longSlice = 20 * time.Millisecond
		s := &queryScheduler{freeSlotCount: 2}
		runQuery := func(q *query.Query, duration time.Duration) {
			ticket, _ := s.startQuery(t.Context(), q)
			time.Sleep(duration)
			s.endQuery(ticket)
		}
		var queries sync.WaitGroup
		for range 200 {
			queries.Go(func() { runQuery(&query.Query{Facets: []int{4}}, longSlice) })
			time.Sleep(longSlice / 10)
		}
		start := time.Now()
		if runQuery(&query.Query{}, 0); time.Since(start) > 2*longSlice {
			t.Errorf("the cheap query waited for %s", time.Since(start))
		}
		queries.Wait()
	})
}

func TestClientMovesFromABusyReplicaWithoutAnError(t *testing.T) {
	t.Parallel()
	c := startCluster(t, Options{Schema: shipments, ShardCount: benchmarkShards, PartitionCount: 1})
	c.joinTotalLog()
	c.completeCopy(0)
	busy := c.Nodes[0]
	s := &getPartition(busy).engine.scheduler
	for range busyQueryCount {
		ticket, err := s.startQuery(c.ctx, &query.Query{})
		requireNoError(t, err)
		for range longQuerySlices {
			requireNoError(t, s.endSlice(c.ctx, ticket))
		}
		s.returnSlot()
	}
	for range 100 {
		_, err := query.Search(c.ctx, c.router, shipments, &query.Query{SortColumn: query.KeyOrder})
		requireNoError(t, err)
	}
	if c.router.GetLeader(routing.SearchGroup(0)) == busy.Address {
		t.Fatal("the client still asks the busy replica")
	}
}

func TestSearchIsAnsweredWhileItsFirstReplicaHasNoFreeSlot(t *testing.T) {
	t.Parallel()
	c := startCluster(t, Options{Schema: shipments, ShardCount: benchmarkShards, PartitionCount: 1})
	c.joinTotalLog()
	c.completeCopy(0)
	for hasSlot := true; hasSlot; {
		hasSlot = getPartition(c.Nodes[0]).engine.scheduler.borrowSlot()
	}
	routes := *c.router.Routes()
	routes.HasBuiltInIndex = true
	// The hedged request is not retried, and can fail during an election. A new Router starts at the first replica again.
	for {
		ctx, cancel := context.WithTimeout(c.ctx, 5*time.Second)
		_, err := query.Search(ctx, routing.NewRouter(c.Pool, routes), shipments, &query.Query{SortColumn: query.KeyOrder})
		cancel()
		if err == nil || c.ctx.Err() != nil {
			requireNoError(t, err)
			return
		}
	}
}
