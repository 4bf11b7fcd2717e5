package meta

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestBulkOperationsTakeTurnsOnlyBesideTheApplication(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := &bulkQueue{permits: make(chan struct{}, 2)}
		var startedCount atomic.Int32
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		startBlockedOperations := func() {
			startedCount.Store(0)
			block := func() error {
				startedCount.Add(1)
				<-ctx.Done()
				return nil
			}
			for range 5 {
				go func() { _ = queue.run(ctx, block) }()
			}
		}
		requireStartedCount := func(situation string, expected int32) {
			t.Helper()
			if synctest.Wait(); startedCount.Load() != expected {
				t.Fatalf("%d operations have started %s, expected %d", startedCount.Load(), situation, expected)
			}
		}
		startBlockedOperations()
		requireStartedCount("without a client", 5)
		queue.clientTime.Store(time.Now().UnixNano())
		startBlockedOperations()
		requireStartedCount("beside a client", 2)
		time.Sleep(bulkPermitLifetime)
		requireStartedCount("after the first permits have expired", 4)
	})
}
