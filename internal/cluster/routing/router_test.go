package routing

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/cluster/rpc"
	"github.com/tablesplit/tablesplit/internal/harness/bubble"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

func newTestRouter(t *testing.T) *Router {
	pool := rpc.NewPool(rpc.PoolOptions{})
	t.Cleanup(pool.Close)
	return NewRouter(pool, Routes{Groups: map[uint32][]Replica{TotalGroup: {{Address: "a"}, {Address: "b"}, {Address: "c"}}}})
}

func TestRetryFollowsTheLeaderAndRemembersIt(t *testing.T) {
	router := newTestRouter(t)
	answers := map[string]error{"a": failure.New(failure.Unavailable, "down"), "b": &failure.Error{Code: failure.NotLeader, Leader: "d"}}
	var attempts []string
	for range 2 {
		isUnknown, err := router.Retry(t.Context(), TotalGroup, func(address string) error {
			attempts = append(attempts, address)
			return answers[address]
		})
		if isUnknown || err != nil {
			t.Fatalf("isUnknown is %t and the error is %v", isUnknown, err)
		}
	}
	if expected := []string{"a", "b", "d", "d"}; !slices.Equal(attempts, expected) {
		t.Fatalf("the attempts went to %v, expected %v", attempts, expected)
	}
}

func TestRetryNeverForgetsAnUnknownOutcome(t *testing.T) {
	for _, test := range []struct {
		codes           []failure.Code
		expected        failure.Code
		expectedUnknown bool
	}{
		{[]failure.Code{failure.NotLeader, failure.Unavailable}, failure.Unavailable, false},
		{[]failure.Code{failure.Overloaded}, failure.Overloaded, false},
		{[]failure.Code{failure.OutcomeUnknown, failure.NotLeader}, failure.OutcomeUnknown, true},
		{[]failure.Code{failure.OutcomeUnknown, failure.WrongOwner}, failure.WrongOwner, true},
	} {
		ctx, cancel := context.WithCancel(t.Context())
		remaining := test.codes
		isUnknown, err := newTestRouter(t).Retry(ctx, TotalGroup, func(string) error {
			code := remaining[0]
			if remaining = remaining[1:]; len(remaining) == 0 {
				cancel()
			}
			return failure.New(code, "attempt")
		})
		cancel()
		if isUnknown != test.expectedUnknown || !failure.Is(err, test.expected) {
			t.Errorf("after %v, isUnknown is %t and the code is %d", test.codes, isUnknown, failure.CodeOf(err))
		}
	}
}

func TestRetrySlowsDownOnlyAfterTheDurationOfAFailover(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const outageDuration = time.Minute
		start, previous, lateCount := time.Now(), time.Now(), 0
		_, err := newTestRouter(t).Retry(t.Context(), TotalGroup, func(string) error {
			maxDelay := maxRetryDelay
			if time.Since(start) > failoverDuration {
				maxDelay, lateCount = maxRetryDelay+maxOutageJitter, lateCount+1
			}
			if delay := time.Since(previous); delay > maxDelay {
				t.Errorf("the attempt at %v follows a delay of %v, expected at most %v", time.Since(start), delay, maxDelay)
			}
			if previous = time.Now(); time.Since(start) < outageDuration {
				return failure.New(failure.Unavailable, "down")
			}
			return nil
		})
		// The mean delay is six times maxRetryDelay.
		if maxCount := int(outageDuration / maxRetryDelay / 3); err != nil || lateCount > maxCount {
			t.Errorf("the error is %v after %d late attempts, expected nil after at most %d", err, lateCount, maxCount)
		}
	})
}

func TestWaitingCallsGoToTheNewLeaderOnceOneHasFoundIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const electionDuration, callCount = 300 * time.Millisecond, 20
		router, start, endTimes := newTestRouter(t), time.Now(), make(chan time.Duration)
		for i := range callCount {
			go func() {
				time.Sleep(time.Duration(i) * 7 * time.Millisecond)
				_, _ = router.Retry(t.Context(), TotalGroup, func(address string) error {
					if address != "c" || time.Since(start) < electionDuration {
						return failure.New(failure.Unavailable, "no leader")
					}
					return nil
				})
				endTimes <- time.Since(start)
			}()
		}
		first := <-endTimes
		for range callCount - 1 {
			if next := <-endTimes; next != first {
				t.Errorf("a call ended after %v, expected %v like the first", next, first)
			}
		}
	})
}
