package pool

import (
	"errors"
	"slices"
	"time"
)

// The errors of Acquire and Wait.
var (
	ErrQueueFull = errors.New("the wait queue is full")
	ErrTimeout   = errors.New("the wait timed out")
	ErrCanceled  = errors.New("the wait was canceled")
)

// Waiter is a session's entry in the queue. It is reused, so that a wait allocates nothing.
type Waiter[C Connection] struct {
	// MayOverflow marks a request that cannot begin a transaction. See overflowSlot.
	MayOverflow bool

	// Affinity, unless 0, prefers a slot that has served the same one, and whose caches therefore fit. Values that
	// differ by a multiple of 64 count as one.
	Affinity int

	key Key
	// overtakenCount is how often another waiter's Affinity has passed this one at the head of the queue.
	overtakenCount int
	// granted receives nil for a cancel.
	granted chan *Slot[C]
	timer   *time.Timer
}

// Wait returns the slot of a waiter that Acquire has queued.
func (p *Pool[C]) Wait(waiter *Waiter[C]) (*Slot[C], error) {
	defer waiter.timer.Stop()
	for remaining := p.options.WaitTimeout; remaining > 0; {
		delay := remaining
		if waiter.MayOverflow {
			delay = min(delay, overflowDelay)
		}
		waiter.timer.Reset(delay)
		select {
		case slot := <-waiter.granted:
			if slot == nil {
				return nil, ErrCanceled
			}
			return slot, nil
		case <-waiter.timer.C:
		}
		remaining -= delay
		if waiter.MayOverflow {
			p.grantOverflow(waiter)
		}
	}
	p.Cancel(waiter)
	if slot := <-waiter.granted; slot != nil {
		return slot, nil
	}
	return nil, ErrTimeout
}

// Cancel ends the Wait of a waiter, if it is in the queue.
func (p *Pool[C]) Cancel(waiter *Waiter[C]) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if index := slices.Index(p.waiters, waiter); index >= 0 {
		p.grant(index, nil)
	}
}
