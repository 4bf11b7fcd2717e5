package priority

import (
	"context"
	"math"
	"os"
	"runtime"
	"sync"
	"syscall"
	"time"
)

const (
	adjustInterval = 200 * time.Millisecond
	// GOMAXPROCS rises by growthFactor after an interval above maxUtilization. It falls only once in
	// shrinkIntervalCount intervals, because each change stops the world for an instant.
	maxUtilization      = 0.88
	growthFactor        = 1.25
	shrinkIntervalCount = 5
)

// processorController holds GOMAXPROCS just above what the process uses. The scheduler wakes a thread for each idle
// processor whenever requests arrive, which costs a busy node a third more CPU and slows its neighbors.
type processorController struct {
	mutex sync.Mutex
	// minCount is 0 while GOMAXPROCS is left alone.
	minCount, maxCount int
	// count is GOMAXPROCS. usedCoreSum and peakBulkCount cover the intervals since it could last fall.
	count, peakBulkCount int
	usedCoreSum          float64
	// bulkCount is the running calls of RunBulk. Each gets a processor beyond minCount, so that requests wait for none of them.
	bulkCount int
}

var processors processorController

// AdjustProcessors adapts GOMAXPROCS to the load, from minCount up, and restores it when ctx ends.
// It does nothing if the environment sets GOMAXPROCS.
func AdjustProcessors(ctx context.Context, minCount int) {
	if os.Getenv("GOMAXPROCS") != "" || !processors.start(minCount) {
		return
	}
	defer processors.stop()
	ticker := time.NewTicker(adjustInterval)
	defer ticker.Stop()
	previousUsage, previousTime := getCPUTime(), time.Now()
	for intervalCount := 1; ; intervalCount++ {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		usage, now := getCPUTime(), time.Now()
		processors.adjust(float64(usage-previousUsage)/float64(max(now.Sub(previousTime), adjustInterval)), intervalCount%shrinkIntervalCount == 0)
		previousUsage, previousTime = usage, now
	}
}

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// start reports whether the controller was idle.
func (c *processorController) start(minCount int) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.minCount > 0 {
		return false
	}
	c.maxCount = runtime.GOMAXPROCS(0)
	c.minCount, c.usedCoreSum = min(minCount, c.maxCount), 0
	c.setCount(c.minCount + c.bulkCount)
	return true
}

func (c *processorController) stop() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.minCount = 0
	c.setCount(c.maxCount)
}

func (c *processorController) addBulkWork(delta int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.bulkCount += delta
	if c.peakBulkCount = max(c.peakBulkCount, c.bulkCount); c.minCount > 0 && c.minCount+c.bulkCount > c.count {
		c.setCount(c.minCount + c.bulkCount)
	}
}

// adjust takes the cores that the process used in the last interval.
func (c *processorController) adjust(usedCores float64, mayShrink bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.usedCoreSum += usedCores
	if usedCores > maxUtilization*float64(c.count) {
		c.setCount(max(c.count, min(int(math.Ceil(growthFactor*float64(c.count))), c.maxCount)))
	} else if mayShrink {
		neededCount := int(math.Ceil(c.usedCoreSum / shrinkIntervalCount / maxUtilization))
		c.setCount(min(c.count, max(neededCount, c.minCount+c.peakBulkCount)))
	}
	if mayShrink {
		c.usedCoreSum, c.peakBulkCount = 0, c.bulkCount
	}
}

func (c *processorController) setCount(count int) {
	c.count = count
	runtime.GOMAXPROCS(count)
}
