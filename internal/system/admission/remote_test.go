package admission

import (
	"math"
	"testing"
	"time"
)

func TestRemoteThrottleTakesItsBaselineFromTheFirstIntervals(t *testing.T) {
	const baseline = 20 * time.Millisecond
	throttle := NewRemoteThrottle()
	throttle.EndInterval([]time.Duration{baseline}, adjustInterval)
	runInterval := func(delay time.Duration) (rate float64) {
		if err := throttle.AdmitBytes(t.Context(), 8<<20); err != nil {
			t.Fatal(err)
		}
		throttle.EndInterval([]time.Duration{delay}, adjustInterval)
		_, rate = throttle.limiter.getDebt()
		return rate
	}
	if rate := runInterval(baseline); !math.IsInf(rate, 1) {
		t.Fatalf("the rate is %g at the baseline's delay, expected no limit", rate)
	}
	if rate := runInterval(3 * baseline); math.IsInf(rate, 1) {
		t.Fatal("the rate is unlimited at three times the baseline's delay, expected a limit")
	}
}
