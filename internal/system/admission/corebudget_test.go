package admission

import (
	"sync"
	"testing"
	"time"
)

// otherProcess holds the first heldCount cores.
type otherProcess struct{ heldCount int }

func (p otherProcess) tryLock(index int) bool { return index >= p.heldCount }

func (otherProcess) unlock(int) {}

func TestBulkWorkWaitsForACoreOfTheBudget(t *testing.T) {
	const workCount, duration = 4, 40 * quantum
	for name, test := range map[string]struct {
		class     Class
		isServing bool
		heldCount int
		expected  time.Duration
	}{
		"beside requests":              {Bulk, true, 0, 2 * duration},
		"beside another node's work":   {Bulk, true, 1, 4 * duration},
		"beside a paused node":         {Bulk, true, 2, maxCoreWait + duration},
		"without requests":             {Bulk, false, 0, duration},
		"urgent, beside a paused node": {Urgent, true, 2, duration},
	} {
		runWithNode(t, func(t *testing.T, node *testNode) {
			budget := newCoreBudget(otherProcess{test.heldCount}, workCount, 2)
			controller := NewController(Options{SlotCount: workCount, CoreBudget: budget})
			Install(controller)
			if test.isServing {
				ObserveRequest(time.Millisecond)
			}
			controller.adjustRates(adjustInterval)
			start := time.Now()
			var works sync.WaitGroup
			for range workCount {
				works.Go(func() {
					err := Run(node.ctx, test.class, func(work *Work) error { return runFor(work, duration) })
					if err != nil {
						t.Error(err)
					}
				})
			}
			works.Wait()
			elapsed := time.Since(start)
			if elapsed < test.expected || elapsed > test.expected+workCount*corePollInterval {
				t.Errorf("%s: the work took %v, expected %v", name, elapsed, test.expected)
			}
		})
	}
}
