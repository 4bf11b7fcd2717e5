// Package priority has the settings of a whole process in the Go scheduler and the kernel's. See journal/priority.md.
package priority

import (
	"context"
	"math"
	"os"
	"runtime"
	"runtime/metrics"
	"sync"
	"syscall"
	"time"
)

const (
	adjustInterval = 200 * time.Millisecond
	// GOMAXPROCS rises by growthFactor after an interval above MaxUtilization. It falls only once in
	// shrinkIntervalCount intervals, because each change stops the world for an instant.
	growthFactor        = 1.25
	shrinkIntervalCount = 5
	// It also rises if maxDelayedShare of the goroutines waited longer than maxDelay to run.
	// On a busy machine a process can be short of processors without using them fully.
	maxDelay        = 2 * time.Millisecond
	maxDelayedShare = 0.1
)

// ProcessorOptions configures AdjustProcessors.
type ProcessorOptions struct {
	MinCount int
	// MaxUtilization is the busy share of the processors above which more are added.
	MaxUtilization float64
}

// processorController holds GOMAXPROCS just above what the process uses. The scheduler wakes a thread for each idle
// processor whenever requests arrive, which costs a busy node a third more CPU and slows its neighbors.
type processorController struct {
	mutex sync.Mutex
	// minCount is 0 while GOMAXPROCS is left alone.
	minCount, maxCount int
	maxUtilization     float64
	// count is GOMAXPROCS. usedCoreSum and peakBulkCount cover the intervals since it could last fall.
	count, peakBulkCount int
	usedCoreSum          float64
	// bulkCount is the running background work. Each gets a processor beyond minCount, so that requests wait for none of them.
	bulkCount int
}

var processors processorController

// AdjustProcessors adapts GOMAXPROCS to the load, and restores it when ctx ends.
// It does nothing if the environment sets GOMAXPROCS.
func AdjustProcessors(ctx context.Context, options ProcessorOptions) {
	if os.Getenv("GOMAXPROCS") != "" || !processors.start(options) {
		return
	}
	defer processors.stop()
	ticker := time.NewTicker(adjustInterval)
	defer ticker.Stop()
	previousUsage, previousTime := getCPUTime(), time.Now()
	var delays delayCounter
	for intervalCount := 1; ; intervalCount++ {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		usage, now := getCPUTime(), time.Now()
		usedCores := float64(usage-previousUsage) / float64(max(now.Sub(previousTime), adjustInterval))
		processors.adjust(usedCores, delays.measureDelayedShare(), intervalCount%shrinkIntervalCount == 0)
		previousUsage, previousTime = usage, now
	}
}

// delayCounter has the runtime's counts of scheduled goroutines at the last measurement.
type delayCounter struct {
	samples                  [1]metrics.Sample
	totalCount, delayedCount uint64
}

// measureDelayedShare returns the share of the goroutines since the last call that waited longer than maxDelay to run.
func (c *delayCounter) measureDelayedShare() float64 {
	c.samples[0].Name = "/sched/latencies:seconds"
	metrics.Read(c.samples[:])
	histogram, previousTotal, previousDelayed := c.samples[0].Value.Float64Histogram(), c.totalCount, c.delayedCount
	c.totalCount, c.delayedCount = 0, 0
	for i, count := range histogram.Counts {
		if c.totalCount += count; histogram.Buckets[i] >= maxDelay.Seconds() {
			c.delayedCount += count
		}
	}
	// A few delays in an idle process mean nothing.
	return float64(c.delayedCount-previousDelayed) / float64(max(c.totalCount-previousTotal, 100))
}

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// start reports whether the controller was idle.
func (c *processorController) start(options ProcessorOptions) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.minCount > 0 {
		return false
	}
	c.maxCount = runtime.GOMAXPROCS(0)
	c.minCount, c.maxUtilization, c.usedCoreSum = min(options.MinCount, c.maxCount), options.MaxUtilization, 0
	c.setCount(c.minCount + c.bulkCount)
	return true
}

func (c *processorController) stop() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.minCount = 0
	c.setCount(c.maxCount)
}

// AddBulkWork changes the number of goroutines that keep a processor busy with background work.
func AddBulkWork(delta int) { processors.addBulkWork(delta) }

func (c *processorController) addBulkWork(delta int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.bulkCount += delta
	if c.peakBulkCount = max(c.peakBulkCount, c.bulkCount); c.minCount > 0 && c.minCount+c.bulkCount > c.count {
		c.setCount(c.minCount + c.bulkCount)
	}
}

// adjust takes the cores that the process used in the last interval.
func (c *processorController) adjust(usedCores, delayedShare float64, mayShrink bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.usedCoreSum += usedCores
	if usedCores > c.maxUtilization*float64(c.count) || delayedShare > maxDelayedShare {
		c.setCount(max(c.count, min(int(math.Ceil(growthFactor*float64(c.count))), c.maxCount)))
	} else if mayShrink {
		neededCount := int(math.Ceil(c.usedCoreSum / shrinkIntervalCount / c.maxUtilization))
		c.setCount(min(c.count, max(neededCount, c.minCount+c.peakBulkCount, c.count*3/4)))
	}
	if mayShrink {
		c.usedCoreSum, c.peakBulkCount = 0, c.bulkCount
	}
}

func (c *processorController) setCount(count int) {
	c.count = count
	runtime.GOMAXPROCS(count)
}
