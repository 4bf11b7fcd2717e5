package search

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/table/query"
)

const (
	// A query is refused after maxOverloadSlices if maxOlderQueries wait, and proportionally sooner if more do.
	// That bounds the memory of partial results, and refuses the expensive queries first.
	maxOlderQueries, maxOverloadSlices = 64, 16
	// A node is busy while busyQueryCount queries have each had longQuerySlices.
	busyQueryCount, longQuerySlices = 2, 8
	formCount                       = 4093
)

var errQueriesOverloaded = failure.New(failure.Overloaded, "the search node is busy with other queries")

// queryScheduler shares a node's slots, one per core that queries may use, in time slices. They go in turn to the query
// that seems cheapest, which keeps cheap queries fast under any load of expensive ones, and to the oldest, which lets
// expensive ones finish under overload.
type queryScheduler struct {
	mutex          sync.Mutex
	freeSlotCount  int
	waiting        []*queryTicket
	lastNumber     uint64
	prefersOldest  bool
	longQueryCount int
	// meanRunTimes is a moving average for each value of hashForm.
	meanRunTimes [formCount]time.Duration
}

// queryTicket is one query's state in a queryScheduler.
type queryTicket struct {
	number     uint64
	form       int
	sliceCount int
	runTime    time.Duration
	sliceStart time.Time
	// hasSlot is guarded by the scheduler's mutex, and granted gets a value when it is set during a wait.
	hasSlot bool
	granted chan struct{}
}

// hashForm is equal for queries that differ only in their values.
func hashForm(q *query.Query) int {
	const factor = 131
	hash := q.SortColumn - query.KeyOrder
	for i := range q.Conditions {
		hash = (hash*factor + 2*q.Conditions[i].Column + 1) & math.MaxInt32
	}
	for _, column := range q.Facets {
		hash = (hash*factor + 2*column + 2) & math.MaxInt32
	}
	return hash % formCount
}

// estimateCost needs both terms. The cost of one form depends on the values, and shows only as the query runs.
// But a slice lasts for at least one segment, so the first slices of expensive queries alone can fill the slots.
func (s *queryScheduler) estimateCost(ticket *queryTicket) time.Duration {
	return s.meanRunTimes[ticket.form] + ticket.runTime
}

// startQuery waits for a slot. The caller must call endQuery, also after an error.
func (s *queryScheduler) startQuery(ctx context.Context, q *query.Query) (*queryTicket, error) {
	s.mutex.Lock()
	s.lastNumber++
	ticket := &queryTicket{number: s.lastNumber, form: hashForm(q), sliceStart: time.Now(), hasSlot: s.freeSlotCount > 0}
	if ticket.hasSlot {
		s.freeSlotCount--
		s.mutex.Unlock()
		return ticket, nil
	}
	s.enqueueTicket(ticket)
	s.mutex.Unlock()
	return ticket, ticket.waitForSlot(ctx)
}

func (s *queryScheduler) enqueueTicket(ticket *queryTicket) {
	if ticket.granted == nil {
		ticket.granted = make(chan struct{}, 1)
	}
	ticket.hasSlot, s.waiting = false, append(s.waiting, ticket)
}

func (t *queryTicket) waitForSlot(ctx context.Context) error {
	select {
	case <-t.granted:
		if t.sliceStart = time.Now(); ctx.Err() == nil {
			return nil
		}
	case <-ctx.Done():
	}
	return errQueriesOverloaded
}

// endSlice returns once the query may run for another time slice.
func (s *queryScheduler) endSlice(ctx context.Context, ticket *queryTicket) error {
	s.mutex.Lock()
	ticket.runTime, ticket.sliceStart = ticket.runTime+time.Since(ticket.sliceStart), time.Time{}
	if ticket.sliceCount++; ticket.sliceCount == longQuerySlices {
		s.longQueryCount++
	}
	olderCount := 0
	for _, other := range s.waiting {
		if other.number < ticket.number {
			olderCount++
		}
	}
	if olderCount*min(ticket.sliceCount, maxOverloadSlices) >= maxOlderQueries*maxOverloadSlices {
		s.mutex.Unlock()
		return errQueriesOverloaded
	}
	s.enqueueTicket(ticket)
	s.grantSlot()
	s.mutex.Unlock()
	return ticket.waitForSlot(ctx)
}

func (s *queryScheduler) endQuery(ticket *queryTicket) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// A query that ends while it waits has not shown its whole cost.
	if mean := &s.meanRunTimes[ticket.form]; !ticket.sliceStart.IsZero() {
		*mean += (ticket.runTime + time.Since(ticket.sliceStart) - *mean) / 8
	}
	if ticket.sliceCount >= longQuerySlices {
		s.longQueryCount--
	}
	if ticket.hasSlot {
		s.grantSlot()
	} else {
		s.dequeueTicket(ticket)
	}
}

func (s *queryScheduler) isBusy() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.longQueryCount >= busyQueryCount
}

func (s *queryScheduler) dequeueTicket(ticket *queryTicket) {
	s.waiting = slices.DeleteFunc(s.waiting, func(other *queryTicket) bool { return other == ticket })
}

// grantSlot passes on a slot that has become free.
func (s *queryScheduler) grantSlot() {
	if len(s.waiting) == 0 {
		s.freeSlotCount++
		return
	}
	next := slices.MinFunc(s.waiting, func(a, b *queryTicket) int {
		if s.prefersOldest {
			return cmp.Compare(a.number, b.number)
		}
		return cmp.Compare(s.estimateCost(a), s.estimateCost(b))
	})
	s.dequeueTicket(next)
	next.hasSlot, s.prefersOldest = true, !s.prefersOldest
	next.granted <- struct{}{}
}

// borrowSlot takes a slot that no query is using, and reports whether there was one.
func (s *queryScheduler) borrowSlot() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.freeSlotCount == 0 {
		return false
	}
	s.freeSlotCount--
	return true
}

// hasWaitingQuery reports whether borrowed slots must be returned.
func (s *queryScheduler) hasWaitingQuery() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.waiting) > 0
}

func (s *queryScheduler) returnSlot() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.grantSlot()
}
