package admission

import (
	"context"
	"time"
)

// RemoteThrottle is a Controller for a server that cannot admit work itself, such as a database. It limits the bytes
// that this process's jobs read or write there, from delays that the caller measures on that server.
type RemoteThrottle struct {
	signal  signal
	limiter *limiter
	// activity is that of the previous interval.
	activity Activity
}

// NewRemoteThrottle returns a RemoteThrottle whose rate is unlimited until EndInterval lowers it.
func NewRemoteThrottle() *RemoteThrottle {
	return &RemoteThrottle{signal{minAllowance: minAllowances[signalRequest]}, newLimiter(resourceNetwork, 1), Idle}
}

// AdmitBytes waits until the rate allows byteCount more bytes.
func (t *RemoteThrottle) AdmitBytes(ctx context.Context, byteCount int) error {
	return t.limiter.charge(ctx, Bulk, float64(byteCount))
}

// EndInterval takes the longest delay of an interval of about 50 ms, or 0 if the server has no other client.
// Intervals without AdmitBytes give the baseline. Only one goroutine may call it.
func (t *RemoteThrottle) EndInterval(delay, length time.Duration) {
	if delay > 0 {
		t.signal.histogram.add(delay)
	}
	t.activity = t.limiter.adjust(t.signal.measurePressure(t.activity), length)
}
