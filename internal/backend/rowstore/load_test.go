package rowstore

import (
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

func TestWriteLatencyIgnoresOldSlices(t *testing.T) {
	const newest = 1000
	tracker := loadTracker{slices: new([loadSliceCount]loadSlice)}
	for number, latency := range map[int64]time.Duration{newest - 1: time.Second, newest: time.Millisecond} {
		slice := &tracker.slices[number%loadSliceCount]
		*slice = loadSlice{number: number, writeCount: 100}
		slice.latencies.Add(latency)
	}
	for age, expected := range map[int]time.Duration{0: time.Second, loadSliceCount - 1: time.Millisecond, loadSliceCount: 0} {
		var statistics change.Statistics
		tracker.fillLatency(&statistics, time.Duration(newest+age)*loadSliceDuration)
		if actual := statistics.WriteLatencyP99; actual < expected || actual > expected*9/8 {
			t.Errorf("after %d slices the p99 is %s, expected %s", age, actual, expected)
		}
	}
}

func TestHotKeysIgnoreOldSamples(t *testing.T) {
	var tracker loadTracker
	tracker.addWrite([]byte("key"), 1, 0)
	now := time.Since(processStart)
	for age, expectedCount := range map[time.Duration]int{0: 1, 30 * time.Second: 0} {
		if keys := tracker.listRecentKeys(tracker.keys[0].time + age); len(keys) != expectedCount {
			t.Errorf("%s after a write at %s the samples are %q, expected %d", age, now, keys, expectedCount)
		}
	}
}
