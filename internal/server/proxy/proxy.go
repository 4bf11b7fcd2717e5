// Package proxy serves PostgreSQL's wire protocol, and runs its clients' transactions on pooled connections.
//
// A session has a goroutine that reads the client and writes to the server connection that the session holds. Each
// server connection has one that reads the server and writes to the client. So only the poller wakes a goroutine, and
// each direction has its own backpressure. docs/proxy.md has the behavior, and journal/proxy.md the reasons.
package proxy

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"log/slog"
	"maps"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"
	"golang.org/x/sync/semaphore"

	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/server/proxy/pgwire"
	"github.com/tablesplit/tablesplit/internal/server/proxy/route"
	"github.com/tablesplit/tablesplit/internal/server/proxy/source"
	"github.com/tablesplit/tablesplit/internal/server/proxy/sqltext"
	"github.com/tablesplit/tablesplit/internal/server/proxy/traffic"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const (
	// maxStatementLength limits a Query or a Parse. Parameters, rows and COPY data are streamed, and have no limit.
	maxStatementLength = 64 << 20
	// statementBudgetBytes limits the long statements that are being received at one time.
	statementBudgetBytes = 256 << 20
	statementCacheBytes  = 32 << 20
	planCacheBytes       = 32 << 20
	// Beyond MaxClientCount, up to maxRefusalCount connections at a time get an error. Others are closed.
	maxRefusalCount  = 256
	acceptRetryDelay = 50 * time.Millisecond
)

var errDraining = pgwire.NewError(pgwire.AdminShutdown, "terminating connection because the proxy is stopping")

// Peer is another proxy of the cluster.
type Peer struct{ Name, Address string }

// Options configures a Proxy.
type Options struct {
	// Name is the node's name.
	Name string
	// Source has the hosts of the source, its database, and tablesplit's own credentials.
	Source *pgxpool.Config
	// Table is the main table, whose name the metadata schemas have. Without Shards the proxy only pools.
	Table    string
	Group    route.Group
	Shards   []ShardLocation
	Streams  Streams
	Migrator Migrator
	// MetadataSchema and MayHaveHandedOff are as in source.Options.
	MetadataSchema   string
	MayHaveHandedOff func(needsCurrentAnswer bool) bool
	// ListPeers returns the other proxies, which share the server and may receive this one's cancel requests.
	ListPeers func() []Peer
	// ListPeerWaits returns the ListWaits of those that answer in time. Only a proxy with Shards needs it.
	ListPeerWaits func(context.Context) []SessionWait
	// TLS has the proxy's certificate, and the authority of its peers'. If it is nil, only loopback clients are served.
	TLS *tls.Config
	// Limits has no zero field except PoolSize.
	Limits config.Proxy
	Logger *slog.Logger
}

// Proxy is the role's server.
type Proxy struct {
	// Traffic has the statements and transactions that the clients have sent.
	Traffic *traffic.Recorder

	options Options
	source  *source.Source
	// database is the source's, and databases has it before those of the shards.
	database   *database
	databases  []*database
	sourceSide *side
	shardSides []*side
	planner    *route.Planner
	// groupNames has the names of the group's tables, one on each line.
	groupNames string
	hints      *hintCache
	waits      streamWaits
	// heldCount is the number of sessions that wait for a handoff.
	heldCount     atomic.Int64
	subscriptions subscriptions
	verifiers     verifierComparison

	authenticator   *authenticator
	statements      *sqltext.Cache
	statementBudget *semaphore.Weighted
	metrics         counters

	isDraining atomic.Bool
	// lifetime ends when the remaining clients are disconnected.
	lifetime    context.Context
	endLifetime context.CancelFunc
	// goroutines has those of the clients and the sweeper.
	goroutines  sync.WaitGroup
	stopSweeper context.CancelFunc

	mutex    sync.Mutex
	listener net.Listener
	// connections has every accepted connection, and sessions those that have logged in, by their process ID.
	connections map[net.Conn]bool
	sessions    map[uint32]*session
}

