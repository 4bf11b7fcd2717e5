package proxy

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/server/proxy/pgwire"
	"github.com/tablesplit/tablesplit/internal/server/proxy/pool"
	"github.com/tablesplit/tablesplit/internal/server/proxy/source"
	"github.com/tablesplit/tablesplit/internal/server/proxy/upstream"
)

const (
	// A connection is closed after it has been idle for idleSweepCount times sweepInterval.
	sweepInterval, idleSweepCount = 10 * time.Second, 30
	maxDefaultPoolSize            = 300
	// connectRetryDelay separates the attempts to reach a primary during a restart or failover.
	connectRetryDelay = 100 * time.Millisecond
)

var errServerIsFull = errors.New("the server has refused another connection")

type slot = pool.Slot[*serverConnection]

// database is one database of one server, with its pool. The pool has a key for each role.
type database struct {
	name    string
	server  *upstream.Server
	limits  config.Proxy
	pool    *pool.Pool[*serverConnection]
	metrics *counters
	// index is in Proxy.databases, and 0 for the source. The other fields of this block are for a shards' database.
	index      int
	sides      []*side
	catalog    *source.ShardDatabase
	listener   *source.Listener
	references referenceState
	// siblingCount is the number of the shards' databases at address, which share that server's connections.
	address      string
	siblingCount int
	hasPoolSize  atomic.Bool
	// shardShare is the fraction of the shards that the database holds.
	shardShare float64
	// spareCount belongs to openSpareConnections, which gives the sides their connections in turn.
	spareCount int
	// maxSchemaCount is how many of sides one connection should serve. The source has no sides, and 0.
	maxSchemaCount int
	// lastSequenceRead is when a session was last pinned for currval or lastval.
	lastSequenceRead atomic.Pointer[time.Time]

	overrides overrideCache
	// proofsParse is from encodeProofsParse.
	proofsParse []byte

	mutex       sync.Mutex
	connections map[*serverConnection]bool
}

func newDatabase(name string, hosts *pgconn.Config, limits config.Proxy, maxSchemaCount int, metrics *counters) *database {
	return &database{
		name: name, server: upstream.NewServer(hosts), limits: limits, metrics: metrics, maxSchemaCount: maxSchemaCount,
		connections: map[*serverConnection]bool{},
		pool: pool.New[*serverConnection](pool.Options{
			Size: limits.PoolSize, MaxWaiterCount: limits.MaxWaitingClients, WaitTimeout: limits.WaitTimeout,
			IdleSweepCount: idleSweepCount, MaxAffinityCount: maxSchemaCount,
		}),
	}
}

func (d *database) isSource() bool { return d.index == 0 }

// computeDefaultPoolSize leaves half of the server's connections to the split and to other clients.
func computeDefaultPoolSize(connectionLimit, proxyCount int) int {
	return min(max(connectionLimit/2/proxyCount, 1), maxDefaultPoolSize)
}

// connect logs in to the database. overrides has further startup parameters, encoded.
func (d *database) connect(login upstream.Login, overrides string) (*upstream.Connection, error) {
	if !d.isSource() {
		login.Parameters += login.SourceDefaults
	}
	login.Parameters += overrides + pgwire.EncodeParameters(pgwire.Parameter{Name: "database", Value: d.name})
	return d.server.Connect(context.Background(), login)
}

// fillSlot opens the connection of a new slot, or frees the slot. It waits for a primary until isAbandoned.
func (d *database) fillSlot(acquired *slot, owner *identity, isAbandoned func() bool) error {
	var connection *upstream.Connection
	err := d.retryWhileUnavailable(isAbandoned, func() (isTransient bool, err error) {
		connection, err = d.connectAs(owner)
		return pgwire.GetCode(err) == pgwire.CannotConnectNow, err
	})
	if pgwire.GetCode(err) == pgwire.TooManyConnections {
		d.pool.Cap(owner.key)
		d.pool.Remove(acquired)
		time.Sleep(connectRetryDelay)
		return errors.Join(err, errServerIsFull)
	}
	if err != nil {
		d.pool.Remove(acquired)
		return err
	}
	return d.adopt(acquired, connection)
}

// retryWhileUnavailable repeats an attempt that fails with a transient error, for up to WaitTimeout.
func (d *database) retryWhileUnavailable(isAbandoned func() bool, attempt func() (isTransient bool, err error)) error {
	deadline := time.Now().Add(d.limits.WaitTimeout)
	for {
		isTransient, err := attempt()
		if err == nil || !isTransient || time.Now().After(deadline) || isAbandoned() {
			return err
		}
		time.Sleep(connectRetryDelay)
	}
}

// adopt makes connection that of a new slot, or closes it and frees the slot.
func (d *database) adopt(acquired *slot, connection *upstream.Connection) error {
	server, err := newServerConnection(d, acquired, connection)
	if err != nil {
		d.pool.Remove(acquired)
		return errors.Join(err, connection.Close())
	}
	acquired.Connection, connection.Defaults = server, nil
	d.metrics.openedConnectionCount.Add(1)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.connections[server] = true
	go func() {
		server.run()
		d.mutex.Lock()
		defer d.mutex.Unlock()
		delete(d.connections, server)
	}()
	return nil
}

// closeOtherHosts ends the connections to every host except the one at address. A former primary may not answer.
func (d *database) closeOtherHosts(address string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for server := range d.connections {
		if server.upstream.Host.Address != address {
			server.socket.Interrupt()
		}
	}
}

// explainPoolError returns the client's error for one of the pool.
func (d *database) explainPoolError(err error) error {
	switch {
	case errors.Is(err, pool.ErrQueueFull):
		d.metrics.queueRefusalCount.Add(1)
		return pgwire.NewError(pgwire.TooManyConnections,
			"%d clients of the proxy wait for a server connection, which is its max_waiting_clients",
			d.limits.MaxWaitingClients)
	case errors.Is(err, pool.ErrTimeout):
		d.metrics.queueRefusalCount.Add(1)
		return pgwire.NewError(pgwire.TooManyConnections,
			"none of the proxy's %d server connections (pool_size) became free within its wait_timeout of %s",
			d.pool.GetStatistics().Size, d.limits.WaitTimeout)
	default:
		return err
	}
}
