// Package postgres implements change.Store and change.Sink on PostgreSQL tables, and serves the row API from them.
// A store keeps its change.State in a metadata schema beside the table. docs/postgresql.md describes the set-up,
// and logHead explains how positions are assigned.
package postgres

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	"golang.org/x/sync/semaphore"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/clusterversion"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/system/wait"
	"github.com/tablesplit/tablesplit/internal/table/schema"
	"github.com/tablesplit/tablesplit/pgroute"
)

// Options configures a Store.
type Options struct {
	// URL is a libpq connection string. The PG* environment variables and the password file apply.
	URL string
	// SchemaName is the PostgreSQL schema of the table. Empty means public.
	SchemaName string
	Schema     *schema.Schema
	ShardCount int
	// Log is change.TotalLog for the user's table, a shard, or change.NoLog for an extra combined copy.
	Log change.LogID
	// Source is the store whose definition a shard or a combined copy is created from. If it is nil, Schema is used.
	Source *Store
	// CheckSplit, unless nil, returns Superseded if no split is running or starting. An abort leaves nothing in the
	// database that could reject a paused process (R14). So whatever installs the store or creates its slot calls
	// CheckSplit first, while it holds the lock that the abort's removal takes too.
	CheckSplit func(ctx context.Context) error
	// Version is the cluster version. Nil means the newest.
	Version *clusterversion.Gate
	Logger  *slog.Logger
}

// Store is one table. It connects, and installs its metadata schema, when it is first needed.
type Store struct {
	options Options
	name    string
	// metadata is the name of the metadata schema and of the publication.
	metadata string
	shards   []int
	// applicationPool writes as an application does. sinkPool's sessions skip the user's triggers and foreign keys.
	applicationPool, sinkPool *pgxpool.Pool
	outages                   *outageTracker
	// lastPool is the pool that connected last. Reads of the metadata use it, so that a process opens only the pool that it needs.
	lastPool                 atomic.Pointer[pgxpool.Pool]
	binding, metadataBinding atomic.Pointer[binding]
	upgrade                  formatUpgrade
	// isIncomplete is the state as of this process's last Apply.
	isIncomplete atomic.Bool
	// isLoadEnding is set by the first endOtherLoads.
	isLoadEnding atomic.Bool
	// retained is the position of the last Retain.
	retained                 atomic.Uint64
	lanes                    []*lane
	latencies                latencyWindow
	chunkPermit              chan struct{}
	barriers                 barrierQueue
	blueprints               blueprintQueue
	guard                    handoffGuard
	loadEnd, synchronization backgroundTask
	heldRows                 *heldRowTable
	orphans                  orphanSweep
	keys                     keyDirectory
	standbys                 standbyReader
	// shardStores has, in the total table's store, each store that was opened with it as its Source.
	shardStores           []atomic.Pointer[Store]
	confirmationRequested wait.Signal
	witness               witness
	workers               sync.WaitGroup

	// lifetime ends at Close.
	lifetime context.Context
	cancel   context.CancelFunc

	mutex      sync.Mutex
	lastSample statisticsSample
}

var _ interface {
	change.Store
	change.ExclusiveLog
	change.PolledSink
} = (*Store)(nil)

const (
	// The size of each of a store's two pools. A splitter uses mainly one, and a gateway the other.
	totalConnectionLimit, shardConnectionLimit = 24, 3
	connectTimeout                             = 5 * time.Second
	// stalledClientTimeout ends the transaction of a paused process, which would otherwise keep its locks.
	stalledClientTimeout = "2s"
)

// sessionSettings make every statement a nested loop over an index. A prepared statement keeps its plan,
// and that must stay good while a table grows from empty.
var sessionSettings = map[string]string{
	"plan_cache_mode": "force_generic_plan", "enable_seqscan": "off", "enable_bitmapscan": "off", "enable_hashjoin": "off",
	"enable_mergejoin": "off", "enable_material": "off", "enable_memoize": "off", "enable_sort": "off", "jit": "off",
	"max_parallel_workers_per_gather": "0", "client_encoding": "UTF8", "default_transaction_isolation": "read committed",
	"statement_timeout": "0", "lock_timeout": "2s", "idle_in_transaction_session_timeout": stalledClientTimeout,
	"row_security": "off", "client_min_messages": "warning", "standard_conforming_strings": "on", "tablesplit.writer": "on",
	"xmloption": "content", "array_nulls": "on",
}

// conditionalSettings override synchronous_commit = off, and the transaction_timeout that exists from version 17.
const conditionalSettings = `SELECT set_config(name, value, false) FROM (VALUES
	('synchronous_commit', 'on', current_setting('synchronous_commit') = 'off'),
	('transaction_timeout', '0', current_setting('transaction_timeout', true) <> '0')) AS setting(name, value, applies) WHERE applies`

