package stream

import (
	"context"
	"time"

	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const (
	minRetryDelay  = 5 * time.Millisecond
	maxRetryDelay  = 500 * time.Millisecond
	minCallTimeout = 5 * time.Second
	maxCallTimeout = 10 * time.Minute
)

// backoff spaces out the attempts of one operation.
type backoff struct {
	wait.Backoff
	timeout time.Duration
}

func newBackoff() backoff {
	return backoff{wait.Backoff{MinDelay: minRetryDelay, MaxDelay: maxRetryDelay}, minCallTimeout}
}

// callWithTimeout turns an unreachable store into a visible error. The timeout doubles each time that it expires,
// so a store that is merely slow still makes progress.
func (b *backoff) callWithTimeout(ctx context.Context, call func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, b.timeout)
	defer cancel()
	err := call(ctx)
	if ctx.Err() != nil {
		b.timeout = min(2*b.timeout, maxCallTimeout)
	}
	return err
}
