// Package priority keeps bulk work from delaying the application's requests: in the Go scheduler, in the kernel's
// scheduler and in the disk's queue. See journal/priority.md.
package priority

import (
	"runtime"
	"time"
)

// slotTimeout is how long bulk work waits for a slot. It then runs without one, since the holders may be blocked on a dead peer.
const slotTimeout = 2 * time.Second

var slots = make(chan struct{}, runtime.GOMAXPROCS(0))

// LimitBulkWork lets slotCount calls of RunBulk execute at a time. Call it before any of them.
func LimitBulkWork(slotCount int) { slots = make(chan struct{}, slotCount) }

// RunBulk calls work, which may keep a core busy for long, once it has a slot, and returns its result.
func RunBulk(work func() error) error {
	select {
	case slots <- struct{}{}:
		defer func() { <-slots }()
	case <-time.After(slotTimeout):
	}
	processors.addBulkWork(1)
	defer processors.addBulkWork(-1)
	return work()
}
