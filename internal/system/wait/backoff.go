package wait

import (
	"context"
	"time"
)

// Backoff gives delays that double from MinDelay up to MaxDelay.
type Backoff struct {
	MinDelay, MaxDelay time.Duration
	lastDelay          time.Duration
}

// NextDelay returns the delay before the next attempt.
func (b *Backoff) NextDelay() time.Duration {
	b.lastDelay = min(max(2*b.lastDelay, b.MinDelay), b.MaxDelay)
	return b.lastDelay
}

// Sleep returns true after the next delay, and false once ctx has ended.
func (b *Backoff) Sleep(ctx context.Context) bool { return Sleep(ctx, b.NextDelay()) }

// Reset makes MinDelay the next delay.
func (b *Backoff) Reset() { b.lastDelay = 0 }
