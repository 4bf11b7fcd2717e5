package stream

import (
	"context"
	"time"

	"github.com/tablesplit/tablesplit/internal/wait"
)

const (
	minRetryDelay  = 5 * time.Millisecond
	maxRetryDelay  = 500 * time.Millisecond
	minCallTimeout = 5 * time.Second
	maxCallTimeout = 10 * time.Minute
)

// backoff spaces out the attempts of one operation. The zero value is ready to use.
type backoff struct{ delay, timeout time.Duration }

func (b *backoff) wait(ctx context.Context) {
	b.delay = min(max(2*b.delay, minRetryDelay), maxRetryDelay)
	wait.Sleep(ctx, b.delay)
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
