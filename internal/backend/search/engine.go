// Package search is the built-in search index: a replicated state machine for each partition, its RPC service,
// and the change.Sink through which the splitter feeds it. docs/search-index.md describes it.
package search

import (
	"cmp"
	"fmt"
	"log/slog"
	"runtime"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/tablesplit/tablesplit/internal/backend/search/block"
	"github.com/tablesplit/tablesplit/internal/backend/search/segment"
	"github.com/tablesplit/tablesplit/internal/cluster/replication"
	"github.com/tablesplit/tablesplit/internal/cluster/routing"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/system/fsutil"
	"github.com/tablesplit/tablesplit/internal/system/process/descriptors"
	"github.com/tablesplit/tablesplit/internal/table/query"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// Options configures an Engine.
type Options struct {
	// Directory gets a subdirectory for each partition. It must be on the file system of the replication log.
	Directory string
	// FS defaults to vfs.Default.
	FS                         vfs.FS
	Schema                     *schema.Schema
	ShardCount, PartitionCount int
	// MemoryBytes limits how many segments are built at a time, and the cache takes CachePercent of it.
	MemoryBytes int64
	// OpenFileCount limits the segment files that stay open. The default is descriptors.GetCachedFileCount.
	OpenFileCount int
	// TombstoneAge is how far tombstone collection trails the checkpoint. The default is one minute.
	TombstoneAge time.Duration
	// CoerceQuery, if set, precedes each search.
	CoerceQuery query.Coercer
	// OnFatal, if set, is called on its own goroutine when a storage error stops a replica between two Apply calls.
	OnFatal func(error)
	Logger  *slog.Logger
	Metrics prometheus.Registerer
}

// limits is the sizes of the index's structures. Tests shrink them.
type limits struct {
	memtableRows, segmentRows int
	// mergeFanIn is how many runs of similar size are merged into one.
	mergeFanIn int
	// A change waits for a manifest for one to three times checkpointInterval, which bounds the replay after a crash.
	checkpointInterval time.Duration
	// queryTimeSlice is how long a query runs before it offers its core to others.
	queryTimeSlice time.Duration
}

var defaultLimits = limits{
	memtableRows: maxMemtableRows, segmentRows: segment.MaxRowCount, mergeFanIn: 8,
	checkpointInterval: 10 * time.Second, queryTimeSlice: time.Millisecond,
}

const (
	// CachePercent is the share of Options.MemoryBytes for verified blocks of segments, which are on the Go heap.
	CachePercent       = 35
	defaultMemoryBytes = 1 << 30
)

// maxCoreCount bounds the cores that queries and merges are sized for.
const maxCoreCount = 16

// memoryPerWorkspace is the share of Options.MemoryBytes that allows one more workspace, which grows to about 48 MiB of heap.
const memoryPerWorkspace = 192 << 20

// Engine holds what the partitions on one node share.
type Engine struct {
	options Options
	limits  limits
	// layout is that of a partition before its first migration.
	layout  *segment.Layout
	metrics *metrics
	// workspaceSlots and diskWorkerSlots are semaphores.
	workspaceSlots, diskWorkerSlots chan struct{}
	scheduler                       queryScheduler
	blockBuilders                   sync.Pool // of *segment.Builder
	cache                           *block.Cache
	openFiles                       openFiles

	mutex      sync.Mutex
	workspaces []*workspace
	partitions map[int]*partition
}

// Open returns an Engine without partitions.
func Open(options Options) (*Engine, error) {
	if options.PartitionCount < 1 || options.PartitionCount > options.ShardCount {
		return nil, failure.New(failure.Invalid, "the search partition count %d is outside 1 to the shard count %d", options.PartitionCount, options.ShardCount)
	}
	if options.FS == nil {
		options.FS = vfs.Default
	}
	options.Logger, options.TombstoneAge = cmp.Or(options.Logger, slog.Default()), cmp.Or(options.TombstoneAge, time.Minute)
	if err := fsutil.CreateDirectory(options.FS, options.Directory); err != nil {
		return nil, fmt.Errorf("create the search directory: %w", err)
	}
	coreCount := min(runtime.NumCPU(), maxCoreCount)
	options.MemoryBytes = cmp.Or(options.MemoryBytes, defaultMemoryBytes)
	workspaceCount := max(1, min(max(2, coreCount/2), int(options.MemoryBytes/memoryPerWorkspace)))
	engine := &Engine{
		options: options, limits: defaultLimits, layout: segment.NewLayout(options.Schema), partitions: map[int]*partition{},
		workspaceSlots:  make(chan struct{}, workspaceCount),
		diskWorkerSlots: make(chan struct{}, maxDiskWorkerCount),
		scheduler:       queryScheduler{freeSlotCount: max(2, coreCount/2)},
		cache:           block.NewCache(options.MemoryBytes * CachePercent / 100),
		openFiles:       openFiles{limit: cmp.Or(options.OpenFileCount, descriptors.GetCachedFileCount(), 1)},
	}
	engine.limits.memtableRows = computeMemtableRows(options.MemoryBytes, options.PartitionCount)
	engine.blockBuilders.New = func() any { return engine.layout.NewBuilder() }
	engine.metrics = newMetrics(engine)
	if options.Metrics != nil {
		if err := options.Metrics.Register(engine.metrics); err != nil {
			return nil, err
		}
	}
	return engine, nil
}

// OpenStateMachine opens or creates this node's replica of a search group.
func (e *Engine) OpenStateMachine(group *replication.Group) (replication.StateMachine, error) {
	number := routing.GetPartition(group.ID())
	if !routing.IsSearchGroup(group.ID()) || number >= e.options.PartitionCount {
		return nil, failure.New(failure.Invalid, "%s is not one of the %d search partitions", routing.FormatGroup(group.ID()), e.options.PartitionCount)
	}
	opened, err := e.openPartition(number)
	if err != nil {
		return nil, err
	}
	opened.workers.Go(func() { opened.runCollector(group) })
	return opened, nil
}

// Close releases the Engine. The replication host, which closes the partitions, must be closed first.
func (e *Engine) Close() error {
	if e.options.Metrics != nil {
		e.options.Metrics.Unregister(e.metrics)
	}
	return nil
}

// workspace is the reusable memory for building one segment.
type workspace struct {
	builder *segment.Builder
	sources []rowLocation
	// sourceDigest is that of hashHeader over sources.
	sourceDigest uint64
	encoded      []byte
}

func (e *Engine) acquireWorkspace(layout *segment.Layout) *workspace {
	e.workspaceSlots <- struct{}{}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if last := len(e.workspaces) - 1; last >= 0 {
		reused := e.workspaces[last]
		e.workspaces = e.workspaces[:last]
		reused.builder = layout.ReuseBuilder(reused.builder)
		return reused
	}
	return &workspace{builder: layout.NewBuilder()}
}

func (e *Engine) releaseWorkspace(space *workspace) {
	space.builder.Reset()
	clear(space.sources)
	space.sources = space.sources[:0]
	e.mutex.Lock()
	e.workspaces = append(e.workspaces, space)
	e.mutex.Unlock()
	<-e.workspaceSlots
}
