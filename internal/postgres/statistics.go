package postgres

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/change"
	"github.com/tablesplit/tablesplit/internal/postgres/pgtable"
)

const rateInterval = time.Second

// rateSample is the counters from which the last rates were computed.
type rateSample struct {
	time                               time.Time
	writeCount, walBytes               int64
	writesPerSecond, walBytesPerSecond float64
}

// statisticsQuery reads only the catalog and the server's counters, so it works before the store is installed.
const statisticsQuery = `
SELECT CASE WHEN pg_stat_get_live_tuples(oid) > 0 THEN pg_stat_get_live_tuples(oid) ELSE greatest(reltuples, 0)::int8 END,
  pg_table_size(oid), pg_total_relation_size(oid),
  pg_stat_get_tuples_inserted(oid) + pg_stat_get_tuples_updated(oid) + pg_stat_get_tuples_deleted(oid),
  (pg_current_wal_lsn() - '0/0')::int8,
  coalesce((SELECT max(pg_current_wal_lsn() - restart_lsn)::int8 FROM pg_replication_slots WHERE database = current_database() AND starts_with(slot_name, $2)), 0),
  greatest(pg_size_bytes(current_setting('max_slot_wal_keep_size')), 0)
FROM pg_class WHERE oid = to_regclass($1)`

// GetStatistics implements change.Sink.
func (s *Store) GetStatistics(ctx context.Context) (statistics change.Statistics, err error) {
	state, err := s.readState(ctx, s.shards)
	if err != nil {
		return statistics, err
	}
	var writeCount, walBytes, latency int64
	err = s.connect(ctx, s.applicationPool, func(connection *pgx.Conn) error {
		err := connection.QueryRow(ctx, statisticsQuery, pgtable.Quote(s.options.SchemaName, s.options.Schema.Definition().Table), s.metadata).Scan(
			&statistics.RowCount, &statistics.RowBytes, &statistics.DiskBytes, &writeCount, &walBytes, &statistics.LogBytes, &statistics.LogByteLimit)
		if errors.Is(err, pgx.ErrNoRows) {
			return nil
		} else if err != nil || s.binding.Load() == nil {
			return err
		}
		return connection.QueryRow(ctx, s.expand(`SELECT CASE WHEN written_at > now() - interval '2s' THEN write_latency_microseconds ELSE 0 END
			FROM {meta}.log_head`)).Scan(&latency)
	})
	if err != nil || !slices.ContainsFunc(state.Shards, func(shard change.ShardState) bool { return state.Owns(&shard) }) {
		return statistics, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	last := &s.lastRates
	if elapsed := time.Since(last.time); elapsed >= rateInterval {
		if !last.time.IsZero() {
			last.writesPerSecond = float64(max(0, writeCount-last.writeCount)) / elapsed.Seconds()
			last.walBytesPerSecond = float64(max(0, walBytes-last.walBytes)) / elapsed.Seconds()
		}
		last.time, last.writeCount, last.walBytes = time.Now(), writeCount, walBytes
	}
	statistics.WritesPerSecond, statistics.LogBytesPerSecond = last.writesPerSecond, last.walBytesPerSecond
	statistics.WriteLatencyP99 = time.Duration(latency) * time.Microsecond
	return statistics, nil
}

// latencyWindow collects the longest wait in each write group. The splitter reads their percentile from the database.
type latencyWindow struct {
	mutex     sync.Mutex
	start     time.Time
	latencies []time.Duration
}

func (w *latencyWindow) add(latency time.Duration) {
	const maxLength = 4096
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.latencies) < maxLength {
		w.latencies = append(w.latencies, latency)
	}
}

// takeReport returns the 99th percentile and starts a new window, unless the present one is too short.
func (w *latencyWindow) takeReport() (latency time.Duration, isDue bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.latencies) == 0 || time.Since(w.start) < rateInterval/2 {
		return 0, false
	}
	slices.Sort(w.latencies)
	latency = w.latencies[(len(w.latencies)-1)*99/100]
	w.start, w.latencies = time.Now(), w.latencies[:0]
	return latency, true
}
