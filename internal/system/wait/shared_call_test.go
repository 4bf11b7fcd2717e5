package wait_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tablesplit/tablesplit/internal/system/wait"
)

func TestSharedCallServesOnlyEarlierRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var shared wait.SharedCall[int32]
		var callCount atomic.Int32
		var callers sync.WaitGroup
		for _, expected := range []int32{1, 2, 2, 2} {
			callers.Go(func() {
				actual, err := shared.GetResult(t.Context(), time.Now(), func() (int32, error) {
					time.Sleep(time.Minute)
					return callCount.Add(1), nil
				})
				if actual != expected || err != nil {
					t.Errorf("the result is that of call %d with error %v, expected call %d", actual, err, expected)
				}
			})
			time.Sleep(time.Second)
		}
		callers.Wait()
	})
}
