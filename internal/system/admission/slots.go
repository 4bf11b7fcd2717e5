package admission

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
)

// ticket is the position of one Work in the slotQueue, which it keeps across its waits.
type ticket struct {
	class Class
	// pinCount is the calls of Work.RunPinned in progress.
	pinCount int
	sequence uint64
}

func compareTickets(a, b ticket) int {
	return cmp.Or(cmp.Compare(b.class, a.class), b.pinCount-a.pinCount, cmp.Compare(a.sequence, b.sequence))
}

type slotWaiter struct {
	ticket
	granted chan struct{}
}

// slotQueue is a semaphore that serves its waiters in the order of their tickets.
type slotQueue struct {
	lastSequence atomic.Uint64

	mutex     sync.Mutex
	freeCount int
	// waiters is sorted, and empty unless freeCount is 0.
	waiters []slotWaiter
}

func (q *slotQueue) newTicket(class Class) ticket {
	return ticket{class: class, sequence: q.lastSequence.Add(1)}
}

func (q *slotQueue) findWaiterLocked(own ticket) (index int, isWaiting bool) {
	return slices.BinarySearchFunc(q.waiters, own, func(waiter slotWaiter, own ticket) int {
		return compareTickets(waiter.ticket, own)
	})
}

func (q *slotQueue) acquire(ctx context.Context, own ticket) error {
	q.mutex.Lock()
	if q.freeCount > 0 {
		q.freeCount--
		q.mutex.Unlock()
		return nil
	}
	index, _ := q.findWaiterLocked(own)
	granted := make(chan struct{})
	q.waiters = slices.Insert(q.waiters, index, slotWaiter{own, granted})
	q.mutex.Unlock()
	select {
	case <-granted:
		return nil
	case <-ctx.Done():
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if index, isWaiting := q.findWaiterLocked(own); isWaiting {
		q.waiters = slices.Delete(q.waiters, index, index+1)
	} else {
		q.releaseLocked()
	}
	return ctx.Err()
}

func (q *slotQueue) release() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.releaseLocked()
}

func (q *slotQueue) releaseLocked() {
	if len(q.waiters) == 0 {
		q.freeCount++
		return
	}
	close(q.waiters[0].granted)
	q.waiters = slices.Delete(q.waiters, 0, 1)
}

func (q *slotQueue) hasWaiterBefore(own ticket) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.waiters) > 0 && compareTickets(q.waiters[0].ticket, own) < 0
}
