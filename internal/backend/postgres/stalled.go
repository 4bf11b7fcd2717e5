package postgres

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tablesplit/tablesplit/internal/system/wait"
)

// A process that is paused, or whose host is lost, keeps the locks of its open transactions.
// idle_in_transaction_session_timeout does not run between the first message of a pipeline and its Sync, and is too long
// for a handoff. So the other processes end such sessions. Each of their transactions can be repeated.
const (
	stallCheckInterval        = time.Second
	handoffStallCheckInterval = 150 * time.Millisecond

	terminateWaitingSessions = `SELECT pg_terminate_backend(pid) FROM pg_stat_activity activity
		WHERE datname = current_database() AND usename = session_user AND application_name = current_setting('application_name')
		AND backend_type = 'client backend' AND xact_start IS NOT NULL AND wait_event_type = 'Client'
		AND CASE WHEN state_change < now() - interval '500ms' THEN {condition} END`
	// state_change is the start of the last statement, so a COPY, a scan or a large statement on a slow connection also
	// waits for a client that works. A session is therefore ended only for a drain, or if it blocks more than a stream.
	isCutOffCondition = `state = 'active' AND query !~* '^\s*COPY' AND (wait_event = 'ClientRead' OR backend_xid IS NOT NULL)
		AND (EXISTS (SELECT FROM pg_locks WHERE pid = activity.pid AND locktype = 'advisory'
				AND classid = {lock_class} AND mode = 'ExclusiveLock' AND (objid = {drain_lock} OR objid >= {first_shard_lock}))
			OR state_change < now() - interval '3s' AND EXISTS (SELECT FROM pg_locks JOIN pg_stat_activity waiter USING (pid)
				WHERE CASE WHEN NOT granted THEN activity.pid = ANY(pg_blocking_pids(pid)) END
					AND (locktype = 'advisory' OR waiter.application_name <> activity.application_name)))`
	locksStateCondition = "backend_xid = ANY(ARRAY(SELECT xmax FROM {meta}.state WHERE shard = ANY($1)))"

	// drainWithTimeLimit is drainWriters that bounds the time for which the transaction then holds writes. It needs no
	// other process, except before PostgreSQL 17, which lacks the setting.
	drainWithTimeLimit = `SELECT CASE WHEN current_setting('transaction_timeout', true) IS NOT NULL
		THEN set_config('transaction_timeout', '1s', true) END FROM {meta}.drain_writers($1)`
)

// terminateSessions ends the store's sessions that have waited for their process for over 500 ms, and satisfy condition.
// The caller repeats it, so it ignores errors.
func (p *connectionPools) terminateSessions(ctx context.Context, pool *pgxpool.Pool, condition string, arguments ...any) {
	s := p.store
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	_ = p.connect(ctx, pool, func(connection *pgx.Conn) error {
		result, err := connection.Exec(ctx, s.expand(terminateWaitingSessions, "{condition}", s.expand(condition)), arguments...)
		if result.RowsAffected() > 0 {
			s.options.Logger.Warn("ended sessions of a stalled process", "store", s.name, "session_count", result.RowsAffected())
		}
		return err
	})
}

// watchStateLocks ends each stalled session that locks the state of shards, until stop is called.
func (p *connectionPools) watchStateLocks(ctx context.Context, shards []int) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var watcher sync.WaitGroup
	watcher.Go(func() {
		for wait.Sleep(ctx, handoffStallCheckInterval) {
			// Every connection of the sink's pool may be waiting for that lock.
			p.terminateSessions(ctx, p.application, locksStateCondition, shards)
		}
	})
	return func() {
		cancel()
		watcher.Wait()
	}
}

// TerminateStalledSessionsContinuously ends the sessions that were cut off in the middle of a pipeline, until ctx ends.
func (c *Cluster) TerminateStalledSessionsContinuously(ctx context.Context) {
	var watchers sync.WaitGroup
	for _, store := range c.stores {
		watchers.Go(func() {
			for wait.Sleep(ctx, stallCheckInterval) {
				// A shard's database need not exist before the split starts.
				if pool := store.pools.last.Load(); pool != nil || store == c.Total {
					store.pools.terminateSessions(ctx, cmp.Or(pool, store.pools.sink), isCutOffCondition)
				}
			}
		})
	}
	watchers.Wait()
}
