package rowstore

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/system/admission"
	"github.com/tablesplit/tablesplit/internal/system/histogram"
)

const (
	// The recent load is that of the last loadSliceCount slices, of which the newest is incomplete.
	loadSliceDuration = 250 * time.Millisecond
	loadSliceCount    = 5
	// One write in keySampleInterval is sampled for hot shard keys, and the last keySampleCount samples are kept.
	keySampleInterval = 16
	keySampleCount    = 1024
	hotKeyCount       = 5
	// maxKeySampleAge keeps an earlier load out of the shares when writes are too rare to replace its samples.
	maxKeySampleAge = 10 * time.Second
)

var processStart = time.Now()

type loadSlice struct {
	number     int64
	writeCount int64
	latencies  histogram.Histogram
}

type keySample struct {
	key  []byte
	time time.Duration
}

// loadTracker describes the application's recent writes to a leader.
type loadTracker struct {
	mutex      sync.Mutex
	slices     *[loadSliceCount]loadSlice
	writeCount int
	keys       []keySample
}

// addWrite records a request for rowCount rows, of which key is one. start is a time since processStart.
func (l *loadTracker) addWrite(key []byte, rowCount int, start time.Duration) {
	now := time.Since(processStart)
	admission.ObserveRequest(now - start)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.slices == nil {
		l.slices = new([loadSliceCount]loadSlice)
	}
	number := int64(now / loadSliceDuration)
	slice := &l.slices[number%loadSliceCount]
	if slice.number != number {
		slice.number, slice.writeCount = number, 0
		slice.latencies.Reset()
	}
	slice.writeCount += int64(rowCount)
	slice.latencies.Add(now - start)
	if l.writeCount%keySampleInterval == 0 {
		index := l.writeCount / keySampleInterval % keySampleCount
		if index == len(l.keys) {
			l.keys = append(l.keys, keySample{})
		}
		l.keys[index] = keySample{key: append(l.keys[index].key[:0], key...), time: now}
	}
	l.writeCount++
}

// fillLatency sets the write rate and latencies of statistics, as of now, a time since processStart. The caller holds the mutex.
func (l *loadTracker) fillLatency(statistics *change.Statistics, now time.Duration) {
	var window loadSlice
	for i := range l.slices {
		if slice := &l.slices[i]; int64(now/loadSliceDuration)-slice.number < loadSliceCount {
			window.writeCount += slice.writeCount
			window.latencies.Merge(&slice.latencies)
		}
	}
	duration := (loadSliceCount-1)*loadSliceDuration + now%loadSliceDuration
	statistics.WritesPerSecond = float64(window.writeCount) / duration.Seconds()
	statistics.WriteLatencyP99 = window.latencies.GetQuantile(0.99)
}

// fillLoad sets the fields of statistics that describe the recent writes.
func (t *table) fillLoad(statistics *change.Statistics) {
	l := &t.load
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.slices == nil {
		return
	}
	now := time.Since(processStart)
	if l.fillLatency(statistics, now); statistics.WritesPerSecond > 0 {
		statistics.HotShardKeys = t.listHotShardKeys(l.listRecentKeys(now))
	}
}

// listRecentKeys returns the samples of at most maxKeySampleAge before now. The caller holds the mutex.
func (l *loadTracker) listRecentKeys(now time.Duration) (keys [][]byte) {
	for _, sample := range l.keys {
		if now-sample.time <= maxKeySampleAge {
			keys = append(keys, sample.key)
		}
	}
	return keys
}

func (t *table) listHotShardKeys(keys [][]byte) []change.HotShardKey {
	schema := t.engine.options.Schema
	counts := map[string]int{}
	for _, key := range keys {
		counts[string(schema.ExtractShardKey(key))]++
	}
	var hot []change.HotShardKey
	for cell, count := range counts {
		if count > 1 {
			text := schema.Columns()[schema.ShardKeyColumn()].Type.AppendText(nil, []byte(cell))
			hot = append(hot, change.HotShardKey{Value: string(text), Share: float64(count) / float64(len(keys))})
		}
	}
	slices.SortFunc(hot, func(a, b change.HotShardKey) int {
		return cmp.Or(cmp.Compare(b.Share, a.Share), cmp.Compare(a.Value, b.Value))
	})
	return hot[:min(len(hot), hotKeyCount)]
}
