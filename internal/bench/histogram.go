package bench

import (
	"math"
	"math/bits"
	"time"
)

// subBucketBits gives each bucket a width of under 1% of its value.
const subBucketBits = 7

// histogram counts durations in log-linear buckets of microseconds.
type histogram struct {
	counts []int64
	count  int64
	max    time.Duration
}

func (h *histogram) add(duration time.Duration) {
	micros := uint64(max(duration, 0).Microseconds())
	shift := max(bits.Len64(micros)-subBucketBits-1, 0)
	index := shift<<subBucketBits + int(micros>>shift)
	if index >= len(h.counts) {
		h.counts = append(h.counts, make([]int64, index+1-len(h.counts))...)
	}
	h.counts[index]++
	h.count++
	h.max = max(h.max, duration)
}

// getQuantile returns an upper bound of the quantile, or 0 for an empty histogram.
func (h *histogram) getQuantile(quantile float64) time.Duration {
	remaining := int64(math.Ceil(quantile * float64(h.count)))
	for index, count := range h.counts {
		if remaining -= count; remaining <= 0 {
			shift := max(index>>subBucketBits-1, 0)
			return min(time.Duration(index-shift<<subBucketBits+1)<<shift*time.Microsecond, h.max)
		}
	}
	return 0
}

func (h *histogram) summarize() Latency {
	return Latency{
		Count: h.count, P50: toMilliseconds(h.getQuantile(0.5)), P99: toMilliseconds(h.getQuantile(0.99)),
		P999: toMilliseconds(h.getQuantile(0.999)), Max: toMilliseconds(h.max),
	}
}

func toMilliseconds(duration time.Duration) float64 { return float64(duration.Microseconds()) / 1000 }
