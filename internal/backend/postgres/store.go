// Package postgres implements change.Store and change.Sink on PostgreSQL tables, and serves the row API from them.
// A store keeps its change.State in a metadata schema beside the table. docs/postgresql.md describes the set-up,
// and logHead explains how positions are assigned.
package postgres

import (
	"cmp"
	"context"
	"log/slog"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/clusterversion"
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
// It has the configuration and the lifetime. Each component owns its mutable state, and reaches the others through it.
type Store struct {
	options Options
	name    string
	// metadata is the name of the metadata schema and of the publication.
	metadata string
	shards   []int

	pools      connectionPools
	binder     binder
	catalog    catalogReader
	states     stateTable
	installer  storeInstaller
	confirmer  ownershipConfirmer
	peers      peerSet
	fence      writeFence
	loader     tableLoader
	rowAPI     rowService
	slot       replicationSlot
	tailer     logTailer
	views      viewReader
	barriers   barrierQueue
	statistics statisticsSampler
	blueprints blueprintQueue
	guard      handoffGuard
	heldRows   *heldRowTable
	lostWrites lostWriteTable
	orphans    orphanSweep
	keys       keyDirectory
	upgrade    formatUpgrade

	workers sync.WaitGroup
	// lifetime ends at Close.
	lifetime context.Context
	cancel   context.CancelFunc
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
	"xmloption": "content", "array_nulls": "on", "tablesplit.script_revision": strconv.Itoa(scriptRevision),
	// The server closes the connection of a lost host, and so releases its locks, without any other process. See stalled.go.
	"tcp_keepalives_idle": "5", "tcp_keepalives_interval": "1", "tcp_keepalives_count": "5",
}

// conditionalSettings override the transaction_timeout that exists from version 17.
const conditionalSettings = `SELECT set_config('transaction_timeout', '0', false)
	WHERE current_setting('transaction_timeout', true) IS NOT NULL`

// Open returns a Store without connecting.
func Open(options Options) (*Store, error) {
	options.SchemaName, options.Logger = cmp.Or(options.SchemaName, "public"), cmp.Or(options.Logger, slog.Default())
	s := &Store{options: options, name: options.Log.String(), shards: change.ListShards(options.ShardCount, 0, 1)}
	s.pools.store, s.binder.store, s.catalog.store, s.states.store = s, s, s, s
	s.installer.store, s.upgrade.store, s.loader.store = s, s, s
	s.confirmer.store, s.peers.store, s.fence.store, s.slot.store, s.tailer.store = s, s, s, s, s
	s.rowAPI.store, s.views.store, s.keys.store, s.barriers.store, s.statistics.store = s, s, s, s, s
	s.loader.chunkPermit = make(chan struct{}, 1)
	s.barriers.permit, s.blueprints.permit = semaphore.NewWeighted(1), semaphore.NewWeighted(1)
	s.metadata = pgroute.GetMetadataSchema(options.SchemaName, options.Schema.Definition().Table)
	connectionLimit, laneCount := totalConnectionLimit, min(totalLaneCount, options.ShardCount)
	if options.Log >= 0 {
		s.shards, connectionLimit, laneCount = []int{int(options.Log)}, shardConnectionLimit, 1
	} else if options.Log == change.NoLog {
		s.name = "the combined copy"
	}
	for index := range laneCount {
		s.rowAPI.lanes = append(s.rowAPI.lanes, &lane{store: s, index: index})
	}
	var err error
	if s.pools.application, err = s.pools.newPool(connectionLimit, nil); err != nil {
		return nil, err
	}
	if s.pools.sink, err = s.pools.newPool(connectionLimit,
		map[string]string{"session_replication_role": "replica"}); err != nil {
		s.pools.application.Close()
		return nil, err
	}
	if err := s.views.standbys.open(s); err != nil {
		s.pools.application.Close()
		s.pools.sink.Close()
		return nil, err
	}
	s.pools.outages = getOutageTracker(&s.pools.sink.Config().ConnConfig.Config)
	s.lifetime, s.cancel = context.WithCancel(context.Background())
	if options.Log == change.TotalLog {
		s.peers.shardStores = make([]atomic.Pointer[Store], options.ShardCount)
	} else if options.Log >= 0 && options.Source != nil {
		options.Source.peers.shardStores[options.Log].Store(s)
	}
	s.guard.store, s.lostWrites.store = s, s
	s.heldRows = newHeldRowTable(s)
	s.workers.Go(func() { s.heldRows.retryContinuously(s.lifetime) })
	if s.hasLog() {
		s.confirmer.requested = wait.NewSignal()
		s.workers.Go(s.confirmer.confirmContinuously)
	}
	return s, nil
}

// Close ends the store's connections. No call may be in progress.
func (s *Store) Close() {
	s.cancel()
	s.workers.Wait()
	s.views.standbys.close()
	s.pools.application.Close()
	s.pools.sink.Close()
}

// HasRowVersions implements change.Source. A change made with plain SQL gets its position only when it is decoded.
func (s *Store) HasRowVersions() bool { return false }

// HasExclusiveTail implements change.ExclusiveLog.
func (s *Store) HasExclusiveTail() {}

func (s *Store) hasLog() bool { return s.options.Log != change.NoLog }

func (s *Store) computeShard(key []byte) int {
	return s.options.Schema.ComputeShard(key, s.options.ShardCount)
}
