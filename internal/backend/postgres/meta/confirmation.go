package meta

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/conn"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const IsUnconfirmedCondition = "confirmed_incarnation <> (SELECT {meta}.get_incarnation())"

const PeerTimeout = 2 * time.Second

// RequiresConfirmation reports whether a store is the shard's owner, or may be about to become it.
func RequiresConfirmation(log change.LogID, owner change.Ownership) bool {
	return log != change.NoLog && (change.OwnerLog(owner.Shard, owner.Epoch) == log || owner.Fence != 0)
}

// confirmationStatus connects the calls that find a shard unconfirmed with the loop that confirms it.
type confirmationStatus struct {
	store *Store
	// Requested wakes that loop. It is nil in a store without a log.
	Requested wait.Signal
	// obstacle describes why the last attempt failed, if it did.
	obstacle atomic.Pointer[string]
}

func (o *confirmationStatus) NewUnconfirmedError(shard int) error {
	o.Requested.Notify()
	obstacle := cmp.Or(o.obstacle.Load(), new(""))
	return HeldError{failure.New(failure.Unavailable, "the server of %s has restarted, and the write side of shard %d is not yet confirmed with the shard's other table%s",
		o.store.Name, shard, *obstacle), HoldTimeout}
}

// CheckCaughtUp returns an error while a sink may lack rows that it showed before its server started.
func (o *confirmationStatus) CheckCaughtUp(shard int, isUnconfirmed, isBehind bool) error {
	switch {
	case isUnconfirmed && o.store.HasLog():
		return o.NewUnconfirmedError(shard)
	case isBehind:
		return failure.New(failure.NotReady, "the copy of shard %d in %s has not caught up with the write side yet: its server has restarted, "+
			"or a constraint holds the row back", shard, o.store.Name)
	}
	return nil
}

func (o *confirmationStatus) RecordObstacle(err error) {
	switch {
	case err == nil:
		o.obstacle.Store(nil)
	case conn.HasSQLState(err, conn.LockNotAvailable):
		o.obstacle.Store(new(": an open or prepared transaction has a lock; pg_locks and pg_prepared_xacts show it"))
	default:
		o.obstacle.Store(new(": " + err.Error()))
	}
}

// RequireConfirmed returns an error while the store may have lost a handoff.
func RequireConfirmed(ctx context.Context, s *Store, connection *pgx.Conn) error {
	var shard *int
	query := s.Expand("SELECT min(shard) FROM {meta}.ownership WHERE " + IsUnconfirmedCondition)
	if err := connection.QueryRow(ctx, query).Scan(&shard); shard == nil {
		return err
	}
	return s.Confirmation.NewUnconfirmedError(*shard)
}

// A request is held for up to HoldTimeout while its shard is in a handoff.
const HoldTimeout = change.FenceTimeout + 250*time.Millisecond

// HeldError marks the Unavailable of a handoff.
type HeldError struct {
	Cause   error
	Timeout time.Duration
}

func (e HeldError) Error() string { return e.Cause.Error() }

func (e HeldError) Unwrap() error { return e.Cause }
