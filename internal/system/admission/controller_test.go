package admission

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/harness/bubble"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const (
	slotCount    = 4
	rowDuration  = 250 * time.Microsecond
	idleLatency  = 4 * time.Millisecond
	stepDuration = 10 * time.Millisecond
)

// testNode runs endless tasks beside requests, in virtual time.
type testNode struct {
	ctx        context.Context
	goroutines sync.WaitGroup
	rowCount   atomic.Int64
	stealMeter *StealMeter
	// latencyModel returns the request latency at the number of busy slots.
	latencyModel atomic.Pointer[func(busySlots float64) time.Duration]
}

func runWithNode(t *testing.T, test func(*testing.T, *testNode)) {
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		node := &testNode{ctx: ctx}
		defer Install(nil)
		defer node.goroutines.Wait()
		defer cancel()
		node.setLatency(idleLatency)
		test(t, node)
	})
}

func (n *testNode) setLatency(latency time.Duration) {
	n.latencyModel.Store(new(func(float64) time.Duration { return latency }))
}

func (n *testNode) startController(peers ...Peer) *Controller {
	controller := NewController(Options{SlotCount: slotCount, Peers: peers, StealMeter: n.stealMeter})
	n.goroutines.Go(func() { controller.Run(n.ctx) })
	Install(controller)
	return controller
}

// startRequests returns once controller has a baseline.
func (n *testNode) startRequests(controller *Controller) {
	n.goroutines.Go(func() {
		for n.ctx.Err() == nil {
			busySlots := n.measureBusySlots(stepDuration)
			controller.signals[signalRequest].histogram.add((*n.latencyModel.Load())(busySlots))
		}
	})
	time.Sleep(10 * time.Second)
}

func (n *testNode) startTasks(class Class) {
	for range 2 * slotCount {
		work := NewWork(n.ctx, class)
		n.goroutines.Go(func() {
			_ = work.Run(func() error {
				for work.Yield() == nil {
					time.Sleep(rowDuration)
					n.rowCount.Add(1)
				}
				return nil
			})
		})
	}
}

func (n *testNode) measureBusySlots(duration time.Duration) float64 {
	startCount := n.rowCount.Load()
	wait.Sleep(n.ctx, duration)
	return float64(n.rowCount.Load()-startCount) * float64(rowDuration) / float64(duration)
}

// expectBusySlots checks the mean number of busy slots in the given duration, which starts after delay.
func (n *testNode) expectBusySlots(t *testing.T, delay, duration time.Duration, low, high float64) {
	t.Helper()
	time.Sleep(delay)
	if actual := n.measureBusySlots(duration); actual < low || actual > high {
		t.Fatalf("%.3f slots were busy, expected %v to %v", actual, low, high)
	}
}

func TestRunningTasksYieldToABacklogAndResume(t *testing.T) {
	for class, minRate := range map[Class]float64{Bulk: 0.02, Urgent: 0.5} {
		runWithNode(t, func(t *testing.T, node *testNode) {
			node.startRequests(node.startController())
			node.startTasks(class)
			node.expectBusySlots(t, 0, time.Second, 0.99*slotCount, 1.01*slotCount)
			node.setLatency(time.Second)
			node.expectBusySlots(t, 100*time.Millisecond, 100*time.Millisecond, 0, minRate+0.05)
			node.expectBusySlots(t, 0, 1500*time.Millisecond, 0.9*minRate, 1.1*minRate)
			lastingRate := max(minRate, 0.06*slotCount) // docs/admission.md promises 6% of a core for each slot.
			node.expectBusySlots(t, 0, time.Second, 0.9*minRate, 1.1*lastingRate)
			node.expectBusySlots(t, 0, time.Minute, 0.9*lastingRate, 1.1*lastingRate)
			node.setLatency(idleLatency)
			node.expectBusySlots(t, time.Second, time.Second, 0.9*slotCount, 1.01*slotCount)
		})
	}
}

func TestRateSettlesWithinTheLatencyGuard(t *testing.T) {
	for _, capacity := range []float64{0.3, 1, 3} {
		runWithNode(t, func(t *testing.T, node *testNode) {
			var stepCount, slowCount atomic.Int64
			var meanSlots float64
			// At capacity, the latency has risen by the guard's 10 ms.
			node.latencyModel.Store(new(func(busySlots float64) time.Duration {
				meanSlots += (busySlots - meanSlots) / 3
				if stepCount.Add(1); meanSlots > capacity {
					slowCount.Add(1)
				}
				return idleLatency + time.Duration(float64(10*time.Millisecond)*meanSlots*meanSlots/capacity/capacity)
			}))
			node.startRequests(node.startController())
			node.startTasks(Bulk)
			// The baseline must not drift up to the latency that the tasks cause.
			node.expectBusySlots(t, time.Minute, 10*time.Second, 0.5*capacity, capacity)
			if slowCount.Load()*100 > stepCount.Load() {
				t.Fatalf("%d of %d steps were above the guard at capacity %v",
					slowCount.Load(), stepCount.Load(), capacity)
			}
		})
	}
}

func TestSlowRequestsJustBeforeAJobAreNotItsBaseline(t *testing.T) {
	runWithNode(t, func(t *testing.T, node *testNode) {
		node.setLatency(60 * time.Millisecond)
		node.startRequests(node.startController())
		node.latencyModel.Store(new(func(busySlots float64) time.Duration {
			return idleLatency + time.Duration(busySlots*float64(5*time.Millisecond))
		}))
		time.Sleep(6 * time.Second)
		node.startTasks(Bulk)
		node.expectBusySlots(t, time.Second, 10*time.Second, 0.5, 2)
	})
}

