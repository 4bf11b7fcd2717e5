package snapshot

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/conn"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const (
	// standbyTimeout is how long a scan waits for a standby to connect and catch up, before it reads the primary.
	standbyTimeout    = time.Second
	standbyRetryDelay = 30 * time.Second
)

// standbyReader takes the scans off the primary, if the store's URL also lists a hot standby.
//
// A standby is used once it has a marker of the primary's incarnation, which proves that it follows that primary, and
// has replayed the primary's WAL as of the call. Its snapshot then equals one that the primary had during the call.
//
// A snapshot on a standby without hot_standby_feedback delays the replay, and is then cancelled. With it, the scan's
// locks and buffer pins still delay the replay, for which every commit waits under remote_apply. Neither is scanned.
type standbyReader struct {
	store *meta.Store
	// pool is nil if the URL has one host.
	pool *pgxpool.Pool
	// lastFailure is nil until a standby has failed.
	lastFailure atomic.Pointer[time.Time]
}

// primaryStatus is what a read on a standby has to take from the primary.
type primaryStatus struct {
	incarnation, flushedLSN string
	requirement             conn.StandbyRequirement
	awaitsReplay            bool
}

// bindIncarnation makes statement compare with the primary's incarnation instead of the standby's own.
func (p *primaryStatus) bindIncarnation(store *meta.Store, statement string) string {
	return strings.ReplaceAll(statement, store.Expand("{meta}.get_incarnation()"), pgtable.QuoteLiteral(p.incarnation))
}

func (r *standbyReader) open(store *meta.Store) (err error) {
	r.store = store
	config := store.Pools.Sink.Config()
	first := config.ConnConfig
	isOtherHost := func(other *pgconn.FallbackConfig) bool { return other.Host != first.Host || other.Port != first.Port }
	if slices.ContainsFunc(first.Fallbacks, isOtherHost) {
		first.ValidateConnect, config.AfterConnect = pgconn.ValidateConnectTargetSessionAttrsStandby, nil
		r.pool, err = pgxpool.NewWithConfig(context.Background(), config)
	}
	return err
}

func (r *standbyReader) close() {
	if r.pool != nil {
		r.pool.Close()
	}
}

// connect calls use with a connection to a standby, or else with one to the primary and a status of nil.
func (r *standbyReader) connect(ctx context.Context, use func(*pgx.Conn, *primaryStatus) error) error {
	s := r.store
	if failed := r.lastFailure.Load(); r.pool != nil && (failed == nil || time.Since(*failed) > standbyRetryDelay) {
		var status primaryStatus
		err := s.Pools.Connect(ctx, s.Pools.Sink, func(connection *pgx.Conn) error {
			const query = "SELECT {meta}.get_incarnation(), pg_current_wal_flush_lsn()::text, " + conn.StandbyRequirementColumn +
				", current_setting('synchronous_commit') = 'remote_apply'"
			return connection.QueryRow(ctx, s.Expand(query)).
				Scan(&status.incarnation, &status.flushedLSN, &status.requirement, &status.awaitsReplay)
		})
		if err != nil {
			return err
		}
		pooled, err := r.acquireCurrent(ctx, &status)
		if err == nil {
			defer pooled.Release()
			if err = use(pooled.Conn(), &status); conn.IsConnectionError(err) || conn.HasSQLState(err, conn.RolledBackClass) {
				r.recordFailure(ctx, err) // The caller's next attempt reads the primary.
			}
			_, _ = pooled.Exec(ctx, "ROLLBACK") // The pool closes a connection that is still in a transaction.
			return s.Pools.Classify(ctx, err)
		}
		r.recordFailure(ctx, err)
	}
	return s.Pools.Connect(ctx, s.Pools.Sink, func(connection *pgx.Conn) error { return use(connection, nil) })
}

func (r *standbyReader) recordFailure(ctx context.Context, err error) {
	if ctx.Err() == nil {
		r.lastFailure.Store(new(time.Now()))
		r.store.Options.Logger.Warn("cannot scan a standby; scanning the primary", "store", r.store.Name, "error", err)
	}
}

func (r *standbyReader) acquireCurrent(ctx context.Context, status *primaryStatus) (*pgxpool.Conn, error) {
	const pollInterval = 5 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, standbyTimeout)
	defer cancel()
	pooled, err := r.pool.Acquire(ctx)
	if err != nil {
		return nil, err
	}
	query := r.store.Expand(`SELECT pg_is_in_recovery() AND incarnation = $1
		AND pg_last_wal_replay_lsn() >= $2::text::pg_lsn FROM {meta}.log_head`)
	var hasFeedback bool
	err = pooled.QueryRow(ctx, "SELECT current_setting('hot_standby_feedback')::bool").Scan(&hasFeedback)
	if err == nil && (!hasFeedback || status.awaitsReplay) {
		err = errors.New("that needs hot_standby_feedback = on, and another synchronous_commit than remote_apply")
	}
	for err == nil {
		var isCurrent bool
		if err = pooled.QueryRow(ctx, query, status.incarnation, status.flushedLSN).Scan(&isCurrent); isCurrent {
			return pooled, nil
		} else if err == nil {
			err = wait.SleepOrFail(ctx, pollInterval)
		}
	}
	pooled.Release()
	return nil, err
}
