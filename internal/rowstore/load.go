package rowstore

import (
	"cmp"
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/tablesplit/tablesplit/internal/admission"
	"github.com/tablesplit/tablesplit/internal/change"
)

const (
	// The recent load is that of the last loadSliceCount slices, of which the newest is incomplete.
	loadSliceDuration = 250 * time.Millisecond
	loadSliceCount    = 5
	// The latency histogram has 8 buckets per power of two of microseconds, up to about a minute.
	latencyBucketCount = 8 * 24
	// One write in keySampleInterval is sampled for hot shard keys, and the last keySampleCount samples are kept.
	keySampleInterval = 16
	keySampleCount    = 1024
	hotKeyCount       = 5
)

var processStart = time.Now()

type loadSlice struct {
	number     int64
	writeCount int64
	latencies  [latencyBucketCount]uint32
}

// loadTracker describes the application's recent writes to a leader.
type loadTracker struct {
	mutex      sync.Mutex
	slices     *[loadSliceCount]loadSlice
	writeCount int
	keys       [][]byte
}

func getLatencyBucket(latency time.Duration) int {
	microseconds := uint64(latency.Microseconds())
	shift := max(bits.Len64(microseconds)-4, 0)
	return min(8*shift+int(microseconds>>shift), latencyBucketCount-1)
}

// getBucketLimit returns the latency above those in a bucket.
func getBucketLimit(bucket int) time.Duration {
	shift := max(bucket/8-1, 0)
	return time.Duration((bucket-8*shift+1)<<shift) * time.Microsecond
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
		*slice = loadSlice{number: number}
	}
	slice.writeCount += int64(rowCount)
	slice.latencies[getLatencyBucket(now-start)]++
	if l.writeCount%keySampleInterval == 0 {
		index := l.writeCount / keySampleInterval % keySampleCount
		if index == len(l.keys) {
			l.keys = append(l.keys, nil)
		}
		l.keys[index] = append(l.keys[index][:0], key...)
	}
	l.writeCount++
}

// computeP99 returns 0 if the slice has no request.
func (s *loadSlice) computeP99() time.Duration {
	var requestCount, slowerCount uint32
	for _, count := range s.latencies {
		requestCount += count
	}
	for bucket, count := range slices.Backward(s.latencies[:]) {
		if slowerCount += count; slowerCount > requestCount/100 {
			return getBucketLimit(bucket)
		}
	}
	return 0
}

// fillLatency sets the write rate and latencies of statistics, as of now, a time since processStart. The caller holds the mutex.
func (l *loadTracker) fillLatency(statistics *change.Statistics, now time.Duration) {
	var window loadSlice
	for i := range l.slices {
		if slice := &l.slices[i]; int64(now/loadSliceDuration)-slice.number < loadSliceCount {
			window.writeCount += slice.writeCount
			for bucket, count := range slice.latencies {
				window.latencies[bucket] += count
			}
		}
	}
	duration := (loadSliceCount-1)*loadSliceDuration + now%loadSliceDuration
	statistics.WritesPerSecond = float64(window.writeCount) / duration.Seconds()
	statistics.WriteLatencyP99 = window.computeP99()
}

// fillLoad sets the fields of statistics that describe the recent writes.
func (t *table) fillLoad(statistics *change.Statistics) {
	l := &t.load
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.slices == nil {
		return
	}
	if l.fillLatency(statistics, time.Since(processStart)); statistics.WritesPerSecond > 0 {
		statistics.HotShardKeys = t.listHotShardKeys(l.keys)
	}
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
