package rowstore

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime/pprof"
	"slices"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tablesplit/tablesplit/internal/cluster/replication"
	"github.com/tablesplit/tablesplit/internal/cluster/routing"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

// The benchmarks drive one replica on the real disk.
const (
	benchmarkRowCount   = 2_000_000
	benchmarkShardCount = 64
	benchmarkBatchSize  = 128
)

// benchmarkLoad generates rows of about 750 bytes that compress about 2:1, and the reference workload's mix of writes.
type benchmarkLoad struct {
	random        *rand.Rand
	text          []byte
	cells         [][]byte
	rowCount      int64
	sequence      uint64
	recentShare   float64
	hasRandomKeys bool
	shards        [1024]int
}

func newBenchmarkLoad(recentShare float64) *benchmarkLoad {
	l := &benchmarkLoad{random: rand.New(rand.NewPCG(1, 2)), recentShare: recentShare}
	for len(l.text) < 64<<20 {
		word := fmt.Appendf(nil, "%016x", l.random.Uint64())
		l.text = append(append(l.text, word...), word...)
	}
	for account := range l.shards {
		l.shards[account] = testSchema.ComputeShard(newAccountKey(int64(account), 0), benchmarkShardCount)
	}
	l.cells, _ = newCells("details", "")
	return l
}

func (l *benchmarkLoad) newKey(id int64) []byte {
	if l.hasRandomKeys {
		return newAccountKey(id%1024, int64(uint64(id)*0x9e3779b97f4a7c15))
	}
	return newAccountKey(id%1024, id)
}

func (l *benchmarkLoad) newRow(id int64) change.Row {
	start := l.random.IntN(len(l.text) - 2000)
	l.cells[len(l.cells)-1] = l.text[start : start+400+l.random.IntN(650)]
	return change.Row{Shard: l.shards[id%1024], Key: l.newKey(id), Value: testSchema.AppendValue(nil, l.cells), Version: change.Version{Epoch: 1, Position: 1}}
}

func (l *benchmarkLoad) newRequestID() change.RequestID {
	l.sequence++
	return change.RequestID{Session: [16]byte{byte(l.sequence), byte(l.sequence >> 8 & 1)}, Sequence: l.sequence}
}

func (l *benchmarkLoad) pickID() int64 {
	if l.random.Float64() < l.recentShare {
		return l.rowCount - 1 - l.random.Int64N(l.rowCount/20)
	}
	return l.random.Int64N(l.rowCount)
}

func (l *benchmarkLoad) newWriteCommand() []byte {
	write, id := change.Write{Request: l.newRequestID()}, l.pickID()
	switch choice := l.random.IntN(100); {
	case choice < 20:
		id, l.rowCount = l.rowCount, l.rowCount+1
		write.Operation, write.Value = change.OperationInsert, l.newRow(id).Value
	case choice < 42:
		write.Operation, write.Value = change.OperationPut, l.newRow(id).Value
	case choice < 95:
		write.Operation, write.Value = change.OperationUpdate, newPatch("status", "delivered")
	default:
		write.Operation = change.OperationDelete
	}
	write.Key = l.newKey(id)
	return appendWriteCommand(nil, l.shards[id%1024], &rowHint{}, wire.Marshal(&write))
}

func startBenchmarkSource(b *testing.B, load *benchmarkLoad, memoryBytes int64) *testReplica {
	options := newTestOptions(b)
	options.Directory, options.ShardCount, options.MemoryBytes = b.TempDir(), benchmarkShardCount, memoryBytes
	replica := openReplica(b, options, change.TotalLog)
	b.Cleanup(replica.stop)
	replica.mustApply(newUpgradeEntry())
	for load.rowCount < benchmarkRowCount {
		var batch change.WriteBatch
		for ; len(batch.Rows) < 1000; load.rowCount++ {
			batch.Rows = append(batch.Rows, load.newRow(load.rowCount))
		}
		replica.mustApply(newEntry(commandWriteBatch, &batch))
	}
	replica.flush()
	return replica
}

func (l *benchmarkLoad) generateWrites(count int) []replication.Command {
	commands := make([]replication.Command, count)
	for i := range commands {
		commands[i].Data = l.newWriteCommand()
	}
	return commands
}

