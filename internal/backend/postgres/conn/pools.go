package conn

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/system/wait"
)

// ConnectionPools has a store's connections to its primary, and classifies their errors.
type ConnectionPools struct {
	options PoolOptions
	closing sync.Once
	// Application writes as an application does. The sessions of sink skip the user's triggers and foreign keys.
	Application, Sink *Pool
	// Reader is for the frequent and brief statements of the logs that share a slot. They qualify every name, because
	// its sessions keep the settings of the first store.
	Reader *Pool
	// Last is the pool that connected last. Reads of the metadata use it, so that a process opens only one pool.
	Last    atomic.Pointer[Pool]
	Outages *OutageTracker
	// Host is the first host of the URL.
	Host string
	// StatementGeneration rises when the prepared statements may no longer fit the table.
	StatementGeneration atomic.Uint64
	// lastConnect is the last call of OnConnect, or nil.
	lastConnect atomic.Pointer[connectEvent]
	// userSettings is nil, or the last result of userSettingReads.
	userSettings     atomic.Pointer[UserSettings]
	userSettingReads wait.SharedCall[*UserSettings]
}

// PoolOptions configures a store's connections.
type PoolOptions struct {
	Url string
	// StoreName is for messages.
	StoreName string
	// ConnectionLimit is the number of connections that the store uses at once, in each pool.
	ConnectionLimit int
	// Set, unless nil, shares the connections with its other stores that have the same Url.
	Set *PoolSet
	// MaxSinkSharerCount, unless 0, lowers maxSharerCount for Sink.
	MaxSinkSharerCount int
	// Settings are startup parameters besides sessionSettings. They and Tracer are the same for all stores of a Set.
	Settings map[string]string
	Tracer   pgx.QueryTracer
	// ApplicationName marks the sessions that the store uses. SessionSetup is SQL that may set their search_path.
	ApplicationName, SessionSetup string
	Logger                        *slog.Logger
	// OnConnect is called as reportConnect says, and OnDefinitionChange after IsDefinitionChange.
	OnConnect, OnDefinitionChange func()
	// RemoveCause gets each result of connect's use, outside any transaction, and returns the error to report.
	RemoveCause func(context.Context, *pgx.Conn, error) error
}

// OpenPools returns the pools without connecting.
func OpenPools(options PoolOptions) (p *ConnectionPools, err error) {
	p = &ConnectionPools{options: options}
	set := cmp.Or(options.Set, &PoolSet{})
	if p.Application, err = p.newPool(set, kindApplication); err != nil {
		return nil, err
	}
	p.Host = p.Application.config.ConnConfig.Host
	// These parse the same URL.
	p.Sink, _ = p.newPool(set, kindSink)
	p.Reader, _ = p.newPool(set, kindReader)
	return p, nil
}

// Close ends every connection that no other store shares.
func (p *ConnectionPools) Close() {
	p.closing.Do(func() {
		p.Application.shared.leave()
		p.Sink.shared.leave()
		p.Reader.shared.leave()
	})
}

// Connect runs use on a connection of pool, and classifies its error.
func (p *ConnectionPools) Connect(ctx context.Context, pool *Pool, use func(*pgx.Conn) error) error {
	pooled, err := p.Outages.acquire(ctx, pool)
	if err == nil {
		err = use(pooled.Conn())
		err = cmp.Or(takeInterruptedWait(pooled.Conn().PgConn()), err)
		if session := pooled.Conn().PgConn(); !session.IsClosed() && !session.IsBusy() && session.TxStatus() != 'I' {
			_, _ = pooled.Exec(ctx, "ROLLBACK") // If this fails, Release closes the connection.
		}
		err = p.options.RemoveCause(ctx, pooled.Conn(), err)
		pool.release(pooled)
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
