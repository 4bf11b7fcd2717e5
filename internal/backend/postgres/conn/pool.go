package conn

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	"golang.org/x/sync/semaphore"

	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// Keys of a connection's CustomData. A *ConnectionPools is there under currentStoreKey once the session has its settings.
// generationsKey has the StatementGeneration at each store's last use of the connection.
const currentStoreKey, generationsKey = "current store", "statement generations"

// serverKey has that field of a connectEvent.
const serverKey = "server"

// acquiringPoolKey has, in the context of an Acquire, the *Pool that the connection is for.
type acquiringPoolKey struct{}

// Pool is one store's share of its database's connections. ConnectionPools.Connect lends a session that has the
// store's own application_name and search_path, whichever store has used it before.
type Pool struct {
	store   *ConnectionPools
	config  *pgxpool.Config
	shared  *sharedPool
	permits *semaphore.Weighted
}

func (p *ConnectionPools) newPool(set *PoolSet, kind poolKind) (*Pool, error) {
	config, err := ParseURL(p.options.Url)
	if err != nil {
		return nil, fmt.Errorf("the URL of %s: %w", p.options.StoreName, err)
	}
	config.MaxConns = int32(p.options.ConnectionLimit)
	config.MaxConnIdleTime, config.HealthCheckPeriod = 30*time.Second, 10*time.Second
	config.PingTimeout, config.MaxConnLifetimeJitter = ConnectTimeout, config.MaxConnLifetime
	config.ConnConfig.ConnectTimeout = cmp.Or(config.ConnConfig.ConnectTimeout, ConnectTimeout)
	parameters := config.ConnConfig.RuntimeParams
	maps.Copy(parameters, p.options.Settings)
	maps.Copy(parameters, statementSettings)
	maps.Copy(parameters, sessionSettings)
	parameters["application_name"] = p.options.ApplicationName
	maxStoreCount := maxSharerCount
	switch kind {
	case kindSink:
		parameters["session_replication_role"] = "replica"
		maxStoreCount = min(maxStoreCount, cmp.Or(p.options.MaxSinkSharerCount, maxStoreCount))
	case kindReader:
		config.MaxConns, maxStoreCount = readerConnectionLimit-1, maxReaderSharerCount
	case kindApplication:
	}
	config.ConnConfig.OnNotice, config.ConnConfig.Tracer = recordInterruptedWait, p.options.Tracer
	p.Outages = getOutageTracker(&config.ConnConfig.Config)
	config.BeforeConnect = func(_ context.Context, next *pgx.ConnConfig) error {
		p.Outages.Hosts.PreferPrimary(&next.Config)
		return nil
	}
	sharedConfig := config.Copy()
	sharedConfig.AfterConnect, sharedConfig.PrepareConn = p.Outages.initializeSession, prepareSharedConnection
	config.PrepareConn = p.prepareConnection
	return &Pool{
		store: p, config: config, shared: set.join(poolKey{url: p.options.Url, kind: kind}, sharedConfig, maxStoreCount),
		permits: semaphore.NewWeighted(int64(config.MaxConns)),
	}, nil
}

// Config returns a copy of the configuration that the store would have for a pool of its own.
func (p *Pool) Config() *pgxpool.Config { return p.config.Copy() }

// Reset replaces the sessions of all stores that share them. One that is in use ends when it is released.
func (p *Pool) Reset() {
	pool, _ := p.shared.getPool()
	pool.Reset()
}

func (p *Pool) acquire(ctx context.Context) (*pgxpool.Conn, error) {
	if err := p.permits.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	connection, err := p.shared.acquire(context.WithValue(ctx, acquiringPoolKey{}, p))
	if err != nil {
		p.permits.Release(1)
	}
	return connection, err
}

func (p *Pool) release(connection *pgxpool.Conn) {
	p.shared.release(connection)
	p.permits.Release(1)
}

func (p *Pool) ping(ctx context.Context) error {
	pool, _ := p.shared.getPool()
	return pool.Ping(ctx)
}

