// Package wait has the blocking primitives that end with a context.
package wait

import (
	"context"
	"time"
)

// Sleep returns true after duration, and false once ctx has ended.
func Sleep(ctx context.Context, duration time.Duration) bool {
	return Signal(nil).WaitAtMost(ctx, duration)
}

// SleepOrFail is Sleep that returns the error of ctx.
func SleepOrFail(ctx context.Context, duration time.Duration) error {
	Sleep(ctx, duration)
	return ctx.Err()
}

// Signal wakes one goroutine. Notifications that arrive while it is busy are merged into one.
type Signal chan struct{}

// NewSignal returns a Signal without a pending notification.
func NewSignal() Signal { return make(Signal, 1) }

// Notify never blocks.
func (s Signal) Notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// Wait returns true after a notification, and false once ctx has ended.
func (s Signal) Wait(ctx context.Context) bool {
	select {
	case <-s:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// WaitAtMost is Wait that also returns true after timeout.
func (s Signal) WaitAtMost(ctx context.Context, timeout time.Duration) bool {
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	select {
	case <-s:
	case <-timer.C:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
