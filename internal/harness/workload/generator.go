package workload

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tablesplit/tablesplit/client"
	"github.com/tablesplit/tablesplit/internal/harness/history"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

const (
	preloadBatchBytes = 256 << 10
	// checkTimeout bounds the requests outside the measured load.
	checkTimeout = 2 * time.Minute
)

var errTableNotEmpty = errors.New(
	"the table has rows: bench checks every row against its own model, so it needs an empty table")

var copyNames = [...]client.Copy{history.Total: client.Total, history.Shards: client.Shards, history.SearchIndex: client.Search}

// Generator offers one Partition of a Spec's load to a cluster and records every request and response.
type Generator struct {
	// Log is complete once Stop has returned.
	Log       *history.Log
	Anomalies *history.Anomalies

	spec      *Spec
	partition Partition
	keys      *KeySpace
	clients   []*client.Client
	// sql is nil unless the Spec has SQLClients. The clients then only read the sinks and search.
	sql *sqlDriver
	// checker serves the preload and the final checks, with a long timeout.
	checker *client.Client
	// connectExporter connects at the first final export, so that its routes reflect the replicas that have moved.
	connectExporter func() (*client.Client, error)
	exporter        atomic.Pointer[client.Client]
	codecs          sync.Pool
	// idempotencyPrefix keeps a run from matching the receipts of an earlier run.
	idempotencyPrefix string
	isPostgreSQL      bool

	origin    time.Time
	selection *keySelection
	lag       *lagProber
	// areSinksOpen is set while the split runs, so that sinks are read and searched.
	areSinksOpen            atomic.Bool
	acknowledged, preloaded atomic.Int64

	stopping chan struct{}
	running  sync.WaitGroup

	mutex       sync.Mutex
	errorCounts map[string]int
	// searches has those of the load, and finalSearches those after it.
	searches, finalSearches []*searchRecord
	// mergedKeyCount is above every key of the merged partitions.
	mergedKeyCount uint32
}

// Endpoints says how a Generator reaches its cluster.
type Endpoints struct {
	Client client.Options
	// IsPostgreSQL is set if the total table and the shards are in PostgreSQL.
	IsPostgreSQL bool
	// SQLTables has the source and then the shards or the proxies' table, for a Spec with SQLClients.
	// With a group, the shards and the combined copies follow the proxies' table.
	SQLTables []SQLTable
}

// NewGenerator connects the partition's share of spec.Clients separate clients.
func NewGenerator(ctx context.Context, spec *Spec, partition Partition, endpoints Endpoints) (*Generator, error) {
	if err := partition.validate(spec); err != nil {
		return nil, err
	}
	g := &Generator{
		Log: new(history.Log), Anomalies: new(history.Anomalies), spec: spec, partition: partition, keys: NewKeySpace(spec), selection: newKeySelection(spec, partition),
		idempotencyPrefix: fmt.Sprintf("bench-%d-%d-", time.Now().UnixNano(), partition.Index), stopping: make(chan struct{}), errorCounts: map[string]int{},
	}
	var err error
	options := endpoints.Client
	options.Timeout, g.isPostgreSQL = checkTimeout, endpoints.IsPostgreSQL
	checkerOptions := options
	g.connectExporter = sync.OnceValues(func() (*client.Client, error) {
		exporter, err := client.Connect(ctx, checkerOptions)
		g.exporter.Store(exporter)
		return exporter, err
	})
	if g.checker, err = client.Connect(ctx, options); err != nil {
		return nil, fmt.Errorf("connect a client: %w", err)
	}
	table := g.checker.Schema()
	g.codecs.New = func() any { return newRowCodec(spec, g.keys, table) }
	if !reflect.DeepEqual(table.Columns(), schema.Default().Columns()) || g.checker.ShardCount() != spec.Shards {
		err = fmt.Errorf("the workload needs the default schema and %d shards, and the cluster has table %q with %d", spec.Shards, table.Definition().Table, g.checker.ShardCount())
	}
	options.Timeout = spec.ClientTimeout
	for err == nil && len(g.clients) < partition.countOwned(spec.Clients) {
		var connected *client.Client
		if connected, err = client.Connect(ctx, options); err == nil {
			g.clients = append(g.clients, connected)
		}
	}
	if err == nil && spec.SQLClients != nil {
		g.sql, err = connectSQLDriver(ctx, spec, len(g.clients), endpoints.SQLTables, g.Anomalies)
	}
	if err != nil {
		g.Close()
		return nil, err
	}
	g.lag = newLagProber(g)
	return g, nil
}

// Close ends the clients' connections.
func (g *Generator) Close() {
	g.checker.Close()
	if exporter := g.exporter.Load(); exporter != nil {
		exporter.Close()
	}
	for _, connected := range g.clients {
		connected.Close()
	}
	if g.sql != nil {
		g.sql.sides.close()
	}
}

func (g *Generator) getCodec() *rowCodec { return g.codecs.Get().(*rowCodec) }

// RequireEmptyTable returns an error if the total table has a row.
func (g *Generator) RequireEmptyTable(ctx context.Context) error {
	if g.sql != nil {
		return g.sql.requireEmptyTable(ctx)
	}
	_, err := g.checker.Export(ctx, client.ExportOptions{From: client.Total}, func([]client.EncodedRow) error {
		return errTableNotEmpty
	})
	return err
}

