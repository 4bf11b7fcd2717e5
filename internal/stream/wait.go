package stream

import (
	"context"
	"time"
)

const (
	minRetryDelay  = 5 * time.Millisecond
	maxRetryDelay  = 500 * time.Millisecond
	minCallTimeout = 5 * time.Second
	maxCallTimeout = 10 * time.Minute
)

// signal wakes one goroutine. Notifications that arrive while it is busy are merged into one.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// wait returns true after a notification, and false once ctx has ended.
func (s signal) wait(ctx context.Context) bool {
	select {
	case <-s:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// waitAtMost is wait with a timeout. On a nil signal it only sleeps.
func (s signal) waitAtMost(ctx context.Context, timeout time.Duration) bool {
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	select {
	case <-s:
	case <-timer.C:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

func sleep(ctx context.Context, duration time.Duration) bool {
	return signal(nil).waitAtMost(ctx, duration)
}

// backoff spaces out the attempts of one operation. The zero value is ready to use.
type backoff struct{ delay, timeout time.Duration }

func (b *backoff) wait(ctx context.Context) {
	b.delay = min(max(2*b.delay, minRetryDelay), maxRetryDelay)
	sleep(ctx, b.delay)
}

// callWithTimeout turns an unreachable store into a visible error. The timeout doubles each time that it expires,
// so a store that is merely slow still makes progress.
func (b *backoff) callWithTimeout(ctx context.Context, call func(context.Context) error) error {
	b.timeout = max(b.timeout, minCallTimeout)
	ctx, cancel := context.WithTimeout(ctx, b.timeout)
	defer cancel()
	err := call(ctx)
	if ctx.Err() != nil {
		b.timeout = min(2*b.timeout, maxCallTimeout)
	}
	return err
}
