package source

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
)

const (
	// announcementKey has the two keys of an advisory lock, which spell "tspl" and "read".
	announcementKey  = "1953722476, 1919246692"
	announceQuery    = "SELECT pg_advisory_lock_shared(" + announcementKey + ")"
	isAnnouncedQuery = "SELECT NOT pg_try_advisory_xact_lock(" + announcementKey + ")"
	// announcementIdleTime is how long the lock outlasts the last read, so that frequent ones share a connection.
	announcementIdleTime = time.Second
)

// LockingReads tells all proxies that some statement reads the total tables after it has taken an advisory lock. A
// connection of its own holds a shared advisory lock while this proxy runs one.
type LockingReads struct {
	source    *Source
	readCount atomic.Int64
	// updates makes the lock follow readCount. connection belongs to the running update, and is nil without the lock.
	updates    batcher[struct{}]
	connection *pgx.Conn
	idleTimer  *time.Timer
	checks     batcher[bool]
}

func newLockingReads(source *Source) *LockingReads {
	r := &LockingReads{source: source}
	r.updates.read, r.checks.read = r.updateLock, r.queryAnnouncement
	r.idleTimer = time.AfterFunc(announcementIdleTime, func() { r.updates.requestRead() })
	r.idleTimer.Stop()
	return r
}

// Begin counts a read until its End.
func (r *LockingReads) Begin() { r.readCount.Add(1) }

// Confirm follows Begin, and returns once the read is announced.
func (r *LockingReads) Confirm() error {
	_, err := r.updates.awaitRead()
	return err
}

// End does not block.
func (r *LockingReads) End() {
	if r.readCount.Add(-1) == 0 {
		r.idleTimer.Reset(announcementIdleTime)
	}
}

// IsAnnounced reports whether any proxy has a read at an instant during the call. It can also be true without one.
func (r *LockingReads) IsAnnounced() (bool, error) { return r.checks.awaitRead() }

func (r *LockingReads) queryAnnouncement() (isAnnounced bool, err error) {
	err = r.source.runQueries(func(ctx context.Context, connection *pgx.Conn) error {
		return connection.QueryRow(ctx, isAnnouncedQuery).Scan(&isAnnounced)
	})
	return isAnnounced, err
}

func (r *LockingReads) updateLock() (struct{}, error) {
	ctx, cancel := context.WithTimeout(r.source.lifetime, queryTimeout)
	defer cancel()
	if r.connection != nil && (r.readCount.Load() == 0 || r.connection.Ping(ctx) != nil) {
		_ = r.connection.Close(ctx) // The lock ends with the connection in any case.
		r.connection = nil
	}
	if r.connection != nil || r.readCount.Load() == 0 {
		return struct{}{}, nil
	}
	pooled, err := r.source.pool.Acquire(ctx)
	if err != nil {
		return struct{}{}, err
	}
	connection := pooled.Hijack()
	if _, err := connection.Exec(ctx, "SET lock_timeout = 0; SET idle_session_timeout = 0; "+announceQuery); err != nil {
		_ = connection.Close(ctx)
		return struct{}{}, err
	}
	r.connection = connection
	return struct{}{}, nil
}
