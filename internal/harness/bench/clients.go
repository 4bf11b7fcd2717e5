package bench

import (
	"cmp"
	"context"
	"errors"
	"net"
	"slices"
	"strconv"
	"sync/atomic"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tablesplit/tablesplit/client"
	"github.com/tablesplit/tablesplit/internal/cli/localcluster"
	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/harness/workload"
)

const (
	defaultSQLConnections = 100
	// Any database may hold the busiest account, which gets about this share of the default workload.
	hotAccountShare, minShardConnections = 0.125, 4
	// hotShardFactor times one shard's even share is the least for a database, which matters with few shards.
	hotShardFactor = 8.0
	// writesPerPooler leaves PgBouncer, which has one thread, mostly idle.
	writesPerPooler = 6000
)

// clients is one machine's Generator, with the poolers that were started for it.
type clients struct {
	*workload.Generator
	// poolers has an entry per server port.
	poolers map[uint16][]*localcluster.Pooler
}

func connectClients(
	ctx context.Context, cluster *config.Config, spec *workload.Spec, partition workload.Partition,
) (*clients, error) {
	token, err := cluster.ReadAdminToken()
	if err != nil {
		return nil, err
	}
	tlsConfig, err := cluster.LoadClientTLS()
	if err != nil {
		return nil, err
	}
	c := &clients{poolers: map[uint16][]*localcluster.Pooler{}}
	endpoints := workload.Endpoints{
		Client:       client.Options{Addresses: listServingAddresses(cluster.Nodes), Token: token, TLS: tlsConfig},
		IsPostgreSQL: cluster.PostgreSQL != nil,
	}
	if endpoints.IsPostgreSQL && spec.SQLClients != nil {
		endpoints.SQLTables, err = c.listSQLTables(ctx, cluster, spec)
	}
	if err == nil {
		c.Generator, err = workload.NewGenerator(ctx, spec, partition, endpoints)
	}
	if err != nil {
		c.close()
		return nil, err
	}
	return c, nil
}

// listServingAddresses returns the nodes that can serve rows. During an outage a client asks each of its addresses
// for new routes, so any other address would cost every client one more connection.
func listServingAddresses(nodes []config.Node) (addresses []string) {
	servingRoles := []config.Role{config.RoleSource, config.RoleShard, config.RoleSearch, config.RoleGateway}
	for _, node := range nodes {
		if slices.ContainsFunc(servingRoles, node.HasRole) {
			addresses = append(addresses, node.Address)
		}
	}
	return addresses
}

// listSQLTables returns the source and the shards, behind poolers if spec asks for them.
func (c *clients) listSQLTables(
	ctx context.Context, cluster *config.Config, spec *workload.Spec,
) ([]workload.SQLTable, error) {
	databases := cluster.PostgreSQL
	if spec.SQLClients.Pooler && len(databases.LocalServers) == 0 {
		return nil, errors.New("sql_clients.pooler needs local servers: run your own poolers, and set pooler_port")
	}
	if spec.HasGroup() {
		return listGroupTables(cluster, spec)
	}
	if spec.SQLClients.Proxy {
		return listProxyTables(cluster, spec)
	}
	loadShares := map[string]float64{databases.Source.URL: 1}
	for _, database := range databases.Shards {
		loadShares[database.URL] += 1 / float64(spec.Shards)
	}
	var tables []workload.SQLTable
	pools := map[string]*pgxpool.Config{}
	for _, database := range append([]config.Database{databases.Source}, databases.Shards...) {
		if pools[database.URL] == nil {
			pool, err := c.configurePool(ctx, cluster, spec, database, loadShares[database.URL])
			if err != nil {
				return nil, err
			}
			pools[database.URL] = pool
		}
		tables = append(tables, workload.SQLTable{Pool: pools[database.URL], Schema: database.Schema})
	}
	return tables, nil
}

