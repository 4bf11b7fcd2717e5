package search

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/tablesplit/tablesplit/internal/failure"
)

const (
	// A query is refused after maxOverloadSlices if maxOlderQueries wait, and proportionally sooner if more do.
	// That bounds the memory of partial results, and refuses the expensive queries first.
	maxOlderQueries, maxOverloadSlices = 64, 16
	// A node is busy while busyQueryCount queries have each had longQuerySlices.
	busyQueryCount, longQuerySlices = 2, 8
)

var errQueriesOverloaded = failure.New(failure.Overloaded, "the search node is busy with other queries")

// queryScheduler shares a node's slots, one per core that queries may use, in time slices. The cost of a query is not
// known beforehand, so the slices go in turn to the query that has had the fewest, which keeps cheap queries fast under
// any load of expensive ones, and to the oldest, which lets expensive ones finish under overload.
type queryScheduler struct {
	mutex          sync.Mutex
	freeSlotCount  int
	waiting        []*queryTicket
	lastNumber     uint64
	prefersOldest  bool
	longQueryCount int
}

// queryTicket is one query's state in a queryScheduler.
type queryTicket struct {
	number     uint64
	sliceCount int
	// hasSlot is guarded by the scheduler's mutex, and granted gets a value when it is set during a wait.
	hasSlot bool
	granted chan struct{}
}

// startQuery waits for a slot. The caller must call endQuery, also after an error.
func (s *queryScheduler) startQuery(ctx context.Context) (*queryTicket, error) {
	s.mutex.Lock()
	s.lastNumber++
	ticket := &queryTicket{number: s.lastNumber, hasSlot: s.freeSlotCount > 0}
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
		if ctx.Err() == nil {
			return nil
		}
	case <-ctx.Done():
	}
	return errQueriesOverloaded
}

// endSlice returns once the query may run for another time slice.
func (s *queryScheduler) endSlice(ctx context.Context, ticket *queryTicket) error {
	s.mutex.Lock()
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
		if s.prefersOldest || a.sliceCount == b.sliceCount {
			return cmp.Compare(a.number, b.number)
		}
		return a.sliceCount - b.sliceCount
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
