package client

import (
	"context"
	"time"
)

// Calls share a context if they start within 1/timeoutShareDivisor of the timeout, which is so much shorter for the last.
const timeoutShareDivisor = 100

// timeoutContext is the context of the calls that start before sharedUntil. Only its deadline ends it.
type timeoutContext struct {
	context.Context
	cancel      context.CancelFunc
	sharedUntil time.Time
}

// limitDuration applies the client's timeout, unless ctx ends sooner.
func (c *Client) limitDuration(ctx context.Context) (context.Context, context.CancelFunc) {
	if ctx.Done() == nil {
		// A context and a timer for each call are half of what a write allocates.
		shared, now := c.sharedTimeout.Load(), time.Now()
		if shared == nil || now.After(shared.sharedUntil) {
			shared = &timeoutContext{sharedUntil: now.Add(c.timeout / timeoutShareDivisor)}
			shared.Context, shared.cancel = context.WithDeadline(context.Background(), now.Add(c.timeout))
			c.sharedTimeout.Store(shared)
		}
		return shared.Context, func() {}
	}
	if deadline, exists := ctx.Deadline(); exists && time.Until(deadline) <= c.timeout {
		return ctx, func() {}
	}
	return context.WithTimeout(ctx, c.timeout)
}
