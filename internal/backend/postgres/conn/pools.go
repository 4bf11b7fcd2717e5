package conn

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// ConnectionPools has a store's connections to its primary, and classifies their errors.
type ConnectionPools struct {
	options PoolOptions
	// Application writes as an application does. The sessions of sink skip the user's triggers and foreign keys.
	Application, Sink *pgxpool.Pool
	// Last is the pool that connected last. Reads of the metadata use it, so that a process opens only one pool.
	Last    atomic.Pointer[pgxpool.Pool]
	Outages *OutageTracker
	// StatementGeneration rises when the prepared statements may no longer fit the table.
	StatementGeneration atomic.Uint64
}

// PoolOptions configures a store's connections.
type PoolOptions struct {
	Url string
	// StoreName is for messages.
	StoreName string
	// ConnectionLimit is the size of each pool.
	ConnectionLimit int
	// Settings are startup parameters besides sessionSettings, and SessionSetup is SQL that each new session runs.
	Settings     map[string]string
	SessionSetup string
	Logger       *slog.Logger
	// OnConnect is called for each new connection, and OnDefinitionChange for an error that IsDefinitionChange.
	OnConnect, OnDefinitionChange func()
	// RemoveCause gets each result of connect's use, outside any transaction, and returns the error to report.
	RemoveCause func(context.Context, *pgx.Conn, error) error
}

// OpenPools returns the pools without connecting.
func OpenPools(options PoolOptions) (p *ConnectionPools, err error) {
	p = &ConnectionPools{options: options}
	if p.Application, err = p.newPool(nil); err != nil {
		return nil, err
	}
	if p.Sink, err = p.newPool(map[string]string{"session_replication_role": "replica"}); err != nil {
		p.Application.Close()
		return nil, err
	}
	p.Outages = getOutageTracker(&p.Sink.Config().ConnConfig.Config)
	return p, nil
}

// Close ends every connection.
func (p *ConnectionPools) Close() {
	p.Application.Close()
	p.Sink.Close()
}

func (p *ConnectionPools) newPool(settings map[string]string) (pool *pgxpool.Pool, err error) {
	config, err := ParseURL(p.options.Url)
	if err != nil {
		return nil, fmt.Errorf("the URL of %s: %w", p.options.StoreName, err)
	}
	config.MaxConns, config.MaxConnIdleTime, config.HealthCheckPeriod = int32(p.options.ConnectionLimit), 30*time.Second,
		10*time.Second
	config.PingTimeout, config.MaxConnLifetimeJitter = ConnectTimeout, config.MaxConnLifetime
	config.ConnConfig.ConnectTimeout = cmp.Or(config.ConnConfig.ConnectTimeout, ConnectTimeout)
	maps.Copy(config.ConnConfig.RuntimeParams, p.options.Settings)
	maps.Copy(config.ConnConfig.RuntimeParams, sessionSettings)
	maps.Copy(config.ConnConfig.RuntimeParams, settings)
	config.ConnConfig.OnNotice, config.PrepareConn = recordInterruptedWait, p.prepareConnection
	config.BeforeConnect = func(_ context.Context, next *pgx.ConnConfig) error {
		p.Outages.Hosts.PreferPrimary(&next.Config)
		return nil
	}
	config.AfterConnect = func(ctx context.Context, connection *pgx.Conn) error {
		p.Last.Store(pool)
		p.Outages.Hosts.recordPrimary(ctx, connection)
		p.options.OnConnect()
		results, err := connection.PgConn().Exec(ctx,
			"SELECT current_setting('tablesplit.writer', true); "+conditionalSettings+"; "+p.options.SessionSetup).ReadAll()
		if err == nil && string(results[0].Rows[0][0]) != "on" {
			return failure.New(failure.Halted,
				"%s: the session lacks its startup parameters; connect to the server itself, not to a pooler", p.options.StoreName)
		}
		return err
	}
	return pgxpool.NewWithConfig(context.Background(), config)
}

// prepareConnection is a pool's PrepareConn. The pool replaces a connection for which it returns false.
func (p *ConnectionPools) prepareConnection(ctx context.Context, connection *pgx.Conn) (isUsable bool, err error) {
	// The pool pings only a connection that was idle for a second, and a restart can be faster.
	if isClosedByPeer(connection.PgConn().Conn()) {
		return false, nil
	}
	const generationKey = "statement generation"
	data, generation := connection.PgConn().CustomData(), p.StatementGeneration.Load()
	if previous, isUsed := data[generationKey].(uint64); isUsed && previous != generation {
		attemptContext, cancel := context.WithTimeout(ctx, ConnectTimeout)
		defer cancel()
		if connection.DeallocateAll(attemptContext) != nil {
			return false, ctx.Err()
		}
	}
	data[generationKey] = generation
	return refreshCommitLevel(ctx, connection)
}

// Connect runs use on a connection of pool, and classifies its error.
func (p *ConnectionPools) Connect(ctx context.Context, pool *pgxpool.Pool, use func(*pgx.Conn) error) error {
	pooled, err := p.Outages.acquire(ctx, pool)
	if err == nil {
		err = use(pooled.Conn())
		err = cmp.Or(takeInterruptedWait(pooled.Conn().PgConn()), err)
		if session := pooled.Conn().PgConn(); !session.IsClosed() && !session.IsBusy() && session.TxStatus() != 'I' {
			_, _ = pooled.Exec(ctx, "ROLLBACK") // If this fails, Release closes the connection.
		}
		err = p.options.RemoveCause(ctx, pooled.Conn(), err)
		pooled.Release()
	}
	if IsConnectionError(err) && ctx.Err() == nil && !HasSQLState(err, "25P03") {
		pool.Reset() // The idle connections to a restarted server are dead too.
	}
	return p.Classify(ctx, err)
}

// TerminateStalledSessions ends the store's writing sessions whose process stopped in the middle of a statement,
// where idle_in_transaction_session_timeout does not apply.
func (p *ConnectionPools) TerminateStalledSessions(ctx context.Context, connection *pgx.Conn) {
	_, err := connection.Exec(ctx, `ROLLBACK; SELECT pg_terminate_backend(pid) FROM pg_stat_activity
		WHERE datname = current_database() AND usename = session_user AND application_name = current_setting('application_name')
		AND backend_xid IS NOT NULL AND wait_event_type = 'Client' AND state_change < now() - interval '3s'`)
	if err != nil {
		p.options.Logger.Warn("cannot end stalled sessions", "store", p.options.StoreName, "error", err)
	}
}
