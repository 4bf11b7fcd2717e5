package postgres

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// connectionPools has a store's connections to its primary, and classifies their errors.
type connectionPools struct {
	store *Store
	// application writes as an application does. The sessions of sink skip the user's triggers and foreign keys.
	application, sink *pgxpool.Pool
	// last is the pool that connected last. Reads of the metadata use it, so that a process opens only one pool.
	last    atomic.Pointer[pgxpool.Pool]
	outages *outageTracker
	// statementGeneration rises when the prepared statements may no longer fit the table.
	statementGeneration atomic.Uint64
}

func (p *connectionPools) newPool(connectionLimit int, settings map[string]string) (pool *pgxpool.Pool, err error) {
	s := p.store
	config, err := parseURL(s.options.URL)
	if err != nil {
		return nil, fmt.Errorf("the URL of %s: %w", s.name, err)
	}
	config.MaxConns, config.MaxConnIdleTime, config.HealthCheckPeriod = int32(connectionLimit), 30*time.Second,
		10*time.Second
	config.PingTimeout, config.MaxConnLifetimeJitter = connectTimeout, config.MaxConnLifetime
	config.ConnConfig.ConnectTimeout = cmp.Or(config.ConnConfig.ConnectTimeout, connectTimeout)
	config.ConnConfig.RuntimeParams["application_name"] = s.metadata
	maps.Copy(config.ConnConfig.RuntimeParams, sessionSettings)
	maps.Copy(config.ConnConfig.RuntimeParams, settings)
	config.ConnConfig.OnNotice, config.PrepareConn = recordInterruptedWait, p.prepareConnection
	config.BeforeConnect = func(_ context.Context, next *pgx.ConnConfig) error {
		p.outages.hosts.preferPrimary(&next.Config)
		return nil
	}
	config.AfterConnect = func(ctx context.Context, connection *pgx.Conn) error {
		p.last.Store(pool)
		p.outages.hosts.recordPrimary(ctx, connection)
		s.confirmer.requested.Notify() // A restart ends all the old connections.
		results, err := connection.PgConn().Exec(ctx,
			"SELECT current_setting('tablesplit.writer', true); "+conditionalSettings+"; "+s.buildSearchPathUpdate()).ReadAll()
		if err == nil && string(results[0].Rows[0][0]) != "on" {
			return failure.New(failure.Halted,
				"%s: the session lacks its startup parameters; connect to the server itself, not to a pooler", s.name)
		}
		return err
	}
	return pgxpool.NewWithConfig(context.Background(), config)
}

// prepareConnection is a pool's PrepareConn. The pool replaces a connection for which it returns false.
func (p *connectionPools) prepareConnection(ctx context.Context, connection *pgx.Conn) (isUsable bool, err error) {
	// The pool pings only a connection that was idle for a second, and a restart can be faster.
	if isClosedByPeer(connection.PgConn().Conn()) {
		return false, nil
	}
	const generationKey = "statement generation"
	data, generation := connection.PgConn().CustomData(), p.statementGeneration.Load()
	if previous, isUsed := data[generationKey].(uint64); isUsed && previous != generation {
		attemptContext, cancel := context.WithTimeout(ctx, connectTimeout)
		defer cancel()
		if connection.DeallocateAll(attemptContext) != nil {
			return false, ctx.Err()
		}
	}
	data[generationKey] = generation
	return refreshCommitLevel(ctx, connection)
}

// connect runs use on a connection of pool, and classifies its error.
func (p *connectionPools) connect(ctx context.Context, pool *pgxpool.Pool, use func(*pgx.Conn) error) error {
	pooled, err := p.outages.acquire(ctx, pool)
	if err == nil {
		err = use(pooled.Conn())
		err = cmp.Or(takeInterruptedWait(pooled.Conn().PgConn()), err)
		if session := pooled.Conn().PgConn(); !session.IsClosed() && !session.IsBusy() && session.TxStatus() != 'I' {
			_, _ = pooled.Exec(ctx, "ROLLBACK") // If this fails, Release closes the connection.
		}
		err = p.addOverflowTable(ctx, pooled.Conn(), err)
		pooled.Release()
	}
	if isConnectionError(err) && ctx.Err() == nil && !hasSQLState(err, "25P03") {
		pool.Reset() // The idle connections to a restarted server are dead too.
	}
	return p.classify(ctx, err)
}

// terminateStalledSessions ends the store's writing sessions whose process stopped in the middle of a statement,
// where idle_in_transaction_session_timeout does not apply.
func (p *connectionPools) terminateStalledSessions(ctx context.Context, connection *pgx.Conn) {
	_, err := connection.Exec(ctx, `ROLLBACK; SELECT pg_terminate_backend(pid) FROM pg_stat_activity
		WHERE datname = current_database() AND usename = session_user AND application_name = current_setting('application_name')
		AND backend_xid IS NOT NULL AND wait_event_type = 'Client' AND state_change < now() - interval '3s'`)
	if err != nil {
		p.store.options.Logger.Warn("cannot end stalled sessions", "store", p.store.name, "error", err)
	}
}
