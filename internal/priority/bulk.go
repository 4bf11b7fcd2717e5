// Package priority keeps bulk work from delaying the application's requests: in the Go scheduler, in the kernel's
// scheduler and in the disk's queue. See journal/priority.md.
package priority

import (
	"context"
	"math"
	"sync"
	"time"
)

// slotTimeout is how long bulk work waits for a slot. It then runs without one, since the holders may be blocked on a dead peer.
const slotTimeout = 2 * time.Second

const bypassInterval = 200 * time.Millisecond

var getBypassTicks = sync.OnceValue(func() <-chan time.Time { return time.Tick(bypassInterval) })

// slots is practically unlimited until a node calls LimitBulkWork. A test in virtual time would wait for a slot for ever.
var slots = make(chan struct{}, math.MaxInt32)

// LimitBulkWork lets slotCount calls of RunBulk execute at a time. Call it before any of them.
func LimitBulkWork(slotCount int) { slots = make(chan struct{}, slotCount) }

// RunBulk calls work, which may keep a core busy for long, once it has a slot, and returns its result.
func RunBulk(work func() error) error {
	select {
	case slots <- struct{}{}:
		defer func() { <-slots }()
	case <-time.After(slotTimeout):
	}
	return runCounted(work)
}

// RunQueuedBulk is RunBulk for work that arrives in hundreds of calls, which must not all start after slotTimeout.
// One waiting call then starts per bypassInterval. It returns ctx's error if that ends first.
func RunQueuedBulk(ctx context.Context, work func() error) error {
	var bypass <-chan time.Time
	for timeout := time.After(slotTimeout); ; {
		select {
		case slots <- struct{}{}:
			defer func() { <-slots }()
		case <-bypass:
		case <-timeout:
			bypass = getBypassTicks()
			continue
		case <-ctx.Done():
			return ctx.Err()
		}
		return runCounted(work)
	}
}

func runCounted(work func() error) error {
	processors.addBulkWork(1)
	defer processors.addBulkWork(-1)
	yieldToMachine()
	return work()
}
