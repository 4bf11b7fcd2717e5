package priority

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestProcessYieldsOnlyDuringBulkWorkWithoutWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var c yieldController
		var isYielding atomic.Bool
		c.enable(isYielding.Store)
		expectAfter := func(cause string, intervalCount int, hasWrites, expected bool) {
			t.Helper()
			for range 2 * intervalCount {
				if hasWrites {
					c.recordWrite()
				}
				time.Sleep(yieldInterval / 2)
				synctest.Wait()
			}
			if isYielding.Load() != expected {
				t.Fatalf("isYielding is %t %s", !expected, cause)
			}
		}
		c.addBulkWork(1)
		expectAfter("when bulk work starts", 0, false, true)
		expectAfter("during long bulk work", 8, false, true)
		expectAfter("while the process is a write side", 8, true, false)
		expectAfter("after the writes have moved", 2, false, true)
		c.addBulkWork(-1)
		expectAfter("after the bulk work", 3, false, false)
	})
}
