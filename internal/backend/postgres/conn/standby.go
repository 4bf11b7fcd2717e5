package conn

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/semaphore"

	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// A commit is in the log before the synchronous standby has it, and becomes visible without the standby if its wait is
// cancelled. A failover loses such a commit, so a store shows what it has read only after a later commit of its own,
// a barrier, has reached the standby (R11).

// StandbyRequirement identifies the start of a server whose commits wait for a standby. It is empty for any other server.
type StandbyRequirement string

const (
	StandbyRequirementColumn = `CASE WHEN current_setting('synchronous_standby_names') <> '' AND current_setting('synchronous_commit') <> 'local'
		THEN extract(epoch FROM pg_postmaster_start_time())::text ELSE '' END`
	// Only a transaction that has written WAL waits for the standby.
	commitBarrier = "SELECT " + StandbyRequirementColumn + " FROM pg_logical_emit_message(true, 'tablesplit', '')"
	// interruptedWaitKey is in a connection's CustomData after the server has reported an interrupted wait.
	interruptedWaitKey = "interrupted wait"
)

var errInterruptedWait = errors.New("the commit's wait for the synchronous standby was interrupted")

// recordInterruptedWait handles a notice. After a cancelled wait the server reports success, with only a warning.
func recordInterruptedWait(connection *pgconn.PgConn, notice *pgconn.Notice) {
	if notice.Routine == "SyncRepWaitForLSN" {
		connection.CustomData()[interruptedWaitKey] = true
	}
}

// takeInterruptedWait returns errInterruptedWait if a wait was interrupted since the last call.
func takeInterruptedWait(connection *pgconn.PgConn) error {
	if connection.CustomData()[interruptedWaitKey] == nil {
		return nil
	}
	delete(connection.CustomData(), interruptedWaitKey)
	return errInterruptedWait
}

// BarrierQueue lets concurrent readers share a barrier.
type BarrierQueue struct {
	pools        *ConnectionPools
	startedCount atomic.Uint64
	// permit guards the number and the result of the last barrier that succeeded.
	permit          *semaphore.Weighted
	lastNumber      uint64
	lastRequirement StandbyRequirement
}

func NewBarrierQueue(pools *ConnectionPools) *BarrierQueue {
	return &BarrierQueue{pools: pools, permit: semaphore.NewWeighted(1)}
}

func (q *BarrierQueue) ReadStandbyRequirement(ctx context.Context) (requirement StandbyRequirement, err error) {
	err = q.pools.Connect(ctx, q.pools.Sink, func(connection *pgx.Conn) error {
		return connection.QueryRow(ctx, "SELECT "+StandbyRequirementColumn).Scan(&requirement)
	})
	return requirement, err
}

// WaitForStandby returns once the standby has everything that was read with requirement before the call.
func (q *BarrierQueue) WaitForStandby(ctx context.Context, requirement StandbyRequirement) error {
	if requirement == "" {
		return nil
	}
	earlierCount := q.startedCount.Load()
	if err := q.permit.Acquire(ctx, 1); err != nil {
		return err
	}
	defer q.permit.Release(1)
	if q.lastNumber <= earlierCount {
		number := q.startedCount.Add(1)
		var current StandbyRequirement
		err := q.pools.Connect(ctx, q.pools.Application, func(connection *pgx.Conn) error {
			return connection.QueryRow(ctx, commitBarrier).Scan(&current)
		})
		if err != nil {
			return err
		}
		q.lastNumber, q.lastRequirement = number, current
	}
	if q.lastRequirement != requirement {
		return failure.New(failure.Unavailable, "the server of %s or its synchronous_standby_names changed during the read", q.pools.options.StoreName)
	}
	return nil
}
