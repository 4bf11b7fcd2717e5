package rangejob

import (
	"context"
	"fmt"
	"time"
)

type progressKey struct{}

// WithProgressHandler returns a context for which ReportProgress calls onProgress, besides the handlers of parent.
func WithProgressHandler(parent context.Context, onProgress func()) context.Context {
	return context.WithValue(parent, progressKey{}, func() {
		onProgress()
		ReportProgress(parent)
	})
}

// ReportProgress says that the task of ctx has completed one of a bounded number of steps. One goroutine at a time
// calls it for a task.
func ReportProgress(ctx context.Context) {
	if report, isSet := ctx.Value(progressKey{}).(func()); isSet {
		report()
	}
}

// WithStallTimeout returns a context that ends once timeout has passed without a call of ReportProgress.
// A limit on the whole task would discard the work of a slow one, and its repetition would be as slow.
func WithStallTimeout(parent context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	timer := time.AfterFunc(timeout, func() { cancel(fmt.Errorf("the task made no progress for %s", timeout)) })
	return WithProgressHandler(ctx, func() { timer.Reset(timeout) }), func() {
		timer.Stop()
		cancel(nil)
	}
}
