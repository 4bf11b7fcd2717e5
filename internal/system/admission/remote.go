package admission

import (
	"cmp"
	"context"
	"slices"
	"time"
)

// RemoteThrottle is a Controller for a server that cannot admit work itself, such as a database. It limits the bytes
// that this process's jobs read or write there, from delays that the caller measures on that server.
type RemoteThrottle struct {
	signal  signal
	limiter *limiter
	// activity is that of the previous interval.
	activity Activity
	// hasRun means that an interval has had a call of AdmitBytes.
	hasRun bool
}

// NewRemoteThrottle returns a RemoteThrottle whose rate is unlimited until EndInterval lowers it.
func NewRemoteThrottle() *RemoteThrottle {
	return &RemoteThrottle{
		signal: signal{minAllowance: minAllowances[signalRequest]}, limiter: newLimiter(resourceNetwork, 1),
	}
}

// AdmitBytes waits until the rate allows byteCount more bytes.
func (t *RemoteThrottle) AdmitBytes(ctx context.Context, byteCount int) error {
	return t.limiter.charge(ctx, Bulk, float64(byteCount))
}

// EndInterval takes the delays that were measured in an interval of about 50 ms, or none if the server has no other
// client. Intervals without AdmitBytes give the baseline. Only one goroutine may call it.
func (t *RemoteThrottle) EndInterval(delays []time.Duration, length time.Duration) {
	for _, delay := range delays {
		t.signal.histogram.add(delay)
	}
	// A job does not wait for a whole window, so until there is one the best interval before the job stands for it.
	if len(delays) > 0 && !t.hasRun && len(t.signal.idleDelays) == 0 {
		longest := slices.Max(delays)
		t.signal.idleBaseline = min(cmp.Or(t.signal.idleBaseline, longest), longest)
	}
	t.activity = t.limiter.adjust(t.signal.measurePressure(t.activity), length)
	t.hasRun = t.hasRun || t.activity != Idle
}
