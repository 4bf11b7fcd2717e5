package search

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tablesplit/tablesplit/internal/backend/search/segment"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/system/process/descriptors"
	"github.com/tablesplit/tablesplit/internal/table/query"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// The default is about the largest partition of workloads/reference.yaml.
var benchmarkRows = flag.Int("rows", 2_000_000, "rows in the benchmarks' partition, half of which belong to account 1")

var benchmarkMemory = flag.Int64("memory", 1920, "Options.MemoryBytes of the benchmarks, in MiB")

const (
	benchmarkChunkRows = 25_000
	benchmarkShards    = 8
)

var shipments = schema.Default()

// newShipment returns a projected row. revision selects its status and its update time.
func newShipment(id int, revision uint64) change.Row {
	random := rand.New(rand.NewPCG(uint64(id), 0))
	drawName := func(prefix string, count int) []byte {
		return fmt.Append(nil, prefix, min(random.IntN(count), random.IntN(count)))
	}
	account, description := int64(1), drawName("word", 200)
	if random.IntN(2) == 0 {
		account = 2 + random.Int64N(1+random.Int64N(12_000))
	}
	for range 2 + random.IntN(3) {
		description = append(description, drawName(" word", 200)...)
	}
	created := time.Unix(1_700_000_000+int64(id), 0)
	updated := created
	if revision > 0 {
		updated = time.Unix(1_800_000_000, int64(revision)*1000)
	}
	cells := [][]byte{
		schema.AppendInt64(nil, int64(id)), schema.AppendInt64(nil, account), fmt.Append(nil, "status", (random.Uint64()+revision)%8),
		drawName("carrier", 8), drawName("origin", 24), drawName("destination", 24), fmt.Append(nil, "RV", 1e11+random.Int64N(9e11)), description,
		schema.AppendInt64(nil, random.Int64N(500_000)), schema.AppendTimestamp(nil, created), schema.AppendTimestamp(nil, updated), nil,
	}
	key := shipments.AppendKey(nil, cells)
	return change.Row{
		Shard: shipments.ComputeShard(key, benchmarkShards), Key: key, Value: shipments.AppendValue(nil, cells), Version: change.Version{Epoch: change.InitialEpoch},
	}
}

func listShipments(first, count int) (rows []change.Row) {
	for id := first; id < first+count; id++ {
		rows = append(rows, newShipment(id, 0))
	}
	return rows
}

func getProcessCPU() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func newFilledReplica(b *testing.B) *testReplica {
	fs := &countingFS{FS: vfs.Default}
	options := Options{FS: fs, Directory: b.TempDir(), Schema: shipments, ShardCount: benchmarkShards}
	options.MemoryBytes, options.OpenFileCount = *benchmarkMemory<<20, descriptors.GetIndexFileCount(false)
	r, chunks := newTestReplica(b, options, defaultLimits), make(chan chan logEntry, runtime.GOMAXPROCS(0))
	go func() {
		defer close(chunks)
		for first := 0; first < *benchmarkRows; first += benchmarkChunkRows {
			encoded := make(chan logEntry, 1)
			chunks <- encoded
			go func() {
				rows, end := listShipments(first, benchmarkChunkRows), newShipment(first+benchmarkChunkRows, 0).Key
				encoded <- r.encodeChunk(change.KeyRange{Start: rows[0].Key, End: end}, rows)
			}()
		}
	}()
	for encoded := range chunks {
		requireNoError(b, r.commitEntry(<-encoded))
		clear(r.log)
	}
	return r
}

// encodeChanges returns batches of 20% inserts, 75% updates and 5% deletes. recentShare of the last two go to the newest 5% of the rows.
func (r *testReplica) encodeChanges(changeCount int, recentShare float64) (entries []logEntry) {
	random, rowCount, rows := rand.New(rand.NewPCG(1, 1)), *benchmarkRows, make([]change.Row, 100)
	for range changeCount / len(rows) {
		for i := range rows {
			id, choice := random.IntN(rowCount), random.Float64()
			if choice < 0.2 {
				id, rowCount = rowCount, rowCount+1
			} else if random.Float64() < recentShare {
				id = rowCount - 1 - id/20
			}
			rows[i] = newShipment(id, r.position+uint64(i)+1)
			rows[i].Deleted = choice > 0.95
		}
		entries = append(entries, logEntry{command: new(batchEncoder).encodeBatch(shipments, newBatch(&r.position, rows))})
	}
	return entries
}

func BenchmarkBuildSegment(b *testing.B) {
	rows, builder := listShipments(0, benchmarkChunkRows), segment.NewLayout(shipments).NewBuilder()
	var encoded []byte
	for b.Loop() {
		for i := range rows {
			if err := builder.Add(&rows[i]); err != nil {
				b.Fatal(err)
			}
		}
		encoded = builder.Finish(encoded[:0], segment.FormatV2)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(rows)), "ns/row")
	b.ReportMetric(float64(len(encoded))/float64(len(rows)), "B/row")
}