// Preload writes the partition's share of the batches that hold Spec.Rows rows.
func (g *Generator) Preload(ctx context.Context) error {
	batchRows := max(1, preloadBatchBytes/max(g.spec.RowBytes.Mean, indexedRowBytes))
	var next atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	for range min(2*runtime.GOMAXPROCS(0), 16) {
		group.Go(func() error {
			codec := g.getCodec()
			rows := make([]client.EncodedRow, batchRows)
			for {
				start := g.partition.getOwned(int(next.Add(1)-1)) * batchRows
				if start >= g.spec.Rows {
					return nil
				}
				batch := rows[:min(batchRows, g.spec.Rows-start)]
				if err := g.preloadBatch(ctx, codec, uint32(start), batch); err != nil {
					return fmt.Errorf("preload rows from %d: %w", start, err)
				}
				g.preloaded.Add(int64(len(batch)))
			}
		})
	}
	return group.Wait()
}

// preloadBatch writes a row for each element of batch, whose buffers it reuses.
func (g *Generator) preloadBatch(
	ctx context.Context, codec *rowCodec, firstKey uint32, batch []client.EncodedRow,
) error {
	if g.sql != nil {
		return g.sql.preloadRows(ctx, codec, firstKey, len(batch))
	}
	for index := range batch {
		key := firstKey + uint32(index)
		batch[index].Key = append(batch[index].Key[:0], codec.encodeKey(key)...)
		batch[index].Value = append(batch[index].Value[:0], codec.encodeValue(key, history.Value{})...)
	}
	return g.checker.PutBatchEncoded(ctx, batch)
}

// Start begins the load. Times in Log count from this call.
func (g *Generator) Start(ctx context.Context) {
	g.origin = time.Now()
	g.lag.start(ctx)
	// Each request would lock a cancelable ctx twice, and all clients would queue there. Closing them ends the requests too.
	context.AfterFunc(ctx, g.Close)
	ctx = context.WithoutCancel(ctx)
	g.startSchedule(ctx, g.spec.WritesPerSecond, g.spec.Burst, writeStream, history.Put, g.issueWrite)
	g.startSchedule(ctx, g.spec.ReadsPerSecond, Burst{}, readStream, history.Read, g.issueRead)
	g.startSchedule(ctx, max(g.spec.ReadsPerSecond/2, minSinkReadsPerSecond), Burst{}, sinkReadStream, history.Probe, g.issueSinkRead)
	g.startSchedule(ctx, g.spec.SearchesPerSecond, Burst{}, searchStream, history.Search, g.issueSearch)
	if g.spec.HasGroup() && g.partition.Index == 0 {
		g.startGroupLoad(ctx)
	}
}

// SetSinksOpen starts or stops the searches, sink reads and lag probes, which need a started split.
func (g *Generator) SetSinksOpen(isOpen bool) { g.areSinksOpen.Store(isOpen) }

// Stop ends the load and waits for the requests in progress.
func (g *Generator) Stop() {
	close(g.stopping)
	g.running.Wait()
}

func (g *Generator) isStopping() bool {
	select {
	case <-g.stopping:
		return true
	default:
		return false
	}
}

// GetElapsed returns the time on the clock of Log.
func (g *Generator) GetElapsed() time.Duration { return time.Since(g.origin) }

// Progress counts the rows that have been preloaded, and the writes that have changed a row.
type Progress struct{ PreloadedCount, AcknowledgedCount int64 }

// GetProgress returns the counts of this partition so far.
func (g *Generator) GetProgress() Progress {
	return Progress{PreloadedCount: g.preloaded.Load(), AcknowledgedCount: g.acknowledged.Load()}
}

// CountErrors returns how often each error message occurred, for the first distinct messages.
func (g *Generator) CountErrors() map[string]int {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return maps.Clone(g.errorCounts)
}

// classifyError returns the Outcome of a request, and counts an error that is not an ordinary answer.
func (g *Generator) classifyError(kind history.Kind, err error) history.Outcome {
	const maxDistinctErrors = 20
	switch {
	case err == nil:
		return history.OK
	case errors.Is(err, client.ErrNotFound):
		return history.NotFound
	case errors.Is(err, client.ErrPreconditionFailed):
		return history.PreconditionFailed
	case errors.Is(err, client.ErrNotReady):
		return history.NotReady
	}
	message := fmt.Sprintf("%v: %v", kind, err)
	g.mutex.Lock()
	if len(g.errorCounts) < maxDistinctErrors || g.errorCounts[message] > 0 {
		g.errorCounts[message]++
	}
	g.mutex.Unlock()
	if errors.Is(err, client.ErrOutcomeUnknown) {
		return history.Unknown
	}
	return history.NotApplied
}

// DescribeTable returns the key space of Log.
func (g *Generator) DescribeTable() history.Table {
	codec := g.getCodec()
	defer g.codecs.Put(codec)
	shards := codec.listAccountShards()
	return history.Table{
		PreloadedCount: uint32(g.spec.Rows), KeyCount: g.countKeys(), FormatKey: g.keys.FormatKey,
		HasOpaqueVersions: g.sql != nil,
		ComputeShard:      func(key uint32) int { return int(shards[g.keys.GetAccountID(key)]) },
	}
}

// convertVersion orders an opaque ETag by the log position within it. No application may rely on that position, but it
// is the write side's own record of the order of its row API writes, which the checker then holds it to.
// The built-in store must return ordered versions, so an opaque one is recorded there as 0.0.
func (g *Generator) convertVersion(version client.Version) history.Version {
	if g.isPostgreSQL && !version.IsOrdered() {
		tag, _ := change.ParseETag(version.String()) // It parses every result of String.
		return history.NewVersion(tag.Version.Epoch, tag.Version.Position)
	}
	return history.NewVersion(version.Epoch, version.Position)
}

// convertRowVersion returns the version of an observed row. PostgreSQL's copies need not agree on that of a row
// which the row API has not written.
func (g *Generator) convertRowVersion(value history.Value, version client.Version) history.Version {
	if g.isPostgreSQL && value.Last == 0 {
		return history.PreloadedVersion
	}
	return g.convertVersion(version)
}
