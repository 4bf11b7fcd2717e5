package bench

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestClockErrorCoversAsymmetricDelayAndDrift(t *testing.T) {
	source := rand.New(rand.NewPCG(1, 1))
	for range 200 {
		var now time.Duration
		skew, drift := time.Duration(source.Int64N(int64(time.Hour)))-30*time.Minute, (source.Float64()-0.5)/5000
		readRemote := func() time.Duration { return now + skew + time.Duration(drift*float64(now)) }
		requestDelay := time.Duration(source.Int64N(int64(20 * millisecond)))
		var offset clockOffset
		for _, now = range []time.Duration{0, 10 * time.Minute} {
			if err := offset.measure(func() time.Duration { return now }, func() (time.Duration, error) {
				now += requestDelay + time.Duration(source.ExpFloat64()*float64(millisecond))
				remote := readRemote()
				now += time.Duration(source.ExpFloat64() * float64(millisecond))
				return remote, nil
			}); err != nil {
				t.Fatal(err)
			}
		}
		for now = 0; now <= 10*time.Minute; now += time.Minute {
			if actual := (readRemote() + offset.getEstimate() - now).Abs(); actual > offset.getError() || offset.getError() > 45*millisecond {
				t.Fatalf("the error at %v is %v and its bound is %v: expected a bound between the error and 45ms", now, actual, offset.getError())
			}
		}
	}
}
