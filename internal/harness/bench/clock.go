package bench

import "time"

const (
	clockRoundTripCount = 32
	// clockWanderAllowance covers a change of the clocks' rates between two measurements.
	clockWanderAllowance = time.Millisecond
)

// clockOffset is the range of local minus remote time over all measurements. With one measurement
// before a run and one after it, it includes the drift in between. Both clocks are monotonic.
type clockOffset struct {
	low, high  time.Duration
	isMeasured bool
}

// measure assumes only that readRemote reads its clock between its call and its return.
func (o *clockOffset) measure(readLocal func() time.Duration, readRemote func() (time.Duration, error)) error {
	var low, high time.Duration
	for index := range clockRoundTripCount {
		sent := readLocal()
		remote, err := readRemote()
		if err != nil {
			return err
		}
		if received := readLocal(); index == 0 || received-sent < high-low {
			low, high = sent-remote, received-remote
		}
	}
	if o.isMeasured {
		low, high = min(low, o.low), max(high, o.high)
	}
	*o = clockOffset{low: low, high: high, isMeasured: true}
	return nil
}

func (o *clockOffset) getEstimate() time.Duration { return o.low + (o.high-o.low)/2 }

// getError bounds the distance of the true offset from getEstimate.
func (o *clockOffset) getError() time.Duration { return (o.high-o.low)/2 + clockWanderAllowance }
