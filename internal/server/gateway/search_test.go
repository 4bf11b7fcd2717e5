package gateway

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/harness/bubble"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

func newTimedSearch(duration time.Duration) searchFunc {
	return func(ctx context.Context) ([]byte, error) {
		wait.Sleep(ctx, duration)
		return nil, ctx.Err()
	}
}

func TestSlowSearchesLeaveSlotsForFastOnes(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const fastDuration = 3 * time.Millisecond
		limiter := newSearchLimiter()
		var searches sync.WaitGroup
		var finishedCount atomic.Int64
		for range 600 {
			searches.Go(func() {
				if _, err := limiter.runSearch(t.Context(), newTimedSearch(8*time.Second)); err == nil {
					finishedCount.Add(1)
				} else if status := classifyError(err).status; status != 503 {
					t.Errorf("a slow search has status %d; expected 503", status)
				}
			})
			time.Sleep(50 * time.Millisecond)
			start := time.Now()
			_, err := limiter.runSearch(t.Context(), newTimedSearch(fastDuration))
			if err != nil || time.Since(start) > fastDuration {
				t.Errorf("a search of %s took %s, with error %v", fastDuration, time.Since(start), err)
				break
			}
		}
		if searches.Wait(); finishedCount.Load() < 4*searchSlotCount {
			t.Errorf("only %d slow searches finished", finishedCount.Load())
		}
		if !limiter.initialSlots.TryAcquire(searchSlotCount) || !limiter.slowSlots.TryAcquire(searchSlotCount) {
			t.Error("a slot was not released")
		}
	})
}

func TestStalledIndexFailsNoSearch(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		limiter, stallEnd := newSearchLimiter(), time.Now().Add(2*time.Second)
		var searches sync.WaitGroup
		for range 5 * searchSlotCount {
			searches.Go(func() {
				if _, err := limiter.runSearch(t.Context(), func(ctx context.Context) ([]byte, error) {
					return newTimedSearch(time.Until(stallEnd))(ctx)
				}); err != nil {
					t.Error(err)
				}
			})
		}
		searches.Wait()
	})
}
