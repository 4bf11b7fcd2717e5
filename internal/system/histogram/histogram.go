// Package histogram computes quantiles of durations in bounded memory.
package histogram

import (
	"math"
	"math/bits"
	"time"
)

// subBucketBits gives each bucket a width of under 1% of its value.
const subBucketBits = 7

// Histogram counts durations in log-linear buckets of microseconds. The zero value is empty.
// It is not safe for concurrent use.
type Histogram struct {
	Count        int64
	Max          time.Duration
	bucketCounts []int64
}

// Add counts duration.
func (h *Histogram) Add(duration time.Duration) {
	microseconds := uint64(max(duration, 0).Microseconds())
	shift := max(bits.Len64(microseconds)-subBucketBits-1, 0)
	index := shift<<subBucketBits + int(microseconds>>shift)
	h.growBuckets(index + 1)
	h.bucketCounts[index]++
	h.Count, h.Max = h.Count+1, max(h.Max, duration)
}

// Merge counts the durations of other.
func (h *Histogram) Merge(other *Histogram) {
	h.growBuckets(len(other.bucketCounts))
	for index, count := range other.bucketCounts {
		h.bucketCounts[index] += count
	}
	h.Count, h.Max = h.Count+other.Count, max(h.Max, other.Max)
}

// Reset empties the histogram and keeps its memory.
func (h *Histogram) Reset() { *h = Histogram{bucketCounts: h.bucketCounts[:0]} }

func (h *Histogram) growBuckets(bucketCount int) {
	if missingCount := bucketCount - len(h.bucketCounts); missingCount > 0 {
		h.bucketCounts = append(h.bucketCounts, make([]int64, missingCount)...)
	}
}

// GetQuantile returns an upper bound of the quantile, or 0 for an empty histogram.
func (h *Histogram) GetQuantile(quantile float64) time.Duration {
	remaining := int64(math.Ceil(quantile * float64(h.Count)))
	for index, count := range h.bucketCounts {
		if remaining -= count; remaining <= 0 {
			shift := max(index>>subBucketBits-1, 0)
			return min(time.Duration(index-shift<<subBucketBits+1)<<shift*time.Microsecond, h.Max)
		}
	}
	return 0
}