func (r *testReplica) applyInBatches(commands []replication.Command) {
	for batch := range slices.Chunk(commands, benchmarkBatchSize) {
		requireNoError(r.t, r.Apply(batch, r.AppliedIndex()+1))
	}
}

// measureCost reports the process's CPU time and disk writes per operation, background work included.
func measureCost(b *testing.B, operationCount int, run func()) {
	var before, after syscall.Rusage
	b.ResetTimer()
	requireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &before))
	start := time.Now()
	pprof.Do(b.Context(), pprof.Labels("benchmark", b.Name()), func(context.Context) { run() })
	elapsed := time.Since(start)
	requireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &after))
	b.StopTimer()
	b.ReportMetric(float64(elapsed.Nanoseconds())/float64(operationCount), "ns/op")
	b.ReportMetric(float64(after.Utime.Nano()-before.Utime.Nano())/float64(operationCount), "user-ns/op")
	b.ReportMetric(float64(after.Stime.Nano()-before.Stime.Nano())/float64(operationCount), "system-ns/op")
	b.ReportMetric(float64(after.Oublock-before.Oublock)*512/float64(operationCount), "disk-B/op")
}

// BenchmarkSource measures writes, and then reads of the table that they leave. Run it with -benchtime 1x.
func BenchmarkSource(b *testing.B) {
	const writeCount = 3_000_000
	for _, recentShare := range []float64{0.8, 0} {
		b.Run(fmt.Sprint("recent=", recentShare), func(b *testing.B) {
			load := newBenchmarkLoad(recentShare)
			replica := startBenchmarkSource(b, load, 1<<30)
			commands := load.generateWrites(writeCount)
			b.Run("write", func(b *testing.B) {
				measureCost(b, writeCount, func() { replica.applyInBatches(commands) })
			})
			b.Run("scan", func(b *testing.B) {
				measureCost(b, int(replica.view.Load().rowCount), func() {
					_, err := replica.scanRows(&change.Scan{}, false, func([]byte) error { return nil })
					requireNoError(b, err)
				})
			})
			b.Run("compare", func(b *testing.B) {
				comparison := &change.Comparison{}
				for shard := range benchmarkShardCount {
					comparison.Expected = append(comparison.Expected, change.ShardBuckets{Shard: shard})
				}
				measureCost(b, int(replica.view.Load().rowCount), func() {
					_, err := replica.compareRows(b.Context(), comparison, func([]change.Fingerprint) error { return nil })
					requireNoError(b, err)
				})
			})
			b.Run("read", func(b *testing.B) {
				const readCount = 100_000
				measureCost(b, readCount, func() {
					for range readCount {
						id := load.random.Int64N(load.rowCount)
						_, _, err := replica.readRow(load.newKey(id))
						requireNoError(b, err)
					}
				})
			})
		})
	}
}

// BenchmarkSteadyState measures the load of a table, and then whether a write's cost holds while compactions and
// garbage collection run. With a quarter of the reference workload's rows and memory, a round stands for five minutes.
// Run it with -benchtime 1x.
func BenchmarkSteadyState(b *testing.B) {
	const roundCount, stepsPerRound, writesPerStep = 6, 20, 150_000
	for _, keys := range []string{"sequential", "random"} {
		b.Run(keys, func(b *testing.B) {
			load := newBenchmarkLoad(0.8)
			if keys == "random" {
				load.recentShare, load.hasRandomKeys = 0, true
			}
			start := time.Now()
			replica := startBenchmarkSource(b, load, 280<<20)
			b.Logf("loaded %.0f rows/s", benchmarkRowCount/time.Since(start).Seconds())
			for round := range roundCount {
				b.Run(fmt.Sprint("round=", round), func(b *testing.B) {
					commands := load.generateWrites(stepsPerRound * writesPerStep)
					measureCost(b, len(commands), func() {
						for step := range slices.Chunk(commands, writesPerStep) {
							snapshots, _ := replica.view.Load().state.ListSnapshots(nil, false)
							replica.applyInBatches(step)
							replica.mustApply(newEntry(commandRaiseFloors, new(versionList(change.ListTargets(snapshots)))))
						}
					})
					metrics := replica.engine.live.Metrics()
					b.ReportMetric(float64(metrics.DiskSpaceUsage())/float64(replica.view.Load().rowCount), "stored-B/row")
				})
			}
			b.Log(replica.engine.live.Metrics())
		})
	}
}

