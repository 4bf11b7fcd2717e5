package client

import (
	"container/list"
	"context"
	"sync"

	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// sendWindow limits a shard's concurrent writes after a failed attempt, and until the backlog is gone.
// Writes that arrive during a failover or an overload then wait here in order. If each retried by itself,
// the retries would outnumber the writes and keep the store overloaded. See journal/overload.md.
type sendWindow struct {
	mutex sync.Mutex
	// limit is 0 while there is none.
	limit, activeCount int
	// waiters has a channel for each waiting write, which is closed when it may start.
	waiters list.List
}

// acquire returns nil when the write may start. The caller then calls release.
func (w *sendWindow) acquire(ctx context.Context) error {
	w.mutex.Lock()
	if w.limit == 0 || w.activeCount < w.limit {
		w.activeCount++
		w.mutex.Unlock()
		return nil
	}
	admitted := make(chan struct{})
	element := w.waiters.PushBack(admitted)
	w.mutex.Unlock()
	select {
	case <-admitted:
		return nil
	case <-ctx.Done():
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	select {
	case <-admitted:
		w.activeCount--
		w.admitWaiters()
	default:
		w.waiters.Remove(element)
	}
	return ctx.Err()
}

// release ends a write. Each answer widens the window, which so doubles with every round trip.
func (w *sendWindow) release(isAnswered bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.activeCount--
	switch {
	case w.limit == 0:
		return
	case isAnswered && w.waiters.Len() == 0:
		w.limit = 0
	case isAnswered:
		w.limit++
	}
	w.admitWaiters()
}

// narrow is called for each attempt that failed and will be repeated.
func (w *sendWindow) narrow() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.limit == 0 {
		w.limit = w.activeCount
	}
	w.limit = max(w.limit/2, 1)
}

func (w *sendWindow) admitWaiters() {
	for w.waiters.Len() > 0 && w.activeCount < w.limit {
		w.activeCount++
		close(w.waiters.Remove(w.waiters.Front()).(chan struct{}))
	}
}

// windowSlot is the share of a sendWindow that one write has acquired.
type windowSlot struct {
	window     *sendWindow
	isReleased bool
}

// recordFailure takes the transient error of an attempt. A store that refuses only this row, as for a lock, has answered.
// The write then retries outside the window, where it delays no other.
func (s *windowSlot) recordFailure(err error) {
	if failure.IsRowUnavailable(err) {
		s.release(true)
	} else {
		s.window.narrow()
	}
}

func (s *windowSlot) release(isAnswered bool) {
	if !s.isReleased {
		s.isReleased = true
		s.window.release(isAnswered)
	}
}
