package pgroute

import (
	"context"
	"errors"
	"reflect"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const (
	minProbeDelay = 500 * time.Millisecond
	maxProbeDelay = 4 * time.Second
	// probeGracePeriod is left to a probe whose attempt has ended.
	probeGracePeriod = 2 * time.Second
)

var errWrongSide = errors.New("pgroute: the other side is the write side")

// endpoint is what a router knows about one Database, which several sides can share.
type endpoint struct {
	replyCount atomic.Uint64
	// probePermit holds an element while a probe uses the Database.
	probePermit chan struct{}
}

// endpointSet maps a Database to its endpoint.
type endpointSet map[any]*endpoint

func (s endpointSet) getEndpoint(database any) *endpoint {
	created := &endpoint{probePermit: make(chan struct{}, 1)}
	if !reflect.ValueOf(database).Comparable() {
		return created
	}
	if s[database] == nil {
		s[database] = created
	}
	return s[database]
}

// recordResult takes the result of a side check. A pooler reports a server that is down with a FATAL error.
func (e *endpoint) recordResult(err error) {
	if refusal, isRefused := errors.AsType[*pgconn.PgError](err); err == nil || isRefused && refusal.SeverityUnlocalized == "ERROR" {
		e.replyCount.Add(1)
	}
}

// watchOtherSide returns the context for an attempt on one side. While the attempt is slow, it probes the other side,
// and cancels the context with errWrongSide if that is the write side. A timeout could not tell a side that does not
// respond from a write side whose pool is busy.
//
// Every attempt of a backlog is slow, and probes that add to the load would keep it from ever clearing. So a side that
// answers other attempts causes no probe, and a Database gets one probe at a time. See journal/cutover-collapse.md.
func (r *Router) watchOtherSide(ctx context.Context, keyText string, isOnShard bool) (_ context.Context, stop func()) {
	shard := ComputeShard(keyText, len(r.shards))
	if !r.hasSource() || isSingleConnection(r.source) || isSingleConnection(r.shards[shard]) {
		return ctx, func() {}
	}
	backoff := wait.Backoff{MinDelay: minProbeDelay, MaxDelay: maxProbeDelay}
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		backoff.MinDelay = min(minProbeDelay, time.Until(deadline)/2)
	}
	own, other := r.getSide(shard, isOnShard).endpoint, r.getSide(shard, !isOnShard).endpoint
	replyCount := own.replyCount.Load()
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(backoff.NextDelay(), func() {
		for isWaiting := true; isWaiting; isWaiting = backoff.Sleep(ctx) {
			select {
			case other.probePermit <- struct{}{}:
			case <-ctx.Done():
				return
			}
			if own.replyCount.Load() == replyCount && r.probeSide(ctx, keyText, !isOnShard) {
				cancel(errWrongSide)
			}
			replyCount = own.replyCount.Load()
			<-other.probePermit
		}
	})
	return ctx, func() {
		timer.Stop()
		cancel(nil)
	}
}

// probeSide reports whether the side is the write side. It outlasts ctx, because a canceled query costs its connection.
func (r *Router) probeSide(ctx context.Context, keyText string, isOnShard bool) bool {
	probeContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(probeGracePeriod, cancel) })()
	tx, _, err := r.beginOnSide(probeContext, keyText, isOnShard)
	if err != nil {
		return false
	}
	_ = tx.Rollback(probeContext)
	return true
}

// isSingleConnection reports whether the side is unsafe for concurrent use, and is closed by a cancellation.
func isSingleConnection(target side) bool {
	switch target.Database.(type) {
	case interface{ Conn() *pgx.Conn }, interface{ IsClosed() bool }:
		return true
	}
	return false
}
