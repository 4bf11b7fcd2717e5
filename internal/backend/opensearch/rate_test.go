package opensearch

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tablesplit/tablesplit/internal/harness/memorystore"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/split/backfill"
	"github.com/tablesplit/tablesplit/internal/split/handoff"
	"github.com/tablesplit/tablesplit/internal/split/stream"
	"github.com/tablesplit/tablesplit/internal/split/verify"
	"github.com/tablesplit/tablesplit/internal/system/wait"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

var (
	benchmarkServer   = flag.String("server", "", "the URL of the OpenSearch server for the benchmarks")
	benchmarkDuration = flag.Duration("duration", 30*time.Second, "the length of each benchmark's load")
	writesPerSecond   = flag.Int("rate", 10000, "the writes per second of BenchmarkLag")
)

const benchmarkShardCount, benchmarkPartitionCount, benchmarkWriterCount = 64, 8, 16

// writeGenerator draws writes of which a fifth have a new key. The others have any of at least a million keys, so
// that the stream gains almost nothing by coalescing.
type writeGenerator struct{ insertCount atomic.Int64 }

func (g *writeGenerator) drawWrite() (id int64, isDelete bool) {
	const initialKeyCount = 1_000_000
	draw := rand.IntN(100)
	if draw < 20 {
		return initialKeyCount + g.insertCount.Add(1), false
	}
	return rand.Int64N(initialKeyCount + g.insertCount.Load()), draw < 25
}

// appendShipment appends the indexed columns of a row as a JSON object.
func appendShipment(dst []byte, id int64) []byte {
	now := time.Now().UTC().Format("2006-01-02T15:04:05.000Z")
	return fmt.Appendf(dst, `{"shipment_id":%d,"account_id":%d,"status":"status%d","carrier":"carrier%d",`+
		`"origin":"city%d","destination":"city%d","tracking_number":"RV%d","description":"word%d word%d word%d word%d",`+
		`"weight_grams":%d,"created_at":%q,"updated_at":%q}`,
		id, id%100_000, rand.IntN(8), rand.IntN(8), rand.IntN(24), rand.IntN(24), id*2654435761%1e12,
		rand.IntN(32), rand.IntN(32), rand.IntN(32), rand.IntN(32), rand.IntN(500_000), now, now)
}

func newBenchmarkClient(b *testing.B) *Client {
	if *benchmarkServer == "" {
		b.Skip("needs -server")
	}
	client, err := NewClient(Options{
		Addresses: []string{*benchmarkServer}, IndexPrefix: fmt.Sprint("benchmark", rand.Uint32()), Schema: schema.Default(),
		ShardCount: benchmarkShardCount, PartitionCount: benchmarkPartitionCount,
	})
	require(b, err)
	b.Cleanup(func() {
		require(b, client.call(context.Background(), http.MethodDelete, "/"+client.options.IndexPrefix+"-*", nil, nil))
		require(b, client.Close())
	})
	return client
}

// BenchmarkBareBulk is the reference for BenchmarkLag: bulk requests with default settings, without versions or state.
// The documents are plain ones with OpenSearch's own types, or tablesplit's.
func BenchmarkBareBulk(b *testing.B) {
	table, properties := schema.Default(), object{"description": object{"type": "text"}}
	fieldTypes := map[schema.Type]string{schema.Int64: "long", schema.String: "keyword", schema.Timestamp: "date"}
	for _, column := range table.Columns() {
		if hasTerm(column) {
			properties[column.Name] = object{"type": fieldTypes[column.Type]}
		}
	}
	b.Run("plain", func(b *testing.B) { runBareBulk(b, object{"properties": properties}, appendShipment) })
	b.Run("tablesplit", func(b *testing.B) {
		codec := newDocumentCodec(table)
		runBareBulk(b, codec.getMappings(), func(dst []byte, id int64) []byte {
			row, err := encodeShipment(table.NewRowBuilder(), id)
			if row.Version = (change.Version{Epoch: 1, Position: uint64(time.Now().UnixMicro()) % maxPosition}); err == nil {
				dst, err = codec.appendDocument(dst, &row, computeRank(row.Version))
			}
			if err != nil {
				b.Error(err)
			}
			return dst
		})
	})
}

func encodeShipment(builder *schema.RowBuilder, id int64) (row change.Row, err error) {
	builder.Reset()
	if err = builder.SetJSONObject(appendShipment(nil, id)); err == nil {
		row.Key, err = builder.AppendKey(nil)
		row.Value = builder.AppendValue(nil)
	}
	return row, err
}

func runBareBulk(b *testing.B, mappings object, appendDocument func(dst []byte, id int64) []byte) {
	const requestItemCount = 8000
	client := newBenchmarkClient(b)
	path := "/" + client.options.IndexPrefix + "-bare"
	require(b, client.call(b.Context(), http.MethodPut, path, object{
		"settings": object{"number_of_shards": benchmarkPartitionCount, "auto_expand_replicas": "0-2"},
		"mappings": mappings,
	}, nil))
	var generator writeGenerator
	var writeCount atomic.Int64
	var writers errgroup.Group
	start := time.Now()
	for range benchmarkWriterCount {
		writers.Go(func() error {
			for body := []byte{}; time.Since(start) < *benchmarkDuration; body = body[:0] {
				for range requestItemCount {
					if id, isDelete := generator.drawWrite(); isDelete {
						body = fmt.Appendf(body, `{"delete":{"_id":"%d"}}`+"\n", id)
					} else {
						body = append(appendDocument(fmt.Appendf(body, `{"index":{"_id":"%d"}}`+"\n", id), id), '\n')
					}
				}
				var response struct{ Errors bool }
				if err := client.call(b.Context(), http.MethodPost, path+"/_bulk?filter_path=errors", body, &response); err != nil {
					return err
				} else if response.Errors {
					return fmt.Errorf("%s rejected an item", path)
				}
				writeCount.Add(requestItemCount)
			}
			return nil
		})
	}
	require(b, writers.Wait())
	b.ReportMetric(float64(writeCount.Load())/time.Since(start).Seconds(), "writes/s")
}