func TestLatencyWithAnotherCauseDoesNotStopTasks(t *testing.T) {
	runWithNode(t, func(t *testing.T, node *testNode) {
		node.startRequests(node.startController())
		node.startTasks(Bulk)
		node.setLatency(60 * time.Millisecond)
		node.expectBusySlots(t, 0, time.Minute, 0.85*slotCount, slotCount)
	})
}

// stolenMachine is /proc/stat of a machine that loses a fifth of its time from start on.
type stolenMachine struct{ start time.Time }

func (m stolenMachine) ReadAt(data []byte, _ int64) (int, error) {
	stealTicks := max(time.Since(m.start).Milliseconds(), 0) / 5
	return copy(data, fmt.Sprintf("cpu  %d 0 0 0 0 0 0 %d 0 0\n", time.Now().UnixMilli()-stealTicks, stealTicks)), nil
}

// Stalls of 100 ms begin with the steal time, and end too often for a throttled baseline.
func TestStealTimeDoesNotStarveTasks(t *testing.T) {
	runWithNode(t, func(t *testing.T, node *testNode) {
		node.stealMeter = &StealMeter{file: stolenMachine{time.Now().Add(10 * time.Second)}}
		node.startRequests(node.startController())
		node.latencyModel.Store(new(func(float64) time.Duration {
			return []time.Duration{60 * time.Millisecond, idleLatency, idleLatency}[time.Now().UnixMilli()/100%3]
		}))
		node.startTasks(Bulk)
		node.expectBusySlots(t, 0, 10*time.Second, 0.85*slotCount, 1.01*slotCount)
	})
}

func TestOverloadBeforeAJobDoesNotStarveIt(t *testing.T) {
	runWithNode(t, func(t *testing.T, node *testNode) {
		node.setLatency(time.Second)
		node.startRequests(node.startController())
		node.startTasks(Bulk)
		node.expectBusySlots(t, 0, 5*time.Second, 0.9*slotCount, 1.01*slotCount)
	})
}

// The latency varies fourfold, with a stall of 300 ms every few seconds, whatever the tasks do.
func TestNoisyLatencyDoesNotStopTasks(t *testing.T) {
	runWithNode(t, func(t *testing.T, node *testNode) {
		node.latencyModel.Store(new(func(float64) time.Duration {
			random := rand.New(rand.NewPCG(uint64(time.Now().UnixMilli()/100), 0))
			if random.IntN(40) == 0 {
				return 300 * time.Millisecond
			}
			return time.Duration(10+random.IntN(30)) * time.Millisecond
		}))
		node.startRequests(node.startController())
		node.startTasks(Bulk)
		node.expectBusySlots(t, 0, time.Minute, 0.7*slotCount, slotCount)
	})
}

func TestTasksYieldOnlyToAnAffectedPeerThatAnswers(t *testing.T) {
	for isAffected, expected := range map[bool]float64{true: 0.02, false: slotCount} {
		runWithNode(t, func(t *testing.T, node *testNode) {
			var isDown atomic.Bool
			leader := node.startController()
			node.startRequests(leader)
			callLeader := func(ctx context.Context, request []byte) ([]byte, error) {
				if isDown.Load() {
					<-ctx.Done()
					return nil, errors.New("injected")
				}
				return leader.ServePoll(request), nil
			}
			node.startController(Peer{IsAffected: isAffected, IsRemote: true, Call: callLeader})
			node.startTasks(Bulk)
			time.Sleep(time.Second)
			node.setLatency(time.Second)
			node.expectBusySlots(t, 250*time.Millisecond, time.Second, 0.8*expected, 1.2*expected)
			isDown.Store(true)
			node.expectBusySlots(t, 3*time.Second, time.Second, 0.9*slotCount, 1.01*slotCount)
		})
	}
}

// The link has an unbounded queue, so only the round trip shows that it is saturated.
func TestTransfersKeepTheNetworkQueueShort(t *testing.T) {
	const linkRate, messageBytes = 50 << 20, 128 << 10
	runWithNode(t, func(t *testing.T, node *testNode) {
		var queueEnd, sentBytes atomic.Int64
		getQueueDelay := func() time.Duration { return time.Duration(max(queueEnd.Load()-time.Now().UnixNano(), 0)) }
		remote := node.startController()
		node.startController(Peer{IsRemote: true, Call: func(_ context.Context, request []byte) ([]byte, error) {
			time.Sleep(time.Millisecond + getQueueDelay())
			return remote.ServePoll(request), nil
		}})
		var maxDelay time.Duration
		for start := time.Now(); time.Since(start) < time.Minute; time.Sleep(time.Millisecond) {
			if err := AdmitTransfer(node.ctx, Bulk, messageBytes); err != nil {
				t.Fatal(err)
			}
			queueEnd.Store(time.Now().Add(getQueueDelay() + messageBytes*time.Second/linkRate).UnixNano())
			if sentBytes.Add(messageBytes); time.Since(start) > 5*time.Second {
				maxDelay = max(maxDelay, getQueueDelay())
			}
		}
		if rate := sentBytes.Load() / 60; rate < 0.6*linkRate || maxDelay > 200*time.Millisecond {
			t.Fatalf("the link carried %d of %d bytes/s, with a queue of up to %s", rate, linkRate, maxDelay)
		}
	})
}
