package gateway

import (
	"context"
	"errors"
	"net/http"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tablesplit/tablesplit/internal/table/query"
)

const (
	// searchSlotCount is the size of each pool of a searchLimiter. Further searches queue for searchQueueTimeout.
	searchSlotCount    = 64
	searchQueueTimeout = 5 * time.Second
	slowSearchDuration = 250 * time.Millisecond
)

func (g *Gateway) serveSearch(e *exchange) error {
	body, err := e.readBody(query.GetMaxBodyBytes(e.client.Schema()))
	if err != nil {
		return err
	}
	response, err := g.searches.runSearch(e.request.Context(), func(ctx context.Context) ([]byte, error) {
		return e.client.SearchJSON(ctx, body)
	})
	if err != nil {
		return err
	}
	return e.writeRows(response)
}

// searchLimiter bounds the memory of partial results. A search starts in one pool of slots, and moves to another after
// slowSearchDuration, so that expensive searches cannot take the slots that cheap ones need.
// If the second pool is full, the search is canceled, and starts again once it gets a slot there.
type searchLimiter struct{ initialSlots, slowSlots *semaphore.Weighted }

type searchFunc func(context.Context) ([]byte, error)

var errSearchDeferred = errors.New("no slot for a slow search is free")

func newSearchLimiter() searchLimiter {
	return searchLimiter{semaphore.NewWeighted(searchSlotCount), semaphore.NewWeighted(searchSlotCount)}
}

func acquireSearchSlot(ctx context.Context, slots *semaphore.Weighted) error {
	ctx, cancel := context.WithTimeout(ctx, searchQueueTimeout)
	defer cancel()
	if slots.Acquire(ctx, 1) != nil {
		return newAPIError(http.StatusServiceUnavailable, "overloaded",
			"the gateway is running at least %d searches; retry later", searchSlotCount)
	}
	return nil
}

func (l searchLimiter) runSearch(ctx context.Context, search searchFunc) ([]byte, error) {
	response, err := l.runFirstAttempt(ctx, search)
	if !errors.Is(err, errSearchDeferred) {
		return response, err
	}
	if err := acquireSearchSlot(ctx, l.slowSlots); err != nil {
		return nil, err
	}
	defer l.slowSlots.Release(1)
	return search(ctx)
}

func (l searchLimiter) runFirstAttempt(ctx context.Context, search searchFunc) ([]byte, error) {
	if err := acquireSearchSlot(ctx, l.initialSlots); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	hasSlowSlot := make(chan bool, 1)
	timer := time.AfterFunc(slowSearchDuration, func() {
		isAcquired := l.slowSlots.TryAcquire(1)
		if !isAcquired {
			cancel(errSearchDeferred)
		}
		l.initialSlots.Release(1)
		hasSlowSlot <- isAcquired
	})
	defer func() {
		if timer.Stop() {
			l.initialSlots.Release(1)
		} else if <-hasSlowSlot {
			l.slowSlots.Release(1)
		}
	}()
	response, err := search(ctx)
	if err != nil && errors.Is(context.Cause(ctx), errSearchDeferred) {
		return nil, errSearchDeferred
	}
	return response, err
}
