package routing

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tablesplit/tablesplit/internal/harness/bubble"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

// simulatedReplicas answer with their address, in virtual time.
type simulatedReplicas struct {
	router *Router
	// requestCount and busyTime are sums over all replicas.
	requestCount, busyTime atomic.Int64
}

func (s *simulatedReplicas) call(
	ctx context.Context, respond func(address string) (time.Duration, error),
) (address string, duration time.Duration, err error) {
	start := time.Now()
	result, err := s.router.retryHedged(ctx, TotalGroup, func(ctx context.Context, address string) ([]byte, error) {
		s.requestCount.Add(1)
		defer func(start time.Time) { s.busyTime.Add(int64(time.Since(start))) }(time.Now())
		latency, err := respond(address)
		if !wait.Sleep(ctx, latency) {
			return nil, failure.New(failure.OutcomeUnknown, "canceled")
		}
		return []byte(address), err
	})
	return string(result), time.Since(start), err
}

func TestHedgedCallLeavesASlowReplicaAndCancelsItsRequest(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const latency = 5 * time.Millisecond
		replicas := &simulatedReplicas{router: newTestRouter(t)}
		for i, expected := range []time.Duration{minHedgeDelay + latency, latency, latency} {
			address, duration, err := replicas.call(t.Context(), func(address string) (time.Duration, error) {
				if address == "a" {
					return time.Second, nil
				}
				return latency, nil
			})
			if err != nil || address == "a" || duration != expected {
				t.Fatalf("call %d: %q answered after %v with error %v, expected another replica after %v", i, address, duration, err, expected)
			}
		}
		if count, busyTime := replicas.requestCount.Load(), time.Duration(replicas.busyTime.Load()); count != 4 || busyTime != minHedgeDelay+4*latency {
			t.Errorf("%d requests ran for %v, expected 4 for %v", count, busyTime, minHedgeDelay+4*latency)
		}
	})
}

func TestHedgedCallReturnsTheFirstReplicasAnswerIfTheSecondFails(t *testing.T) {
	for _, expectedErr := range []error{nil, failure.New(failure.Invalid, "no such column")} {
		bubble.Test(t, func(t *testing.T) {
			replicas := &simulatedReplicas{router: newTestRouter(t)}
			address, _, err := replicas.call(t.Context(), func(address string) (time.Duration, error) {
				if address == "a" {
					return time.Second, expectedErr
				}
				return time.Millisecond, failure.New(failure.NotReady, "the replica is being restored")
			})
			if failure.Is(err, failure.Invalid) != (expectedErr != nil) || expectedErr == nil && address != "a" {
				t.Errorf("%q answered with error %v, expected \"a\" and %v", address, err, expectedErr)
			}
			if count, next := replicas.requestCount.Load(), replicas.router.GetLeader(TotalGroup); count != 2 || next != "a" {
				t.Errorf("after %d requests the next goes to %q, expected 2 and \"a\"", count, next)
			}
		})
	}
}

func TestHedgedRequestsAreBoundedWhenAllReplicasAreEquallySlow(t *testing.T) {
	const callerCount, callCount = 8, 1000
	for name, test := range map[string]struct {
		getLatency func(callIndex int) time.Duration
		// maxExtraShare is of the calls' own requests and time.
		maxExtraShare float64
	}{
		"light load":     {func(int) time.Duration { return minHedgeDelay / 2 }, 0},
		"uniformly slow": {func(i int) time.Duration { return time.Duration(50+i*37%100) * time.Millisecond }, 0.1},
		// The calls take 168 s. The budget is a tenth of that, hedgeBurst, and each caller's last request of 1 s.
		"rarely expensive": {func(i int) time.Duration { return time.Millisecond + time.Duration(i%50/49)*time.Second }, 0.16},
	} {
		bubble.Test(t, func(t *testing.T) {
			replicas := &simulatedReplicas{router: newTestRouter(t)}
			var callers sync.WaitGroup
			var callTime atomic.Int64
			for caller := range callerCount {
				callers.Go(func() {
					for i := range callCount {
						_, duration, _ := replicas.call(t.Context(), func(string) (time.Duration, error) { return test.getLatency(13*caller + i), nil })
						callTime.Add(int64(duration))
					}
				})
			}
			callers.Wait()
			synctest.Wait()
			requestShare := float64(replicas.requestCount.Load())/(callerCount*callCount) - 1
			timeShare := float64(replicas.busyTime.Load())/float64(callTime.Load()) - 1
			if max(requestShare, timeShare) > test.maxExtraShare {
				t.Errorf("%s: hedging added %.3f to the requests and %.3f to their time, expected at most %v", name, requestShare, timeShare, test.maxExtraShare)
			}
		})
	}
}
