package priority

import (
	"runtime"
	"testing"
)

func TestProcessorCountFollowsLoadAndBulkWork(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(16))
	var c processorController
	expectCount := func(cause string, expected int) {
		t.Helper()
		if actual := runtime.GOMAXPROCS(0); actual != expected {
			t.Fatalf("GOMAXPROCS is %d %s, expected %d", actual, cause, expected)
		}
	}
	delayedShare := 0.0
	runIntervals := func(demand float64) {
		for interval := 1; interval <= 8*shrinkIntervalCount; interval++ {
			c.adjust(min(demand, float64(c.count)), delayedShare, interval%shrinkIntervalCount == 0)
		}
	}
	c.start(ProcessorOptions{MinCount: 2, MaxUtilization: 0.88})
	expectCount("at the start", 2)
	runIntervals(100)
	expectCount("under overload", 16)
	runIntervals(5)
	expectCount("with 5 busy cores", 6)
	runIntervals(0.1)
	expectCount("when idle", 2)
	c.addBulkWork(3)
	expectCount("when bulk work starts", 5)
	runIntervals(0.1)
	expectCount("while bulk work is blocked", 5)
	c.addBulkWork(-3)
	runIntervals(0.1)
	expectCount("after bulk work", 2)
	delayedShare = 0.5
	runIntervals(0.1)
	expectCount("while goroutines wait to run", 16)
	c.stop()
	expectCount("after the stop", 16)
}