// New returns a Proxy without connecting.
func New(options Options) (*Proxy, error) {
	p := &Proxy{
		options: options, statements: sqltext.NewCache(statementCacheBytes),
		statementBudget: semaphore.NewWeighted(statementBudgetBytes),
		connections:     map[net.Conn]bool{}, sessions: map[uint32]*session{},
	}
	p.lifetime, p.endLifetime = context.WithCancel(context.Background())
	database := options.Source.ConnConfig
	p.database = newDatabase(cmp.Or(database.Database, database.User), &database.Config, options.Limits, 0, &p.metrics)
	var err error
	p.source, err = source.Open(source.Options{
		Database: options.Source, MetadataSchema: options.MetadataSchema, Group: options.Group,
		MayHaveHandedOff: options.MayHaveHandedOff, OnPrimaryChange: p.database.closeOtherHosts,
	})
	if err != nil {
		return nil, err
	}
	p.groupNames = strings.Join(slices.Concat(slices.Collect(maps.Keys(options.Group.ShardKeys)), options.Group.ReferenceTables), "\n")
	p.planner, p.hints = route.NewPlanner(planCacheBytes), newHintCache()
	p.Traffic = traffic.NewRecorder(traffic.Options{ShardCount: len(options.Shards), FindKeys: p.source.SampleKeys})
	p.subscriptions.sessions = map[string]map[*session]bool{}
	p.initializeWaits()
	if err := p.openSides(); err != nil {
		p.closeDatabases()
		return nil, err
	}
	if p.authenticator, err = newAuthenticator(p, []byte(rand.Text())); err != nil {
		p.closeDatabases()
		return nil, err
	}
	var ctx context.Context
	ctx, p.stopSweeper = context.WithCancel(context.Background())
	p.goroutines.Go(func() {
		for wait.Sleep(ctx, sweepInterval) {
			for _, swept := range p.databases {
				p.sweepDatabase(swept)
			}
		}
	})
	p.goroutines.Go(func() {
		for wait.Sleep(ctx, spareInterval) {
			for _, shards := range p.databases[1:] {
				p.openSpareConnections(ctx, shards)
			}
		}
	})
	if len(options.Shards) > 0 {
		p.goroutines.Go(func() { p.detectDeadlocks(ctx) })
	}
	if len(options.Group.ReferenceTables) > 0 {
		p.goroutines.Go(func() { p.confirmReferencesEarly(ctx) })
	}
	return p, nil
}

func (p *Proxy) sweepDatabase(d *database) {
	d.pool.Sweep()
	if d.pool.GetStatistics().BusyCount == 0 {
		return
	}
	// These reads find a new primary while every session waits for one that does not answer.
	p.source.Ownership.StartCheck()
	if !d.isSource() {
		d.catalog.GetDescription()
	}
}

func (p *Proxy) closeDatabases() {
	p.endLifetime()
	for _, closed := range p.databases {
		closed.closeOtherHosts("")
		if !closed.isSource() {
			closed.catalog.Close()
		}
	}
	p.source.Close()
}

// Serve accepts clients until Drain.
func (p *Proxy) Serve(listener net.Listener) {
	p.mutex.Lock()
	p.listener = listener
	p.mutex.Unlock()
	defer listener.Close()
	for !p.isDraining.Load() {
		connection, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			p.options.Logger.Warn("the proxy cannot accept a client", "error", err)
			time.Sleep(acceptRetryDelay)
			continue
		}
		p.startClient(connection)
	}
}

func (p *Proxy) startClient(connection net.Conn) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	excessCount := len(p.connections) + 1 - p.options.Limits.MaxClients
	if excessCount > maxRefusalCount || p.isDraining.Load() {
		_ = connection.Close()
		return
	}
	p.connections[connection] = true
	p.goroutines.Go(func() {
		p.serveClient(connection, excessCount > 0)
		p.mutex.Lock()
		defer p.mutex.Unlock()
		delete(p.connections, connection)
	})
}

// CheckReady returns an error unless the proxy accepts clients and reaches the source.
func (p *Proxy) CheckReady() error {
	if p.isDraining.Load() {
		return errors.New("the proxy is stopping")
	}
	_, err := p.source.Ownership.Check()
	return err
}

// Drain stops accepting clients, ends each session once it is outside a transaction, and closes the proxy.
// When ctx ends, it disconnects the remaining clients, whose transactions the server rolls back.
func (p *Proxy) Drain(ctx context.Context) {
	p.mutex.Lock()
	p.isDraining.Store(true)
	if p.listener != nil {
		_ = p.listener.Close()
	}
	p.mutex.Unlock()
	for _, session := range p.listSessions() {
		session.recheckIdle()
	}
	p.stopSweeper()
	stopTimer := context.AfterFunc(ctx, p.disconnectClients)
	p.goroutines.Wait()
	stopTimer()
	p.closeDatabases()
}

func (p *Proxy) disconnectClients() {
	p.mutex.Lock()
	sessions, connections := slices.Collect(maps.Values(p.sessions)), slices.Collect(maps.Keys(p.connections))
	p.mutex.Unlock()
	for _, session := range sessions {
		session.mutex.Lock()
		session.fail(errDraining)
		session.mutex.Unlock()
	}
	for _, closed := range p.databases {
		closed.closeOtherHosts("")
	}
	p.endLifetime()
	p.source.Interrupt()
	// The sessions get this long to send their error.
	deadline := time.Now().Add(100 * time.Millisecond)
	for _, connection := range connections {
		_ = connection.SetDeadline(deadline) // It fails only on a closed connection.
	}
}
