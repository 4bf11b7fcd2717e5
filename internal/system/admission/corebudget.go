package admission

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const (
	corePollInterval = time.Millisecond
	// maxCoreWait bounds the wait for a core, whose holders may be paused. The work then runs outside the budget.
	maxCoreWait = 250 * time.Millisecond
	noCore      = -1
)

// CoreBudget bounds the background work that the nodes of one machine run at a time. Once most cores are busy, the
// kernel queues the threads that serve requests behind each other, whatever their priority. Rates cannot prevent that,
// because a verify task starts its reads on all nodes at the same instant. A nil CoreBudget has no bound.
type CoreBudget struct {
	locks machineLocks
	// Only the first servingCount cores are used while isServing.
	servingCount int
	isServing    atomic.Bool
	// turn is held by the one waiter of this process that polls.
	turn chan struct{}

	mutex sync.Mutex
	// isHeld marks this process's cores, for which tryLock would succeed again.
	isHeld []bool
}

// machineLocks are numbered locks that the processes of a machine share, and that end with their holder.
type machineLocks interface {
	tryLock(index int) bool
	unlock(index int)
}

func newCoreBudget(locks machineLocks, coreCount, servingCount int) *CoreBudget {
	return &CoreBudget{
		locks: locks, servingCount: min(servingCount, coreCount),
		turn: make(chan struct{}, 1), isHeld: make([]bool, coreCount),
	}
}

// setServing says whether a node of this machine serves the application's requests.
func (b *CoreBudget) setServing(isServing bool) {
	if b != nil {
		b.isServing.Store(isServing)
	}
}

// acquire returns the index of a core, or noCore after maxCoreWait and once ctx has ended.
func (b *CoreBudget) acquire(ctx context.Context) int {
	if b == nil {
		return noCore
	}
	deadline := time.Now().Add(maxCoreWait)
	b.turn <- struct{}{}
	defer func() { <-b.turn }()
	for {
		index := b.tryAcquire()
		if index != noCore || time.Now().After(deadline) || !wait.Sleep(ctx, corePollInterval) {
			return index
		}
	}
}

func (b *CoreBudget) tryAcquire() int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	cores := b.isHeld
	if b.isServing.Load() {
		cores = cores[:b.servingCount]
	}
	for index, isHeld := range cores {
		if !isHeld && b.locks.tryLock(index) {
			b.isHeld[index] = true
			return index
		}
	}
	return noCore
}

func (b *CoreBudget) release(index int) {
	if index == noCore {
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.locks.unlock(index)
	b.isHeld[index] = false
}