// BenchmarkShards measures a node with 64 shards: the copy, small stream batches, and verification. Run it with -benchtime 1x.
func BenchmarkShards(b *testing.B) {
	const chunkCount, recordsPerBatch, recordCount = 24, 4, 2_000_000
	load, options := newBenchmarkLoad(0.8), newTestOptions(b)
	options.Directory, options.ShardCount, options.MemoryBytes = b.TempDir(), benchmarkShardCount, 1<<30
	replicas := []*testReplica{openReplica(b, options, 0)}
	defer replicas[0].stop()
	for shard := 1; shard < benchmarkShardCount; shard++ {
		opened, err := replicas[0].engine.openTable(followerGroup{id: routing.ShardGroup(shard)})
		requireNoError(b, err)
		replicas = append(replicas, &testReplica{table: opened})
	}
	runOnShards := func(b *testing.B, name string, operationCount int, run func(shard int, replica *testReplica)) {
		b.Run(name, func(b *testing.B) {
			measureCost(b, operationCount, func() {
				var group errgroup.Group
				group.SetLimit(8)
				for shard, replica := range replicas {
					replica.t = b
					group.Go(func() error {
						run(shard, replica)
						return nil
					})
				}
				requireNoError(b, group.Wait())
			})
		})
	}
	var rows [benchmarkShardCount][]change.Row
	for ; load.rowCount < benchmarkRowCount; load.rowCount++ {
		row := load.newRow(load.rowCount)
		rows[row.Shard] = append(rows[row.Shard], row)
	}
	var entries [benchmarkShardCount][]testEntry
	runOnShards(b, "build", benchmarkRowCount, func(shard int, replica *testReplica) {
		version := change.Version{Epoch: 1, Position: 1}
		entries[shard] = []testEntry{newEntry(commandJoin, &change.Join{Log: change.TotalLog, Position: 1, Owners: []change.Ownership{{Shard: shard, Epoch: 1}}})}
		for part := range slices.Chunk(rows[shard], len(rows[shard])/chunkCount+1) {
			keys := change.KeyRange{Start: part[0].Key, End: append(slices.Clone(part[len(part)-1].Key), 0)}
			chunk := &change.Chunk{Range: keys, Snapshots: []change.Snapshot{{Shard: shard, Low: version, High: version}}}
			entries[shard] = append(entries[shard], newChunkEntry(replica.t, replica.id, 0, chunk, part))
		}
	})
	runOnShards(b, "ingest", benchmarkRowCount, func(shard int, replica *testReplica) {
		for _, entry := range entries[shard] {
			replica.mustApply(entry)
		}
	})
	compare := func(shard int, replica *testReplica) {
		_, err := replica.compareRows(b.Context(), &change.Comparison{Expected: []change.ShardBuckets{{Shard: shard}}}, func([]change.Fingerprint) error { return nil })
		requireNoError(replica.t, err)
	}
	runOnShards(b, "compare-copied", benchmarkRowCount, compare)
	var commands []replication.Command
	var shards []int
	var batches [benchmarkShardCount]change.Batch
	for position := uint64(2); position < recordCount; position++ {
		row := load.newRow(load.pickID())
		batch := &batches[row.Shard]
		batch.Records = append(batch.Records, change.Record{
			Position: position, Kind: change.RecordPut, Origin: change.TotalLog, Shard: row.Shard, Version: change.Version{Epoch: 1, Position: position},
			Key: row.Key, Value: row.Value, Request: load.newRequestID(), Outcome: change.OutcomeUpdated,
		})
		if len(batch.Records) == recordsPerBatch {
			batch.Log, batch.Through = change.TotalLog, position
			commands, shards = append(commands, replication.Command{Data: encodeCommand(commandBatch, batch)}), append(shards, row.Shard)
			batch.After, batch.Records = position, batch.Records[:0]
		}
	}
	b.Run("stream", func(b *testing.B) {
		measureCost(b, recordCount, func() {
			for i, shard := range shards {
				requireNoError(b, errors.Join(replicas[shard].Apply(commands[i:i+1], replicas[shard].AppliedIndex()+1), commands[i].Err))
			}
		})
	})
	runOnShards(b, "compare-streamed", benchmarkRowCount, compare)
}
