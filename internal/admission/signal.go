package admission

import (
	"math/bits"
	"slices"
	"sync/atomic"
	"time"
)

type signalKind int

const (
	signalRequest signalKind = iota
	signalSync
	signalRoundTrip
	signalCount
)

var signalNames = [signalCount]string{"request", "log_sync", "round_trip"}

// minAllowances is how far each delay may always rise above its baseline. A request's is half of what the latency guard
// allows. The other two protect the streams and the leaderships, whose bounds are far looser.
var minAllowances = [signalCount]time.Duration{
	signalRequest: 5 * time.Millisecond, signalSync: 100 * time.Millisecond, signalRoundTrip: 50 * time.Millisecond,
}

const (
	// A delay may rise by half up to softDelayLimit, which leaves the client a margin below the guard's 50 ms,
	// and by a quarter beyond it.
	softDelayLimit = 35 * time.Millisecond
	// A delay above overloadDelay is a backlog, and no baseline excuses it.
	overloadDelay = 500 * time.Millisecond

	// The idle baseline covers longWindow intervals, and the throttled baseline shortWindow.
	longWindow  = int(10 * time.Second / adjustInterval)
	shortWindow = int(time.Second / adjustInterval)
	// throttledBaselineLifetime is the number of intervals after which the throttled baseline is measured again.
	throttledBaselineLifetime = int(30 * time.Second / adjustInterval)
)

// signal turns one kind of delay into a pressure: the p99 of an interval divided by its target.
// The target follows the baseline, which is the delay without background work.
type signal struct {
	minAllowance time.Duration
	histogram    histogram

	// recent has the p99 of the last intervals with an observation, and idle that of the last ones without a job.
	recent, idle []time.Duration
	// throttledBaseline, unless 0, is a delay that persisted for shortWindow intervals although the jobs were throttled.
	// It has another cause, such as more requests or a noisy host, and would otherwise stop the jobs for good.
	throttledBaseline                    time.Duration
	throttledCount, throttledBaselineAge int
	// delay is the last interval's p99, or 0 if it had no observation.
	delay, target time.Duration
}

// measurePressure ends an interval in which the jobs that can affect this node had the given activity.
func (s *signal) measurePressure(activity Activity) float64 {
	if s.delay = s.histogram.takeP99(); s.delay == 0 {
		return 0
	}
	s.recent = appendToWindow(s.recent, s.delay)
	if activity == Idle {
		s.idle = appendToWindow(s.idle, s.delay)
	}
	s.updateThrottledBaseline(activity)
	baseline := max(min(computeP90(s.idle), computeP90(s.recent)), s.throttledBaseline)
	allowance := max(s.minAllowance, baseline/4, min(baseline/2, softDelayLimit-baseline))
	s.target = min(baseline+allowance, overloadDelay)
	return float64(s.delay) / float64(s.target)
}

func (s *signal) updateThrottledBaseline(activity Activity) {
	current := computeP90(s.recent[max(0, len(s.recent)-shortWindow):])
	if s.throttledCount++; activity == Busy {
		s.throttledCount = 0
	}
	s.throttledBaselineAge++
	switch {
	case s.throttledCount >= shortWindow && activity == Throttled:
		s.throttledBaseline, s.throttledBaselineAge = current, 0
	case current < s.throttledBaseline/2 || s.throttledBaselineAge > throttledBaselineLifetime:
		s.throttledBaseline = 0
	}
}

func appendToWindow(window []time.Duration, delay time.Duration) []time.Duration {
	return append(window[max(0, len(window)+1-longWindow):], delay)
}

func computeP90(delays []time.Duration) time.Duration {
	if len(delays) == 0 {
		return 0
	}
	var buffer [longWindow]time.Duration
	sorted := append(buffer[:0], delays...)
	slices.Sort(sorted)
	return sorted[len(sorted)*9/10]
}

// histogram has 8 buckets per power of two of microseconds, up to about a minute.
type histogram [8 * 24]atomic.Uint32

func (h *histogram) add(delay time.Duration) {
	microseconds := uint64(max(delay.Microseconds(), 0))
	shift := max(bits.Len64(microseconds)-4, 0)
	h[min(8*shift+int(microseconds>>shift), len(h)-1)].Add(1)
}

// takeP99 empties the histogram. It returns the upper bound of the p99's bucket, or 0 without observations.
func (h *histogram) takeP99() time.Duration {
	var counts [len(h)]uint32
	var totalCount, slowerCount uint32
	for bucket := range h {
		counts[bucket] = h[bucket].Swap(0)
		totalCount += counts[bucket]
	}
	for bucket, count := range slices.Backward(counts[:]) {
		if slowerCount += count; slowerCount > totalCount/100 {
			shift := max(bucket/8-1, 0)
			return time.Duration((bucket-8*shift+1)<<shift) * time.Microsecond
		}
	}
	return 0
}
