package rowstore

import (
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/change"
)

func TestMedianLatencyIgnoresOneSlowWindowAndOldSlices(t *testing.T) {
	const newest = 1000
	tracker := loadTracker{slices: new([keptSliceCount]loadSlice)}
	setSlice := func(number int64, latency time.Duration) {
		slice := &tracker.slices[number%keptSliceCount]
		*slice = loadSlice{number: number, writeCount: 100}
		slice.latencies[getLatencyBucket(latency)] = 100
	}
	assertLatencies := func(now time.Duration, current, median time.Duration) {
		t.Helper()
		var statistics change.Statistics
		tracker.fillLatency(&statistics, now)
		isNear := func(actual, expected time.Duration) bool { return expected <= actual && actual <= expected*9/8 }
		if !isNear(statistics.WriteLatencyP99, current) || !isNear(statistics.MedianWriteLatencyP99, median) {
			t.Fatalf("at %s the statistics are %+v, expected a p99 of %s and a median of %s", now, statistics, current, median)
		}
	}
	for age := range int64(keptSliceCount) {
		setSlice(newest-age, 5*time.Millisecond)
	}
	setSlice(newest-1, 200*time.Millisecond)
	assertLatencies(newest*loadSliceDuration, 200*time.Millisecond, 5*time.Millisecond)
	assertLatencies((newest+loadSliceCount)*loadSliceDuration, 0, 0)
	setSlice(2*newest, time.Millisecond)
	assertLatencies(2*newest*loadSliceDuration, time.Millisecond, time.Millisecond)
}