// BenchmarkLag streams writes from stores in memory, first through one log and then through one log per shard.
func BenchmarkLag(b *testing.B) {
	index, table := newBenchmarkClient(b), schema.Default()
	stores := memorystore.NewCluster(benchmarkShardCount, 0, memorystore.Options{
		ComputeShard:     func(key []byte) int { return table.ComputeShard(key, benchmarkShardCount) },
		AppendProjection: table.AppendProjection,
	})
	topology := change.NewTopology(stores.Total, stores.Topology.Shards, index.ListSinks())
	ctx, cancel := context.WithCancel(b.Context())
	var jobs sync.WaitGroup
	defer jobs.Wait()
	defer cancel()
	logger := slog.New(slog.NewTextHandler(b.Output(), &slog.HandlerOptions{Level: slog.LevelWarn}))
	for log := change.TotalLog; log < benchmarkShardCount; log++ {
		reader := stream.NewReader(stream.Options{Topology: topology, Log: log, Term: 1, Logger: logger})
		jobs.Go(func() { _ = reader.Run(ctx) })
	}
	jobs.Go(func() { _ = backfill.NewCoordinator(backfill.Options{Topology: topology, Logger: logger}).Run(ctx) })
	verifyIndex := func() {
		if report, err := verify.Run(ctx, verify.Options{Topology: topology}); err != nil || !report.HasPassed() {
			b.Fatalf("verify returned %+v and error %v", report, err)
		}
	}
	verifyIndex() // This waits for the copy.
	load := &streamLoad{index: index, stores: stores}
	for _, phase := range []string{"before-cutover", "after-cutover"} {
		rate, lags, err := load.run(ctx)
		require(b, err)
		b.Logf("%s: %.0f writes/s, lag median %s and maximum %s", phase, rate, lags[len(lags)/2], lags[len(lags)-1])
		b.ReportMetric(lags[len(lags)-1].Seconds(), "s-lag-"+phase)
		_, err = handoff.Run(ctx, topology, handoff.Request{ToShards: true})
		require(b, err)
	}
	verifyIndex()
}

// streamLoad writes at writesPerSecond, and times further rows from their write until a read of the index has them.
type streamLoad struct {
	writeGenerator
	index  *Client
	stores *memorystore.Cluster
}

// run returns the rate that it achieved, and the lags in ascending order.
func (l *streamLoad) run(ctx context.Context) (rate float64, lags []time.Duration, err error) {
	const sampleInterval = 250 * time.Millisecond
	var writers, probes errgroup.Group
	start, writeInterval := time.Now(), benchmarkWriterCount*time.Second/time.Duration(*writesPerSecond)
	for range benchmarkWriterCount {
		writers.Go(func() (err error) {
			builder := l.index.options.Schema.NewRowBuilder()
			for due := time.Duration(0); err == nil && due < *benchmarkDuration; due += writeInterval {
				time.Sleep(due - time.Since(start))
				id, isDelete := l.drawWrite()
				_, err = l.writeRow(ctx, builder, id, isDelete)
			}
			return err
		})
	}
	lags = make([]time.Duration, *benchmarkDuration/sampleInterval)
	for i := range lags {
		time.Sleep(time.Duration(i)*sampleInterval - time.Since(start))
		probes.Go(func() (err error) {
			lags[i], err = l.measureLag(ctx)
			return err
		})
	}
	if err := writers.Wait(); err != nil {
		return 0, nil, err
	}
	rate = float64(*writesPerSecond) * benchmarkDuration.Seconds() / time.Since(start).Seconds()
	err = probes.Wait()
	slices.Sort(lags)
	return rate, lags, err
}

func (l *streamLoad) writeRow(ctx context.Context, builder *schema.RowBuilder, id int64, isDelete bool) ([]byte, error) {
	row, err := encodeShipment(builder, id)
	write := &change.Write{Operation: change.OperationPut, Key: row.Key, Value: row.Value}
	if isDelete {
		write.Operation, write.Value = change.OperationDelete, nil
	}
	if err == nil {
		_, err = l.stores.Write(ctx, write)
	}
	return row.Key, err
}

func (l *streamLoad) measureLag(ctx context.Context) (time.Duration, error) {
	const pollInterval = 200 * time.Millisecond
	table := l.index.options.Schema
	key, err := l.writeRow(ctx, table.NewRowBuilder(), -1-rand.Int64N(1<<30), false)
	start := time.Now()
	for result := (change.ReadResult{}); err == nil && result.Version.IsZero(); {
		if err = wait.SleepOrFail(ctx, pollInterval); err == nil {
			partition := l.index.GetPartition(table.ComputeShard(key, benchmarkShardCount) % benchmarkPartitionCount)
			result, err = partition.Read(ctx, &change.Read{Key: key})
		}
	}
	return time.Since(start), err
}
