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

// minAllowances is how far each delay may always rise above its baseline. The latency guard allows a request 10 ms.
// The other two protect the streams and the leaderships, whose bounds are far looser.
var minAllowances = [signalCount]time.Duration{
	signalRequest: 6 * time.Millisecond, signalSync: 100 * time.Millisecond, signalRoundTrip: 50 * time.Millisecond,
}

const (
	// A delay may rise by half up to softDelayLimit, which leaves the network half of the guard's 50 ms,
	// and by a quarter beyond it.
	softDelayLimit = 25 * time.Millisecond
	// A baseline above guardLimit has lost the guard already, and may double.
	guardLimit = 50 * time.Millisecond
	// A delay above overloadDelay is a backlog, unless the delay without any job was half as long.
	overloadDelay = 500 * time.Millisecond
	// As for a p99, slowShare of the delays may exceed the target. What is unused is saved up for creditIntervalCount
	// intervals, because slow requests come in bursts on any host.
	slowShare           = 0.01
	creditIntervalCount = 2 * windowLength

	// A window has the intervals of one second. The idle baseline is the median of idleWindowCount windows.
	windowLength    = int(time.Second / adjustInterval)
	idleWindowCount = 9
	// throttledBaselineLifetime is the number of intervals after which the throttled baseline is measured again.
	throttledBaselineLifetime = 30 * windowLength
)

// signal turns one kind of delay into a pressure, which is above 1 while there is congestion.
// The delay's target follows its baseline, which is the delay without background work.
type signal struct {
	minAllowance time.Duration
	histogram    histogram
	// slowCredit is the number of delays that may still exceed the target.
	slowCredit float64
	// targetFactor, if above 1, raises the target for a known cause other than background work.
	targetFactor float64

	// window has the p99 of the last intervals with an observation, and windowActivity is their highest activity.
	window         []time.Duration
	windowActivity Activity
	// idleDelays has the p90 of each of the last windows without a job.
	idleDelays   []time.Duration
	idleBaseline time.Duration
	// throttledBaseline, unless 0, is the p90 of a window in which the jobs were throttled throughout. That delay has
	// another cause, such as more requests or a noisy host, and would otherwise stop the jobs for good.
	throttledBaseline    time.Duration
	throttledBaselineAge int
	// delay is the last interval's p99, or 0 if it had no observation.
	delay, target time.Duration
}

// measurePressure ends an interval in which the jobs that can affect this node had the given activity.
func (s *signal) measurePressure(activity Activity) float64 {
	baseline := max(s.idleBaseline, s.throttledBaseline)
	allowance := max(s.minAllowance, baseline/4, min(baseline/2, softDelayLimit-baseline))
	if baseline > guardLimit {
		allowance = baseline
	}
	s.target = time.Duration(float64(baseline+allowance) * max(s.targetFactor, 1))
	s.target = min(s.target, max(overloadDelay, 2*s.idleBaseline))
	var totalCount, slowCount uint32
	if s.delay, totalCount, slowCount = s.histogram.takeCounts(s.target); totalCount == 0 {
		return 0
	}
	s.updateBaselines(activity)
	pressure, allowedCount := float64(s.delay)/float64(s.target), slowShare*float64(totalCount)
	s.slowCredit = min(s.slowCredit+allowedCount, allowedCount*float64(creditIntervalCount)) - float64(slowCount)
	if s.slowCredit >= 0 {
		return min(pressure, 1)
	}
	s.slowCredit = 0
	return pressure
}

func (s *signal) updateBaselines(activity Activity) {
	s.window, s.windowActivity = append(s.window, s.delay), max(s.windowActivity, activity)
	if s.throttledBaselineAge++; len(s.window) < windowLength {
		return
	}
	slices.Sort(s.window)
	switch p90 := s.window[windowLength*9/10]; {
	case s.windowActivity == Idle:
		s.idleDelays = append(s.idleDelays[max(0, len(s.idleDelays)+1-idleWindowCount):], p90)
		s.idleBaseline, s.throttledBaseline = slices.Sorted(slices.Values(s.idleDelays))[len(s.idleDelays)/2], 0
	case s.windowActivity == Throttled:
		s.throttledBaseline, s.throttledBaselineAge = p90, 0
	case p90 < s.throttledBaseline/2 || s.throttledBaselineAge > throttledBaselineLifetime:
		s.throttledBaseline = 0
	}
	s.window, s.windowActivity = s.window[:0], Idle
}

// histogram has 8 buckets per power of two of microseconds, up to about a minute.
type histogram [8 * 24]atomic.Uint32

func (h *histogram) add(delay time.Duration) {
	microseconds := uint64(max(delay.Microseconds(), 0))
	shift := max(bits.Len64(microseconds)-4, 0)
	h[min(8*shift+int(microseconds>>shift), len(h)-1)].Add(1)
}

// takeCounts empties the histogram. Each delay counts as the upper bound of its bucket, and as slow above target.
func (h *histogram) takeCounts(target time.Duration) (p99 time.Duration, totalCount, slowCount uint32) {
	var counts [len(h)]uint32
	for bucket := range h {
		counts[bucket] = h[bucket].Swap(0)
		totalCount += counts[bucket]
	}
	var slowerCount uint32
	for bucket, count := range slices.Backward(counts[:]) {
		shift := max(bucket/8-1, 0)
		delay := time.Duration((bucket-8*shift+1)<<shift) * time.Microsecond
		if slowerCount += count; p99 == 0 && slowerCount > totalCount/100 {
			p99 = delay
		}
		if delay > target {
			slowCount = slowerCount
		}
	}
	return p99, totalCount, slowCount
}
