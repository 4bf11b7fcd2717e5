package workload

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tablesplit/tablesplit/internal/harness/history"
	"github.com/tablesplit/tablesplit/internal/system/wait"
	"github.com/tablesplit/tablesplit/pgroute"
)

const (
	fenceRetryDelay = 10 * time.Millisecond
	// minTransactionTime is left to a transaction that gets its connection just before its timeout. An interrupted one
	// costs the connection, so without this a backlog would use all its time to reconnect, and never clear.
	minTransactionTime = 10 * time.Second
)

// SQLClients replaces the row API with plain SQL for the preload, the writes and the reads of the write side.
type SQLClients struct {
	// Connections limits each client machine's server connections to the source. Zero means 100.
	Connections int `yaml:"connections"`
	// Proxy sends the statements to the cluster's proxies, with a connection for each client and no router.
	Proxy bool `yaml:"proxy"`
	// Group makes each write a transaction over a table group. It needs Proxy.
	Group bool `yaml:"group"`
	// Pooler starts a PgBouncer in transaction mode in front of each server of a local cluster.
	Pooler bool `yaml:"pooler"`
	// PoolerPort is the port of a pooler that already runs on each server's host.
	PoolerPort uint16 `yaml:"pooler_port"`
	// DirectShare is the fraction of the writes that first go to the client's last known side without pgroute's check.
	DirectShare float64 `yaml:"direct_share"`
	// StaleShare is the fraction of the writes that first go to the other side in that way, as on an outdated route.
	StaleShare float64 `yaml:"stale_share"`
	// Batches sends each transaction in one round trip, with pgroute's RunBatch or to the proxy.
	Batches bool `yaml:"batches"`
	// Indexes has the columns of each secondary index that the table gets before the preload.
	Indexes [][]string `yaml:"indexes"`
}

// HasGroup reports whether the workload writes a table group.
func (s *Spec) HasGroup() bool { return s.SQLClients != nil && s.SQLClients.Group }

// SQLTable is how SQL clients reach the table on one side.
type SQLTable struct {
	// Pool is the same pointer for the tables that share their connections.
	Pool *pgxpool.Config
	// Schema is the table's PostgreSQL schema. Empty means public.
	Schema string
	// Name is the store's name in the messages of a group's checks.
	Name string
}

// sqlSide is the source or a shard. All clients of a process share its connections.
type sqlSide struct {
	pool         *pgxpool.Pool
	name, schema string
	copy         history.Copy
	statements   map[history.Kind]string
}

// Begin implements pgroute.Table's Database. ctx must have a deadline.
func (s *sqlSide) Begin(ctx context.Context) (pgx.Tx, error) {
	connection, err := s.acquireConnection(ctx)
	if err != nil {
		return nil, err
	}
	tx, err := connection.Begin(ctx)
	if err != nil {
		connection.Release()
		return nil, err
	}
	return pooledTransaction{tx, connection, s}, nil
}

func (s *sqlSide) acquireConnection(ctx context.Context) (*pgxpool.Conn, error) {
	deadline, _ := ctx.Deadline()
	ctx, cancel := context.WithDeadline(ctx, deadline.Add(-minTransactionTime))
	defer cancel()
	return s.pool.Acquire(ctx)
}

// pooledTransaction releases its connection when it ends.
type pooledTransaction struct {
	pgx.Tx
	connection *pgxpool.Conn
	side       *sqlSide
}

func (t pooledTransaction) Commit(ctx context.Context) error {
	defer t.connection.Release()
	return t.Tx.Commit(ctx)
}

func (t pooledTransaction) Rollback(ctx context.Context) error {
	defer t.connection.Release()
	return t.Tx.Rollback(ctx)
}

// sqlSides is the source, followed by the shards.
type sqlSides []*sqlSide

func connectSQLSides(ctx context.Context, tableName string, tables []SQLTable) (sides sqlSides, err error) {
	pools := map[*pgxpool.Config]*pgxpool.Pool{}
	for _, table := range tables {
		side := &sqlSide{name: table.Name, schema: cmp.Or(table.Schema, "public"), copy: history.Shards}
		side.statements = buildStatements(pgx.Identifier{side.schema, tableName})
		if pools[table.Pool] == nil {
			if pools[table.Pool], err = pgxpool.NewWithConfig(ctx, table.Pool); err != nil {
				sides.close()
				return nil, err
			}
		}
		side.pool = pools[table.Pool]
		sides = append(sides, side)
	}
	sides[0].copy = history.Total
	return sides, nil
}

func (s sqlSides) close() {
	for _, side := range s {
		side.pool.Close()
	}
}

// firstAttempt says where a transaction goes before it falls back to pgroute.
type firstAttempt int

const (
	noDirectAttempt firstAttempt = iota
	lastKnownSide
	otherSide
)

// sqlRouter is one client's routes, which nothing but its own transactions updates.
type sqlRouter struct {
	sides     sqlSides
	router    *pgroute.Router
	isOnShard []atomic.Bool
}

func newSQLRouter(tableName string, sides sqlSides) *sqlRouter {
	tables := make([]pgroute.Table, len(sides))
	for index, side := range sides {
		tables[index] = pgroute.Table{Database: side, Schema: side.schema}
	}
	router := pgroute.New(tableName, tables[0], tables[1:])
	return &sqlRouter{sides: sides, router: router, isOnShard: make([]atomic.Bool, len(sides)-1)}
}

// runTransaction commits body on the write side of account. After an error, isUnknown says that it may have committed.
func (r *sqlRouter) runTransaction(
	ctx context.Context, account int64, attempt firstAttempt, body func(*sqlSide, pgx.Tx) error,
) (isUnknown bool, err error) {
	shard := pgroute.ComputeShard(strconv.FormatInt(account, 10), len(r.isOnShard))
	var side *sqlSide
	for ; ; attempt = noDirectAttempt {
		isCommitting := false
		runBody := func(tx pgx.Tx) error {
			side = tx.(pooledTransaction).side
			err := body(side, tx)
			isCommitting = err == nil
			return err
		}
		if attempt == noDirectAttempt {
			err = r.router.RunTransaction(ctx, account, runBody)
		} else {
			if side = r.sides[0]; r.isOnShard[shard].Load() == (attempt == lastKnownSide) {
				side = r.sides[1+shard]
			}
			err = pgx.BeginFunc(ctx, side, runBody)
		}
		// A server that is shutting down can send FATAL after it has committed.
		refusal, isRefused := errors.AsType[*pgconn.PgError](err)
		isRefused = isRefused && refusal.SeverityUnlocalized == "ERROR"
		isFenced := isRefused && slices.Contains([]string{pgroute.CodeWrongSide, pgroute.CodeFenced}, refusal.Code)
		switch {
		case err == nil:
			r.isOnShard[shard].Store(side.copy == history.Shards)
			return false, nil
		case isCommitting && !isRefused:
			return true, err
		case attempt == noDirectAttempt && (!isFenced || !wait.Sleep(ctx, fenceRetryDelay)):
			return false, err
		}
	}
}
