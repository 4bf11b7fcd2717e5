package client

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/tablesplit/tablesplit/internal/harness/bubble"
)

func TestWindowQueuesWritesAfterAFailureAndOpensAgain(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var window sendWindow
		started := make(chan int, 16)
		startWrite := func(ctx context.Context, number int) {
			go func() {
				if window.acquire(ctx) == nil {
					started <- number
				}
			}()
			synctest.Wait()
		}
		expectStarted := func(expected ...int) {
			t.Helper()
			synctest.Wait()
			var actual []int
			for len(started) > 0 {
				actual = append(actual, <-started)
			}
			if slices.Sort(actual); !slices.Equal(actual, expected) {
				t.Fatalf("writes %v started, expected %v", actual, expected)
			}
		}
		startWrite(t.Context(), 0)
		expectStarted(0)
		window.narrow()
		canceled, cancel := context.WithCancel(t.Context())
		startWrite(canceled, 1)
		for number := 2; number <= 5; number++ {
			startWrite(t.Context(), number)
		}
		cancel()
		expectStarted()
		window.release(false)
		expectStarted(2)
		window.release(true)
		expectStarted(3, 4)
		window.release(true)
		expectStarted(5)
		window.release(true)
		for number := 6; number <= 10; number++ {
			startWrite(t.Context(), number)
		}
		expectStarted(6, 7, 8, 9, 10)
	})
}