// Open returns a Store without connecting.
func Open(options Options) (*Store, error) {
	options.SchemaName, options.Logger = cmp.Or(options.SchemaName, "public"), cmp.Or(options.Logger, slog.Default())
	s := &Store{options: options, name: options.Log.String(), shards: change.ListShards(options.ShardCount, 0, 1), chunkPermit: make(chan struct{}, 1)}
	s.upgrade.store, s.keys.store = s, s
	s.barriers.permit, s.blueprints.permit = semaphore.NewWeighted(1), semaphore.NewWeighted(1)
	s.metadata = pgroute.GetMetadataSchema(options.SchemaName, options.Schema.Definition().Table)
	connectionLimit, laneCount := totalConnectionLimit, min(totalLaneCount, options.ShardCount)
	if options.Log >= 0 {
		s.shards, connectionLimit, laneCount = []int{int(options.Log)}, shardConnectionLimit, 1
	} else if options.Log == change.NoLog {
		s.name = "the combined copy"
	}
	for index := range laneCount {
		s.lanes = append(s.lanes, &lane{store: s, index: index})
	}
	var err error
	if s.applicationPool, err = s.newPool(connectionLimit, nil); err != nil {
		return nil, err
	}
	if s.sinkPool, err = s.newPool(connectionLimit, map[string]string{"session_replication_role": "replica"}); err != nil {
		s.applicationPool.Close()
		return nil, err
	}
	if err := s.standbys.open(s); err != nil {
		s.applicationPool.Close()
		s.sinkPool.Close()
		return nil, err
	}
	s.outages = getOutageTracker(&s.sinkPool.Config().ConnConfig.Config)
	s.lifetime, s.cancel = context.WithCancel(context.Background())
	if options.Log == change.TotalLog {
		s.shardStores = make([]atomic.Pointer[Store], options.ShardCount)
	} else if options.Log >= 0 && options.Source != nil {
		options.Source.shardStores[options.Log].Store(s)
	}
	s.guard.store = s
	s.heldRows = newHeldRowTable(s)
	s.workers.Go(func() { s.heldRows.retryContinuously(s.lifetime) })
	if s.hasLog() {
		s.confirmationRequested = wait.NewSignal()
		s.workers.Go(s.confirmContinuously)
	}
	return s, nil
}

func (s *Store) newPool(connectionLimit int, settings map[string]string) (pool *pgxpool.Pool, err error) {
	config, err := parseURL(s.options.URL)
	if err != nil {
		return nil, fmt.Errorf("the URL of %s: %w", s.name, err)
	}
	config.MaxConns, config.MaxConnIdleTime, config.HealthCheckPeriod = int32(connectionLimit), 30*time.Second, 10*time.Second
	config.PingTimeout, config.MaxConnLifetimeJitter = connectTimeout, config.MaxConnLifetime
	config.ConnConfig.ConnectTimeout = cmp.Or(config.ConnConfig.ConnectTimeout, connectTimeout)
	config.ConnConfig.RuntimeParams["application_name"] = s.metadata
	maps.Copy(config.ConnConfig.RuntimeParams, sessionSettings)
	maps.Copy(config.ConnConfig.RuntimeParams, settings)
	config.ConnConfig.OnNotice = recordInterruptedWait
	config.AfterConnect = func(ctx context.Context, connection *pgx.Conn) error {
		s.lastPool.Store(pool)
		s.confirmationRequested.Notify() // A restart ends all the old connections.
		results, err := connection.PgConn().Exec(ctx, "SELECT current_setting('tablesplit.writer', true); "+conditionalSettings).ReadAll()
		if err == nil && string(results[0].Rows[0][0]) != "on" {
			return failure.New(failure.Halted, "%s: the session lacks its startup parameters; connect to the server itself, not to a pooler", s.name)
		}
		return err
	}
	return pgxpool.NewWithConfig(context.Background(), config)
}

// Close ends the store's connections. No call may be in progress.
func (s *Store) Close() {
	s.cancel()
	s.workers.Wait()
	s.standbys.close()
	s.applicationPool.Close()
	s.sinkPool.Close()
}

// HasRowVersions implements change.Source. A change made with plain SQL gets its position only when it is decoded.
func (s *Store) HasRowVersions() bool { return false }

// HasExclusiveTail implements change.ExclusiveLog.
func (s *Store) HasExclusiveTail() {}

func (s *Store) hasLog() bool { return s.options.Log != change.NoLog }

func (s *Store) computeShard(key []byte) int {
	return s.options.Schema.ComputeShard(key, s.options.ShardCount)
}
