package pgroute

import (
	"context"
	"errors"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const (
	minProbeDelay = 500 * time.Millisecond
	maxProbeDelay = 4 * time.Second
)

var errWrongSide = errors.New("pgroute: the other side is the write side")

// watchOtherSide returns the context for an attempt on one side. While the attempt is slow, it probes the other side,
// and cancels the context with errWrongSide if that is the write side. A timeout could not tell a side that does not
// respond from a write side whose pool is busy.
func (r *Router) watchOtherSide(ctx context.Context, keyText string, isOnShard bool) (_ context.Context, stop func()) {
	shard := ComputeShard(keyText, len(r.shards))
	if !r.hasSource() || isSingleConnection(r.source) || isSingleConnection(r.shards[shard]) {
		return ctx, func() {}
	}
	backoff := wait.Backoff{MinDelay: minProbeDelay, MaxDelay: maxProbeDelay}
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		backoff.MinDelay = min(minProbeDelay, time.Until(deadline)/2)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(backoff.NextDelay(), func() {
		for isWaiting := true; isWaiting; isWaiting = backoff.Sleep(ctx) {
			if tx, _, err := r.beginOnSide(ctx, keyText, !isOnShard); err == nil {
				_ = tx.Rollback(ctx)
				cancel(errWrongSide)
			}
		}
	})
	return ctx, func() {
		timer.Stop()
		cancel(nil)
	}
}

// isSingleConnection reports whether the side is unsafe for concurrent use, and is closed by a cancellation.
func isSingleConnection(target side) bool {
	switch target.Database.(type) {
	case interface{ Conn() *pgx.Conn }, interface{ IsClosed() bool }:
		return true
	}
	return false
}