// BenchmarkStream reports the CPU time of a change, with its flushes, merges and garbage collection. Run it with -benchtime 3000000x.
func BenchmarkStream(b *testing.B) {
	for _, recentShare := range []float64{0.8, 0} {
		b.Run(fmt.Sprint("recent=", recentShare), func(b *testing.B) {
			r := newFilledReplica(b)
			entries := r.encodeChanges(b.N, recentShare)
			writtenBytes := &r.options.FS.(*countingFS).writtenBytes
			writtenBytes.Store(0)
			b.ResetTimer()
			start := getProcessCPU()
			for _, entry := range entries {
				requireNoError(b, r.commitEntry(entry))
			}
			r.waitUntilIdle()
			b.ReportMetric(float64(getProcessCPU()-start)/float64(b.N), "cpu-ns/change")
			b.ReportMetric(float64(writtenBytes.Load())/float64(b.N), "B/change")
			size := r.measureSize()
			b.ReportMetric(float64(size.runCount), "runs")
			b.ReportMetric(float64(size.diskBytes)/float64(size.rowCount), "B/row")
		})
	}
}

func BenchmarkRead(b *testing.B) {
	r := newFilledReplica(b)
	for _, entry := range r.encodeChanges(1_010_000, 0.8) {
		requireNoError(b, r.commitEntry(entry))
	}
	r.waitUntilIdle()
	b.Run("compare", func(b *testing.B) {
		comparison, rowCount := &change.Comparison{}, 0
		for shard := range benchmarkShards {
			comparison.Expected = append(comparison.Expected, change.ShardBuckets{Shard: shard})
		}
		for first := 0; b.Loop(); first = (first + benchmarkChunkRows) % *benchmarkRows {
			comparison.Range = change.KeyRange{Start: newShipment(first, 0).Key, End: newShipment(first+benchmarkChunkRows, 0).Key}
			result, err := r.compareRows(b.Context(), comparison, func([]change.Fingerprint) error { return nil })
			requireNoError(b, err)
			rowCount += result.RowCount
		}
		b.ReportMetric(float64(b.Elapsed())/float64(rowCount), "ns/row")
	})
	runQueryBenchmarks(b, r)
	var usage syscall.Rusage
	requireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	b.Logf("%+v, and the peak resident set is %d MiB", r.measureSize(), usage.Maxrss>>10)
}

func runQueryBenchmarks(b *testing.B, r *testReplica) {
	for _, scope := range [][2]string{
		{"small", `"account_id":900,`}, {"medium", `"account_id":2,`}, {"hot", `"account_id":1,`}, {"all", ""},
	} {
		for _, form := range [][3]string{
			{"status", `"status":["status1","status2"]`, "-created_at"},
			{"range", `"carrier":"carrier1","weight_grams":{"gte":200000}`, "-weight_grams"},
			{"prefix", `"tracking_number":{"prefix":"RV12345"}`, "-created_at"},
			{"match", `"description":{"match":"word7"}`, "-created_at"},
			{"every_row", `"created_at":{"gte":"2000-01-01T00:00:00Z"}`, "-updated_at"},
		} {
			q, err := query.Parse(shipments, fmt.Appendf(nil, `{"filter":{%s%s},"sort":%q,"facets":["status"]}`, scope[1], form[1], form[2]))
			requireNoError(b, err)
			b.Run(scope[0]+"/"+form[0], func(b *testing.B) {
				start := getProcessCPU()
				for b.Loop() {
					_, err := r.search(q)
					requireNoError(b, err)
				}
				b.ReportMetric(float64(getProcessCPU()-start)/float64(b.N), "cpu-ns/op")
			})
		}
	}
}

// BenchmarkFindRow looks up stored keys at random, as each streamed update does.
func BenchmarkFindRow(b *testing.B) {
	r := newFilledReplica(b)
	for _, entry := range r.encodeChanges(1_010_000, 0) {
		requireNoError(b, r.commitEntry(entry))
	}
	r.waitUntilIdle()
	var keys []byte
	random := rand.New(rand.NewPCG(2, 2))
	for range 1 << 19 {
		keys = append(keys, newShipment(random.IntN(*benchmarkRows), 0).Key...)
	}
	requireNoError(b, r.runLocked(func() error {
		for i := 0; b.Loop(); i += 16 {
			if key := keys[i%len(keys):][:16]; r.index.getVersion(key).IsZero() {
				b.Fatalf("key %x is missing", key)
			}
		}
		return nil
	}))
	b.ReportMetric(float64(r.measureSize().runCount), "runs")
}

// BenchmarkSearchMemtable searches a half-full memtable, which is the average.
func BenchmarkSearchMemtable(b *testing.B) {
	r := newTestReplica(b, Options{Schema: shipments, ShardCount: benchmarkShards}, defaultLimits)
	for _, entry := range r.encodeChanges(defaultLimits.memtableRows/2, 0.8) {
		requireNoError(b, r.commitEntry(entry))
	}
	runQueryBenchmarks(b, r)
}
