package postgres

import (
	"context"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/pgtable"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/system/histogram"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const rateInterval = time.Second

// statisticsSample is the last Statistics, with the counters from which its rates were computed.
type statisticsSample struct {
	change.Statistics
	expiry               time.Time
	rateTime             time.Time
	writeCount, walBytes int64
}

// statisticsQuery reads only the catalog and the server's counters, so it works before the store is installed.
var statisticsQuery = `
SELECT sum(CASE WHEN relkind = 'p' THEN 0 WHEN pg_stat_get_live_tuples(oid) > 0 THEN pg_stat_get_live_tuples(oid)
    ELSE greatest(reltuples, 0)::int8 END)::int8,
  sum(pg_table_size(oid))::int8, sum(pg_total_relation_size(oid))::int8,
  sum(pg_stat_get_tuples_inserted(oid) + pg_stat_get_tuples_updated(oid) + pg_stat_get_tuples_deleted(oid))::int8,
  (pg_current_wal_lsn() - '0/0')::int8,
  coalesce((SELECT max(pg_current_wal_lsn() - restart_lsn)::int8 FROM pg_replication_slots WHERE database = current_database() AND starts_with(slot_name, $2)), 0),
  greatest(pg_size_bytes(current_setting('max_slot_wal_keep_size')), 0)
FROM pg_class WHERE oid = ANY(ARRAY(SELECT relid FROM ` + pgtable.BuildPartitionTree("to_regclass($1)") + `))
HAVING count(*) > 0`

// SampleRatesContinuously reads the stores' counters until ctx ends, so that GetStatistics has a recent sample from
// which to compute its rates. It leaves out a shard that is not installed, whose database need not exist.
func (c *Cluster) SampleRatesContinuously(ctx context.Context) {
	const sampleInterval = 3 * rateInterval
	for isRunning := true; isRunning; isRunning = wait.Sleep(ctx, sampleInterval) {
		_ = forEachStore(c.stores, func(_ int, store *Store) (err error) { // status reports a store's error.
			ctx, cancel := context.WithTimeout(ctx, sampleInterval)
			defer cancel()
			if store == c.Total || store.hasLog() && store.binder.metadataBinding.Load() != nil {
				_, err = store.GetStatistics(ctx)
			}
			return err
		})
	}
}

// statisticsSampler computes a store's rates from successive samples of the server's counters.
type statisticsSampler struct {
	store      *Store
	mutex      sync.Mutex
	lastSample statisticsSample
}

// getStatistics implements Store.GetStatistics.
func (r *statisticsSampler) getStatistics(ctx context.Context) (change.Statistics, error) {
	s := r.store
	r.mutex.Lock()
	sample := r.lastSample
	r.mutex.Unlock()
	if time.Now().Before(sample.expiry) {
		return sample.Statistics, nil
	}
	_, err := s.binder.bind(ctx, s.pools.sink, false)
	if ignoreNotInstalled(err) != nil {
		return change.Statistics{}, err
	}
	var writeCount, replicatedCount, walBytes, latency int64
	sample.HeldRowCount, sample.HeldRows, sample.Problem = 0, nil, ""
	isOwner, batch := s.options.Log == change.TotalLog, &pgx.Batch{}
	batch.Queue(statisticsQuery, pgtable.Quote(s.options.SchemaName, s.options.Schema.Definition().Table), s.metadata).Query(func(rows pgx.Rows) error {
		_, err := pgx.ForEachRow(rows, []any{&sample.RowCount, &sample.RowBytes, &sample.DiskBytes, &writeCount, &walBytes, &sample.LogBytes, &sample.LogByteLimit}, func() error { return nil })
		return err
	})
	if err == nil {
		batch.Queue(s.expand(`SELECT CASE WHEN written_at > now() - interval '2s' THEN write_latency_microseconds ELSE 0 END,
			EXISTS (SELECT FROM {meta}.ownership WHERE is_owner), (SELECT sum(replicated_row_count)::int8 FROM {meta}.state)
			FROM {meta}.log_head`)).QueryRow(func(row pgx.Row) error { return row.Scan(&latency, &isOwner, &replicatedCount) })
		s.heldRows.queueCount(batch, &sample.HeldRowCount)
		s.lostWrites.queueProblemRead(batch, &sample.Problem)
		queueLostMigrationRead(batch, s, &sample.Problem)
	}
	if err := s.pools.connect(ctx, s.pools.sink, func(connection *pgx.Conn) error {
		return connection.SendBatch(ctx, batch).Close()
	}); err != nil {
		return change.Statistics{}, err
	}
	if sample.HeldRowCount > 0 {
		if sample.HeldRows, err = s.heldRows.listOldest(ctx); err != nil {
			return change.Statistics{}, err
		}
	}
	now, problem := time.Now(), s.upgrade.problem.Load()
	if problem != nil {
		sample.Problem = *problem
	}
	writeCount -= replicatedCount
	sample.WriteLatencyP99 = time.Duration(latency) * time.Microsecond
	if elapsed := now.Sub(sample.rateTime); !isOwner {
		sample.expiry, sample.rateTime, sample.WritesPerSecond, sample.LogBytesPerSecond = now.Add(rateInterval), time.Time{}, 0, 0
	} else if elapsed >= rateInterval {
		if !sample.rateTime.IsZero() {
			sample.WritesPerSecond = float64(max(0, writeCount-sample.writeCount)) / elapsed.Seconds()
			sample.LogBytesPerSecond = float64(max(0, walBytes-sample.walBytes)) / elapsed.Seconds()
		}
		sample.rateTime, sample.writeCount, sample.walBytes = now, writeCount, walBytes
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.lastSample = sample
	return sample.Statistics, nil
}

// latencyWindow collects the longest wait in each write group. The splitter reads their percentile from the database.
type latencyWindow struct {
	mutex     sync.Mutex
	start     time.Time
	latencies histogram.Histogram
}

func (w *latencyWindow) add(latency time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.latencies.Add(latency)
}

// takeReport returns the 99th percentile and starts a new window, unless the present one is too short.
func (w *latencyWindow) takeReport() (latency time.Duration, isDue bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.latencies.Count == 0 || time.Since(w.start) < rateInterval/2 {
		return 0, false
	}
	latency, w.start = w.latencies.GetQuantile(0.99), time.Now()
	w.latencies.Reset()
	return latency, true
}
