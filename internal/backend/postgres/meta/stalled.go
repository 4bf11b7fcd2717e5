package meta

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/conn"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

// A process that is paused, or whose host is lost, keeps the locks of its open transactions.
// idle_in_transaction_session_timeout does not run between the first message of a pipeline and its Sync, and is too long
// for a handoff. So the other processes end such sessions. Each of their transactions can be repeated.
const (
	stallCheckInterval        = time.Second
	handoffStallCheckInterval = 150 * time.Millisecond

	isWaitingCondition = `usename = session_user AND backend_type = 'client backend' AND xact_start IS NOT NULL
		AND wait_event_type = 'Client' AND state_change < now() - interval '500ms'`
	isInPipelineCondition = `state = 'active' AND query !~* '^\s*COPY' AND (wait_event = 'ClientRead' OR backend_xid IS NOT NULL)`

	listWaitingSessions = "SELECT DISTINCT datname::text, application_name FROM pg_stat_activity WHERE " +
		isWaitingCondition + " AND " + isInPipelineCondition
	terminateWaitingSessions = `SELECT pg_terminate_backend(pid) FROM pg_stat_activity activity
		WHERE datname = current_database() AND application_name = current_setting('application_name')
		AND CASE WHEN ` + isWaitingCondition + " THEN {condition} END"
	// state_change is the start of the last statement, so a COPY, a scan or a large statement on a slow connection also
	// waits for a client that works. A session is therefore ended only for a drain, or if it blocks more than a stream.
	isCutOffCondition = isInPipelineCondition + `
		AND (EXISTS (SELECT FROM pg_locks WHERE pid = activity.pid AND locktype = 'advisory'
				AND classid = {lock_class} AND mode = 'ExclusiveLock' AND (objid = {drain_lock} OR objid >= {first_shard_lock}))
			OR state_change < now() - interval '3s' AND EXISTS (SELECT FROM pg_locks JOIN pg_stat_activity waiter USING (pid)
				WHERE CASE WHEN NOT granted THEN activity.pid = ANY(pg_blocking_pids(pid)) END
					AND (locktype = 'advisory' OR waiter.application_name <> activity.application_name)))`
	locksStateCondition = "backend_xid = ANY(ARRAY(SELECT xmax FROM {meta}.state WHERE shard = ANY($1)))"

	// DrainWithTimeLimit is DrainWriters that bounds the time for which the transaction then holds writes. It needs no
	// other process, except before PostgreSQL 17, which lacks the setting.
	DrainWithTimeLimit = `SELECT CASE WHEN current_setting('transaction_timeout', true) IS NOT NULL
		THEN set_config('transaction_timeout', '1s', true) END FROM {meta}.drain_writers($1)`
)

// terminateSessions ends the store's sessions that have waited for their process for over 500 ms, and satisfy condition.
// The caller repeats it, so it ignores errors.
func (s *Store) terminateSessions(ctx context.Context, pool *conn.Pool, condition string, arguments ...any) {
	ctx, cancel := context.WithTimeout(ctx, PeerTimeout)
	defer cancel()
	_ = s.Pools.Connect(ctx, pool, func(connection *pgx.Conn) error {
		result, err := connection.Exec(ctx, s.Expand(terminateWaitingSessions, "{condition}", s.Expand(condition)), arguments...)
		if result.RowsAffected() > 0 {
			s.Options.Logger.Warn("ended sessions of a stalled process", "store", s.Name, "session_count", result.RowsAffected())
		}
		return err
	})
}

// WatchStateLocks ends each stalled session that locks the state of shards, until stop is called.
// Call that once the lock is granted. It cancels no query, because that closes a connection, and a saturated server would
// then start a session for each shard at each step of a handoff.
func (s *Store) WatchStateLocks(ctx context.Context, shards []int) (stop func()) {
	ctx, stop = context.WithCancel(ctx)
	go func() {
		for wait.Sleep(ctx, handoffStallCheckInterval) {
			// Every connection of the sink's pool may be waiting for that lock.
			s.terminateSessions(s.Lifetime, s.Pools.Application, locksStateCondition, shards)
		}
	}()
	return stop
}

// TerminateStalledSessionsContinuously ends the sessions that were cut off in the middle of a pipeline, until ctx ends.
// A read of pg_stat_activity copies the entry of every session of the server, so a poll per store would take a time that
// is quadratic in the server's shard count. It therefore polls once per server.
func (c *Cluster) TerminateStalledSessionsContinuously(ctx context.Context) {
	storesByServer := map[string][]*Store{}
	for _, store := range c.Stores {
		config := store.Pools.Sink.Config().ConnConfig
		server := fmt.Sprintln(config.User, config.Host, config.Port)
		for _, fallback := range config.Fallbacks {
			server += fmt.Sprintln(fallback.Host, fallback.Port)
		}
		storesByServer[server] = append(storesByServer[server], store)
	}
	var watchers sync.WaitGroup
	for _, stores := range storesByServer {
		watchers.Go(func() {
			for index := 0; wait.Sleep(ctx, stallCheckInterval); {
				// A shard's database need not exist before the split starts.
				connected := slices.DeleteFunc(slices.Clone(stores), func(s *Store) bool { return s.Pools.Last.Load() == nil && s != c.Total })
				if len(connected) > 0 && terminateCutOffSessions(ctx, connected[index%len(connected)], connected) != nil {
					index++
				}
			}
		})
	}
	watchers.Wait()
}

// terminateCutOffSessions ends the cut-off sessions of stores, which share the server of probed. It returns probed's error.
func terminateCutOffSessions(ctx context.Context, probed *Store, stores []*Store) error {
	type session struct{ DatabaseName, ApplicationName string }
	var sessions []session
	getPool := func(s *Store) *conn.Pool { return cmp.Or(s.Pools.Last.Load(), s.Pools.Sink) }
	probeContext, cancel := context.WithTimeout(ctx, PeerTimeout)
	defer cancel()
	err := probed.Pools.Connect(probeContext, getPool(probed), func(connection *pgx.Conn) (err error) {
		sessions, err = pgtable.QueryStructs[session](probeContext, connection, listWaitingSessions)
		return err
	})
	var terminations sync.WaitGroup
	for _, waiting := range sessions {
		for _, store := range stores {
			// The server truncates a long database name.
			config := store.Pools.Sink.Config().ConnConfig
			if store.Metadata == waiting.ApplicationName && strings.HasPrefix(cmp.Or(config.Database, config.User), waiting.DatabaseName) {
				terminations.Go(func() { store.terminateSessions(ctx, getPool(store), isCutOffCondition) })
			}
		}
	}
	terminations.Wait()
	return err
}
