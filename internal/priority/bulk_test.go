package priority

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func TestQueuedBulkWorkBypassesBlockedSlotsSlowlyAndEndsWithItsContext(t *testing.T) {
	const callCount = 200
	defer LimitBulkWork(cap(slots))
	LimitBulkWork(1)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var canceledCount atomic.Int64
	var calls sync.WaitGroup
	started, release, start := make(chan struct{}, callCount), make(chan struct{}), time.Now()
	for range callCount {
		calls.Go(func() {
			err := RunQueuedBulk(ctx, func() error {
				started <- struct{}{}
				<-release
				return nil
			})
			if errors.Is(err, context.Canceled) {
				canceledCount.Add(1)
			}
		})
	}
	// The first call blocks the only slot, so the next two have bypassed it.
	for range 3 {
		<-started
	}
	cancel()
	for int(canceledCount.Load())+len(started) < callCount-3 {
		time.Sleep(time.Millisecond)
	}
	maxStartedCount := 3 + int((time.Since(start)-slotTimeout)/bypassInterval)
	close(release)
	calls.Wait()
	if startedCount := 3 + len(started); startedCount > maxStartedCount {
		t.Fatalf("%d of %d calls have started, expected at most %d", startedCount, callCount, maxStartedCount)
	}
}