// listProxyTables returns the source's table, and the same table behind the proxies.
func listProxyTables(cluster *config.Config, spec *workload.Spec) ([]workload.SQLTable, error) {
	source, proxies := cluster.PostgreSQL.Source, cluster.ListNodes(config.RoleProxy)
	if len(proxies) == 0 {
		return nil, errors.New("sql_clients.proxy needs a node with the role proxy")
	}
	direct, err := parsePoolConfig(cluster, source)
	if err != nil {
		return nil, err
	}
	tlsConfig, err := cluster.LoadClientTLS()
	if err != nil {
		return nil, err
	}
	proxied := direct.Copy()
	proxied.MaxConns, proxied.MinConns = int32(spec.Clients), int32(spec.Clients)
	var connectionCount atomic.Uint32
	proxied.BeforeConnect = func(_ context.Context, connection *pgx.ConnConfig) error {
		host, port, _ := net.SplitHostPort(proxies[int(connectionCount.Add(1))%len(proxies)].SQLAddress)
		number, err := strconv.ParseUint(port, 10, 16)
		connection.Host, connection.Port, connection.Fallbacks, connection.TLSConfig = host, uint16(number), nil, nil
		if tlsConfig != nil && !config.IsLoopbackHost(host) {
			connection.TLSConfig = tlsConfig.Clone()
			connection.TLSConfig.ServerName = host
		}
		return err
	}
	return []workload.SQLTable{{Pool: direct, Schema: source.Schema}, {Pool: proxied, Schema: source.Schema}}, nil
}

func parsePoolConfig(cluster *config.Config, database config.Database) (*pgxpool.Config, error) {
	url, err := cluster.ResolveURL(database)
	if err != nil {
		return nil, err
	}
	return pgxpool.ParseConfig(url)
}

// configurePool returns the pool of a database that would get loadShare of a load without skew.
func (c *clients) configurePool(
	ctx context.Context, cluster *config.Config, spec *workload.Spec, database config.Database, loadShare float64,
) (*pgxpool.Config, error) {
	pool, err := parsePoolConfig(cluster, database)
	if err != nil {
		return nil, err
	}
	rules, server := spec.SQLClients, pool.ConnConfig
	server.ValidateConnect = pgconn.ValidateConnectTargetSessionAttrsPrimary
	peakShare := max(loadShare+hotAccountShare, hotShardFactor/float64(spec.Shards))
	serverPoolSize := computePoolSize(cmp.Or(rules.Connections, defaultSQLConnections), peakShare)
	pool.MaxConns, server.Port = int32(serverPoolSize), cmp.Or(rules.PoolerPort, server.Port)
	for _, fallback := range server.Fallbacks {
		fallback.Port = cmp.Or(rules.PoolerPort, fallback.Port)
	}
	if rules.Pooler || rules.PoolerPort != 0 {
		// A named statement would stay behind on a server connection that the next transaction does not get.
		server.DefaultQueryExecMode = pgx.QueryExecModeCacheDescribe
		pool.MaxConns = int32(computePoolSize(spec.Clients, peakShare))
	}
	if rules.Batches {
		// At such a workload's rate, connecting to the shards at the cutover would take longer than the handoff.
		pool.MinConns = int32(min(int(pool.MaxConns), serverPoolSize))
	}
	if !rules.Pooler {
		return pool, nil
	}
	poolerCount := 1 + int(spec.WritesPerSecond)/writesPerPooler
	if database != cluster.PostgreSQL.Source {
		poolerCount = 1 + poolerCount/len(cluster.PostgreSQL.LocalServers)
	}
	poolers, err := c.ensurePoolers(ctx, server, poolerCount, (serverPoolSize+poolerCount-1)/poolerCount)
	var connectionCount atomic.Uint32
	pool.BeforeConnect = func(_ context.Context, connection *pgx.ConnConfig) error {
		connection.Port = poolers[int(connectionCount.Add(1))%len(poolers)].Port
		return nil
	}
	return pool, err
}

func computePoolSize(totalCount int, share float64) int {
	return min(totalCount, max(minShardConnections, int(float64(totalCount)*share)))
}

func (c *clients) ensurePoolers(
	ctx context.Context, server *pgx.ConnConfig, poolerCount, poolSize int,
) ([]*localcluster.Pooler, error) {
	for len(c.poolers[server.Port]) < poolerCount {
		pooler, err := localcluster.StartPooler(ctx, localcluster.PoolerOptions{
			ServerPort: server.Port, User: server.User, Password: server.Password, PoolSize: poolSize,
		})
		if err != nil {
			return nil, err
		}
		c.poolers[server.Port] = append(c.poolers[server.Port], pooler)
	}
	return c.poolers[server.Port], nil
}

func (c *clients) close() {
	if c.Generator != nil {
		c.Close()
	}
	for _, poolers := range c.poolers {
		for _, pooler := range poolers {
			pooler.Stop()
		}
	}
}
