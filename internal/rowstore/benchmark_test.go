package rowstore

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime/pprof"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/change"
	"github.com/tablesplit/tablesplit/internal/replication"
	"github.com/tablesplit/tablesplit/internal/wire"
)

// The benchmarks drive one replica on the real disk.
const (
	benchmarkRowCount   = 2_000_000
	benchmarkShardCount = 64
	benchmarkBatchSize  = 128
)

// benchmarkLoad generates rows of about 750 bytes that compress about 2:1, and the reference workload's mix of writes.
type benchmarkLoad struct {
	random      *rand.Rand
	text        []byte
	cells       [][]byte
	rowCount    int64
	sequence    uint64
	recentShare float64
	shards      [1024]int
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

func (l *benchmarkLoad) newRow(id int64) change.Row {
	start := l.random.IntN(len(l.text) - 2000)
	l.cells[len(l.cells)-1] = l.text[start : start+400+l.random.IntN(650)]
	return change.Row{Shard: l.shards[id%1024], Key: newAccountKey(id%1024, id), Value: testSchema.AppendValue(nil, l.cells), Version: change.Version{Epoch: 1, Position: 1}}
}

func (l *benchmarkLoad) newWriteCommand() []byte {
	l.sequence++
	write := change.Write{Request: change.RequestID{Session: [16]byte{byte(l.sequence), byte(l.sequence >> 8 & 1)}, Sequence: l.sequence}}
	id := l.random.Int64N(l.rowCount)
	if l.random.Float64() < l.recentShare {
		id = l.rowCount - 1 - l.random.Int64N(l.rowCount/20)
	}
	switch choice := l.random.IntN(100); {
	case choice < 20:
		id, l.rowCount = l.rowCount, l.rowCount+1
		write.Operation, write.Value = change.OperationInsert, l.newRow(id).Value
	case choice < 95:
		write.Operation, write.Value = change.OperationUpdate, newPatch("status", "delivered")
	default:
		write.Operation = change.OperationDelete
	}
	write.Key = newAccountKey(id%1024, id)
	return appendWriteCommand(nil, l.shards[id%1024], wire.Marshal(&write))
}

func startBenchmarkSource(b *testing.B, load *benchmarkLoad) *testReplica {
	options := newTestOptions(b)
	options.Directory, options.ShardCount, options.MemoryBytes = b.TempDir(), benchmarkShardCount, 1<<30
	replica := openReplica(b, options, change.TotalLog)
	b.Cleanup(replica.stop)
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
			replica := startBenchmarkSource(b, load)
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
			b.Run("read", func(b *testing.B) {
				const readCount = 100_000
				measureCost(b, readCount, func() {
					for range readCount {
						id := load.random.Int64N(load.rowCount)
						_, _, err := replica.readRow(newAccountKey(id%1024, id))
						requireNoError(b, err)
					}
				})
			})
		})
	}
}