// initializeSession is the AfterConnect of a sharedPool.
func (t *OutageTracker) initializeSession(ctx context.Context, connection *pgx.Conn) error {
	t.Hosts.recordPrimary(ctx, connection)
	const query = `SELECT current_setting('tablesplit.writer', true), extract(epoch FROM pg_postmaster_start_time())
		|| ' ' || (SELECT oid FROM pg_database WHERE datname = current_database()); ` + conditionalSettings
	results, err := connection.PgConn().Exec(ctx, query).ReadAll()
	if err != nil {
		return err
	}
	connection.PgConn().CustomData()[serverKey] = string(results[0].Rows[0][1])
	if string(results[0].Rows[0][0]) != "on" {
		return failure.New(failure.Halted, "the session at %s:%d lacks its startup parameters; connect to the server "+
			"itself, not to a pooler", connection.Config().Host, connection.Config().Port)
	}
	return nil
}

// connectEvent is a store's first use of a connection. server identifies the server's start, and the database.
type connectEvent struct {
	server string
	time   time.Time
}

// reportConnect calls OnConnect at the store's first use of a connection. In a shared pool it leaves out most calls
// for the same server, because each makes a store take a connection, and so the pool would grow by itself.
func (p *Pool) reportConnect(connection *pgx.Conn) {
	const minInterval = 10 * time.Second
	server, _ := connection.PgConn().CustomData()[serverKey].(string)
	last := p.store.lastConnect.Load()
	if _, isShared := p.shared.getPool(); isShared && last != nil && last.server == server &&
		time.Since(last.time) < minInterval {
		return
	}
	p.store.lastConnect.Store(&connectEvent{server, time.Now()})
	p.store.options.OnConnect()
}

// prepareSharedConnection is the PrepareConn of a sharedPool, which replaces a connection for which it returns false.
func prepareSharedConnection(ctx context.Context, connection *pgx.Conn) (isUsable bool, err error) {
	pool, isForStore := ctx.Value(acquiringPoolKey{}).(*Pool)
	if !isForStore {
		return !isClosedByPeer(connection.PgConn().Conn()), nil
	}
	if _, isUsed := getGenerations(connection)[pool.store]; !isUsed {
		if pool != pool.store.Reader {
			pool.store.Last.Store(pool)
		}
		pool.reportConnect(connection)
	}
	if isUsable, err := pool.store.prepareConnection(ctx, connection); !isUsable || pool == pool.store.Reader {
		return isUsable, err
	}
	return pool.store.adoptSession(ctx, connection)
}

func getGenerations(connection *pgx.Conn) map[*ConnectionPools]uint64 {
	data := connection.PgConn().CustomData()
	if data[generationsKey] == nil {
		data[generationsKey] = map[*ConnectionPools]uint64{}
	}
	return data[generationsKey].(map[*ConnectionPools]uint64)
}

// prepareConnection has the results of a pool's PrepareConn.
func (p *ConnectionPools) prepareConnection(ctx context.Context, connection *pgx.Conn) (isUsable bool, err error) {
	// The pool pings only a connection that was idle for a second, and a restart can be faster.
	if isClosedByPeer(connection.PgConn().Conn()) {
		return false, nil
	}
	generations, generation := getGenerations(connection), p.StatementGeneration.Load()
	if previous, isUsed := generations[p]; isUsed && previous != generation {
		attemptContext, cancel := context.WithTimeout(ctx, ConnectTimeout)
		defer cancel()
		if connection.DeallocateAll(attemptContext) != nil {
			return false, ctx.Err()
		}
	}
	generations[p] = generation
	return refreshCommitLevel(ctx, connection)
}

// adoptSession gives the session the store's settings, and has the results of a pool's PrepareConn. The server keeps
// each plan with its search_path, and a store's statements always run under the same one, so they are not planned again.
func (p *ConnectionPools) adoptSession(ctx context.Context, connection *pgx.Conn) (isUsable bool, err error) {
	data := connection.PgConn().CustomData()
	previous := data[currentStoreKey]
	if previous == p {
		return true, nil
	}
	data[currentStoreKey] = p
	attemptContext, cancel := context.WithTimeout(ctx, ConnectTimeout)
	defer cancel()
	setup := "SET application_name = " + pgx.Identifier{p.options.ApplicationName}.Sanitize() + "; RESET search_path; "
	_, err = connection.Exec(attemptContext, setup+p.options.SessionSetup)
	if previous != nil && ctx.Err() == nil {
		return err == nil, nil // The server may have closed an idle connection.
	}
	return err == nil, err
}
