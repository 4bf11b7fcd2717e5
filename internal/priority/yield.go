package priority

import (
	"sync"
	"sync/atomic"
	"time"
)

// yieldInterval is how long yielding outlasts the bulk work, and how long an applied write prevents it.
const yieldInterval = 250 * time.Millisecond

// yieldController confines the process to a part of the cores while it does bulk work and is no write side.
// Nice values alone leave the write side's threads queued behind each other while cores run bulk work. See journal/priority.md.
type yieldController struct {
	// hasWrites is set by RecordWrite, and cleared once per yieldInterval while the controller is active.
	hasWrites atomic.Bool

	mutex sync.Mutex
	// setYielding is nil until the controller is enabled.
	setYielding func(bool)
	bulkCount   int
	// isActive means that a review is scheduled, and hasBulkWork that bulk work has run since the last one.
	isActive, hasBulkWork, isYielding bool
}

var yielding yieldController

func (c *yieldController) enable(setYielding func(bool)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.setYielding = setYielding
}

// RecordWrite notes that the process has applied a write of the application, which waits for it.
func RecordWrite() { yielding.recordWrite() }

func (c *yieldController) recordWrite() {
	if !c.hasWrites.Load() {
		c.hasWrites.Store(true)
	}
}

func (c *yieldController) addBulkWork(delta int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.bulkCount, c.hasBulkWork = c.bulkCount+delta, true; !c.isActive && c.setYielding != nil {
		c.reviewLocked()
	}
}

func (c *yieldController) reviewLocked() {
	c.isActive, c.hasBulkWork = c.hasBulkWork, c.bulkCount > 0
	isYielding := !c.hasWrites.Swap(false) && c.isActive
	if isYielding != c.isYielding {
		c.isYielding = isYielding
		// A thread that starts during the first pass inherits the old setting.
		c.setYielding(isYielding)
		c.setYielding(isYielding)
	}
	if c.isActive {
		time.AfterFunc(yieldInterval, func() {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.reviewLocked()
		})
	}
}
