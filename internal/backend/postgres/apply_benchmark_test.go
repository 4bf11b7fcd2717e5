package postgres_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// applyBenchmark plays the total table's reader for the only shard of a table with three secondary indexes.
type applyBenchmark struct {
	*testing.B
	shard      *postgres.Shard
	connection *pgx.Conn
	builder    *schema.RowBuilder
	random     *rand.Rand
	position   uint64
	rowCount   int
}

func (a *applyBenchmark) require(err error) {
	a.Helper()
	if err != nil {
		a.Fatal(err)
	}
}

func (a *applyBenchmark) encodeRow(id int) (key, value []byte) {
	a.builder.Reset()
	a.require(a.builder.SetValues(map[string]any{
		"shipment_id": int64(id), "account_id": int64(id % 1000), "status": fmt.Sprint("status ", a.random.IntN(8)),
		"carrier": "carrier", "origin": "Rotterdam", "destination": "Duisburg", "tracking_number": fmt.Sprint("RV", id),
		"description": "two pallets", "weight_grams": int64(id), "created_at": time.Unix(int64(id), 0),
		"updated_at": time.Unix(int64(a.position%1e9), 0), "details": strings.Repeat("detail ", 25),
	}))
	key, err := a.builder.AppendKey(nil)
	a.require(err)
	return key, a.builder.AppendValue(nil)
}

func newApplyBenchmark(b *testing.B) *applyBenchmark {
	ctx, table := b.Context(), schema.Default()
	a := &applyBenchmark{B: b, builder: table.NewRowBuilder(), random: rand.New(rand.NewPCG(1, 1)),
		position: change.ContentPositionLimit, rowCount: 100_000}
	server, err := createServer()
	a.require(err)
	b.Cleanup(server.remove)
	url := server.GetURL("postgres")
	a.connection, err = pgx.Connect(ctx, url)
	a.require(err)
	a.shard, err = postgres.OpenShard(0, postgres.Options{URL: url, Schema: table, ShardCount: 1}, nil)
	a.require(err)
	b.Cleanup(a.shard.Close)
	_, err = a.shard.Join(ctx, &change.Join{Log: change.TotalLog, ReaderTerm: 1, Position: a.position,
		Owners: []change.Ownership{{Epoch: change.InitialEpoch}}})
	a.require(err)
	writer, version := a.shard.NewChunkWriter(), change.Version{Epoch: change.InitialEpoch, Position: a.position}
	defer writer.Close()
	for id := range a.rowCount {
		key, value := a.encodeRow(id)
		a.require(writer.Add(&change.Row{Key: key, Value: value, Version: change.Version{Epoch: 1, Position: 1}}))
	}
	a.require(writer.Commit(ctx, &change.Chunk{Snapshots: []change.Snapshot{{Low: version, High: version}}}))
	_, err = a.connection.Exec(ctx, `CREATE INDEX ON shipments (account_id, created_at);
		CREATE INDEX ON shipments (account_id, status); CREATE INDEX ON shipments (tracking_number); ANALYZE shipments`)
	a.require(err)
	return a
}

// buildBatch returns plain SQL changes: 75% updates, 20% inserts and 5% deletes.
func (a *applyBenchmark) buildBatch(length int) *change.Batch {
	batch := &change.Batch{Log: change.TotalLog, ReaderTerm: 1, Page: change.Page{After: a.position}}
	for range length {
		a.position++
		record := change.Record{Position: a.position, Kind: change.RecordPut, Origin: change.TotalLog,
			Version: change.Version{Epoch: change.InitialEpoch, Position: a.position}}
		id, percentile := a.random.IntN(a.rowCount), a.random.IntN(100)
		if percentile < 20 {
			id = a.rowCount
			a.rowCount++
		}
		if record.Key, record.Value = a.encodeRow(id); percentile >= 95 {
			record.Kind, record.Value = change.RecordDelete, nil
		}
		batch.Records = append(batch.Records, record)
	}
	batch.Through = a.position
	return batch
}

// readCPUTimes returns the CPU time of the server's sessions, which needs Linux, and that of this process.
func (a *applyBenchmark) readCPUTimes() (server, client time.Duration) {
	rows, _ := a.connection.Query(a.Context(),
		"SELECT pid FROM pg_stat_activity WHERE backend_type = 'client backend' AND pid <> pg_backend_pid()")
	processIDs, err := pgx.CollectRows(rows, pgx.RowTo[int])
	a.require(err)
	for _, processID := range processIDs {
		var used time.Duration
		text, err := os.ReadFile(fmt.Sprintf("/proc/%d/schedstat", processID))
		a.require(err)
		_, err = fmt.Sscan(string(text), &used)
		a.require(err)
		server += used
	}
	var usage syscall.Rusage
	a.require(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return server, time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// measure applies b.N rows, rounded up to batches of length.
func (a *applyBenchmark) measure(b *testing.B, length int) {
	a.B = b
	batches := make([]*change.Batch, 1+(b.N+length-1)/length)
	for i := range batches {
		batches[i] = a.buildBatch(length)
	}
	_, err := a.shard.Apply(b.Context(), batches[0]) // It prepares the statements.
	a.require(err)
	serverStart, clientStart := a.readCPUTimes()
	b.ResetTimer()
	for _, batch := range batches[1:] {
		if result, err := a.shard.Apply(b.Context(), batch); err != nil || result.Cursor != batch.Through {
			b.Fatalf("Apply returned cursor %d and error %v, expected cursor %d", result.Cursor, err, batch.Through)
		}
	}
	b.StopTimer()
	server, client := a.readCPUTimes()
	rowCount := float64(length * (len(batches) - 1))
	b.ReportMetric(float64((server-serverStart).Microseconds())/rowCount, "server-µs/row")
	b.ReportMetric(float64((client-clientStart).Microseconds())/rowCount, "client-µs/row")
}

// BenchmarkApply has one row as its operation. Run it with -benchtime 60000x.
func BenchmarkApply(b *testing.B) {
	a := newApplyBenchmark(b)
	for _, length := range []int{60, 600, 6000} {
		b.Run(fmt.Sprint("batch=", length), func(b *testing.B) { a.measure(b, length) })
	}
}

// BenchmarkApplyOverhead has a batch of one row as its operation. Run it with -benchtime 6000x, which is a log's
// number of batches in 10 minutes. With an open snapshot, each run adds as many dead versions of the state.
func BenchmarkApplyOverhead(b *testing.B) {
	a := newApplyBenchmark(b)
	b.Run("no snapshot", func(b *testing.B) { a.measure(b, 1) })
	a.B = b
	holder, err := pgx.ConnectConfig(b.Context(), a.connection.Config())
	a.require(err)
	defer holder.Close(b.Context())
	_, err = holder.Exec(b.Context(), "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
	a.require(err)
	for _, name := range []string{"snapshot of 0 to 10 minutes", "snapshot of 10 to 20 minutes"} {
		b.Run(name, func(b *testing.B) { a.measure(b, 1) })
	}
}
