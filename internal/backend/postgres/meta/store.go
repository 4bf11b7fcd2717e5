package meta

import (
	"cmp"
	"context"
	"log/slog"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/semaphore"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/conn"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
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
	// Members are the other tables of the group, which are in the same PostgreSQL schema.
	Members    []schema.Member
	ShardCount int
	// Log is change.TotalLog for the user's table, a shard, or change.NoLog for an extra combined copy.
	Log change.LogID
	// Source is the store whose definition a shard or a combined copy is created from. If it is nil, Schema is used.
	Source *Store
	// CheckSplit, unless nil, returns Superseded if no split is running or starting. An abort leaves nothing in the
	// database that could reject a paused process (R14). So whatever installs the store or creates its slot calls
	// CheckSplit first, while it holds the lock that the abort's removal takes too.
	CheckSplit func(ctx context.Context) error
	Logger     *slog.Logger
}

// Store is one group of tables with its metadata schema: its configuration, its connections and its change.State. It connects,
// and has that schema installed, when it is first needed. Every other part of the back end works through a Store, and
// the Store knows none of them except by its hooks.
type Store struct {
	Options Options
	Name    string
	// Metadata is the name of the metadata schema and of the publication.
	Metadata string
	Shards   []int
	// FirstInDatabase is the first of the stores that share its replication slot, and may be the store itself.
	FirstInDatabase *Store
	// The PollPermits of FirstInDatabase keep the polls of all its shards from opening a connection each.
	PollPermits *semaphore.Weighted
	Group       *schema.Group
	// memberSchemas has, by table number, the schema in the last binding.
	memberSchemas []atomic.Pointer[schema.Schema]

	Pools    *conn.ConnectionPools
	Barriers *conn.BarrierQueue
	Binder   binder
	// RowBinder serves the row API, whose many nodes need only the main table.
	RowBinder    *binder
	Catalog      catalogReader
	States       stateTable
	Confirmation confirmationStatus
	Peers        peerSet
	Blueprints   blueprintQueue
	Hooks        storeHooks

	Workers sync.WaitGroup
	// Lifetime ends at Close.
	Lifetime context.Context
	cancel   context.CancelFunc
	// shardPools has, in the total table's store, the connections that the shards of one database share.
	shardPools conn.PoolSet
}

// storeHooks are the steps that need every part of the back end. They must be set before the Store is used.
type storeHooks struct {
	// Install creates the metadata schema. With needsSplit it does so only while Options.CheckSplit passes.
	Install func(ctx context.Context, needsSplit bool) error
	// Upgrade brings the metadata schema of an earlier release up to date.
	Upgrade func(context.Context, *pgx.Conn) error
	// GetState is change.Sink.GetState. It is nil in a store without a log.
	GetState func(context.Context) (*change.State, error)
	// PrepareFence precedes a handoff from the store. It is nil in a store without a log.
	PrepareFence func(context.Context)
}

const (
	// The size of each of a store's two pools. A splitter uses mainly one, and a gateway the other.
	totalConnectionLimit, shardConnectionLimit = 24, 3
	maxConcurrentPollCount                     = 2
)

// Open returns a Store without connecting. name is for messages.
func Open(name string, options Options) (*Store, error) {
	options.SchemaName, options.Logger = cmp.Or(options.SchemaName, "public"), cmp.Or(options.Logger, slog.Default())
	group, err := schema.NewGroup(options.Schema, options.Members)
	if err != nil {
		return nil, err
	}
	s := &Store{Options: options, Name: name, Shards: change.ListShards(options.ShardCount, 0, 1), Group: group}
	s.memberSchemas = make([]atomic.Pointer[schema.Schema], len(group.Tables))
	s.Binder.store, s.Catalog.store, s.States.store, s.Confirmation.store, s.Peers.store = s, s, s, s, s
	s.RowBinder = &binder{store: s, omitsMembers: true}
	s.FirstInDatabase, s.PollPermits = s, semaphore.NewWeighted(maxConcurrentPollCount)
	s.Blueprints.permit = semaphore.NewWeighted(1)
	s.Metadata = pgroute.GetMetadataSchema(options.SchemaName, options.Schema.Definition().Table)
	connectionLimit := totalConnectionLimit
	if options.Log >= 0 {
		s.Shards, connectionLimit = []int{int(options.Log)}, shardConnectionLimit
	}
	if s.HasLog() {
		s.Confirmation.Requested = wait.NewSignal()
	}
	var poolSet *conn.PoolSet
	if options.Log >= 0 && options.Source != nil {
		poolSet = &options.Source.shardPools
	}
	pools, err := conn.OpenPools(conn.PoolOptions{
		Url: options.URL, StoreName: name, ConnectionLimit: connectionLimit, Logger: options.Logger,
		Set: poolSet, Settings: map[string]string{"tablesplit.script_revision": strconv.Itoa(ScriptRevision)},
		ApplicationName: s.Metadata, SessionSetup: s.buildSearchPathUpdate(),
		MaxSinkSharerCount: conn.ComputeMaxSchemaCount(len(group.Tables)),
		// A restart ends all the old connections.
		OnConnect:          s.Confirmation.Requested.Notify,
		OnDefinitionChange: s.Binder.DropBinding,
		RemoveCause:        s.addOverflowTable,
	})
	if err != nil {
		return nil, err
	}
	s.Pools, s.Barriers = pools, conn.NewBarrierQueue(pools)
	s.Lifetime, s.cancel = context.WithCancel(context.Background())
	if options.Log == change.TotalLog {
		s.Peers.ShardStores = make([]atomic.Pointer[Store], options.ShardCount)
	} else if options.Log >= 0 && options.Source != nil {
		options.Source.Peers.ShardStores[options.Log].Store(s)
	}
	return s, nil
}

// Close ends the store's workers and connections. No call may be in progress.
func (s *Store) Close() {
	s.cancel()
	s.Workers.Wait()
	s.Pools.Close()
}

func (s *Store) HasLog() bool { return s.Options.Log != change.NoLog }

// ComputeShard takes a key of the main table. Binding.ComputeShard takes any key.
func (s *Store) ComputeShard(key []byte) int {
	return s.Options.Schema.ComputeShard(key, s.Options.ShardCount)
}
