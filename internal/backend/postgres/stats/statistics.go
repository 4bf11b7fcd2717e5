package stats

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/apply"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/tabledef"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

const RateInterval = time.Second

// statisticsSample is the last Statistics, with the counters from which its rates were computed.
type statisticsSample struct {
	change.Statistics
	expiry, sizeExpiry   time.Time
	rateTime             time.Time
	writeCount, walBytes int64
}

// statisticsQuery reads only the catalog and the server's counters, so it works before the store is installed.
// Without $3 the sizes are NULL. They cost a system call for each file of each table and index.
var statisticsQuery = `
SELECT sum(CASE WHEN relkind = 'p' THEN 0 WHEN pg_stat_get_live_tuples(oid) > 0 THEN pg_stat_get_live_tuples(oid)
    ELSE greatest(reltuples, 0)::int8 END)::int8,
  sum(pg_table_size(oid)) FILTER (WHERE $3)::int8, sum(pg_total_relation_size(oid)) FILTER (WHERE $3)::int8,
  sum(pg_stat_get_tuples_inserted(oid) + pg_stat_get_tuples_updated(oid) + pg_stat_get_tuples_deleted(oid))::int8,
  (pg_current_wal_lsn() - '0/0')::int8,
  coalesce((SELECT max(pg_current_wal_lsn() - restart_lsn)::int8 FROM pg_replication_slots WHERE database = current_database() AND starts_with(slot_name, $2)), 0),
  greatest(pg_size_bytes(current_setting('max_slot_wal_keep_size')), 0)
FROM pg_class WHERE oid = ANY(ARRAY(SELECT relid FROM unnest($1::text[]) AS listed(name), LATERAL ` +
	pgtable.BuildPartitionTree("to_regclass(listed.name)") + `))
HAVING count(*) > 0`

// StatisticsSampler computes a store's rates from successive samples of the server's counters.
type StatisticsSampler struct {
	Store *meta.Store
	Sink  *apply.Sink
	// UpgradeProblem describes why the metadata is not converted yet, if it is not.
	UpgradeProblem *atomic.Pointer[string]
	mutex          sync.Mutex
	lastSample     statisticsSample
}

// GetStatistics implements change.Sink. The statistics of a store that owns no shard may be a second old, and
// the sizes of a shard a further second for each other table of its group.
func (r *StatisticsSampler) GetStatistics(ctx context.Context) (change.Statistics, error) {
	return r.takeSample(ctx, true)
}

// SampleRates reads the counters from which the next GetStatistics computes its rates.
func (r *StatisticsSampler) SampleRates(ctx context.Context) error {
	_, err := r.takeSample(ctx, false)
	return err
}

func (r *StatisticsSampler) takeSample(ctx context.Context, needsSizes bool) (change.Statistics, error) {
	s := r.Store
	r.mutex.Lock()
	sample := r.lastSample
	r.mutex.Unlock()
	readsSizes := needsSizes && !time.Now().Before(sample.sizeExpiry)
	if !readsSizes && time.Now().Before(sample.expiry) {
		return sample.Statistics, nil
	}
	_, err := s.Binder.Bind(ctx, s.Pools.Sink, false)
	if meta.IgnoreNotInstalled(err) != nil {
		return change.Statistics{}, err
	}
	var writeCount, replicatedCount, walBytes, latency int64
	sample.HeldRowCount, sample.HeldRows, sample.Problem = 0, nil, ""
	isOwner, batch := s.Options.Log == change.TotalLog, &pgx.Batch{}
	var tableNames []string
	for _, member := range s.Group.ListColocated() {
		tableNames = append(tableNames, pgtable.Quote(s.Options.SchemaName, member.Name))
	}
	// A session would plan one text again whenever it changes stores, because each has its own search_path.
	batch.Queue(statisticsQuery+" -- "+s.Metadata, tableNames, s.FirstInDatabase.Metadata, readsSizes).Query(func(rows pgx.Rows) error {
		fields := []any{&sample.RowCount, nil, nil, &writeCount, &walBytes, &sample.LogBytes, &sample.LogByteLimit}
		if readsSizes {
			fields[1], fields[2] = &sample.RowBytes, &sample.DiskBytes
		}
		_, err := pgx.ForEachRow(rows, fields, func() error { return nil })
		return err
	})
	if err == nil {
		batch.Queue(s.Expand(`SELECT CASE WHEN written_at > now() - interval '2s' THEN write_latency_microseconds ELSE 0 END,
			EXISTS (SELECT FROM {meta}.ownership WHERE is_owner), (SELECT sum(replicated_row_count)::int8
				FROM ` + meta.CurrentStates + `)
			FROM {meta}.log_head`)).QueryRow(func(row pgx.Row) error { return row.Scan(&latency, &isOwner, &replicatedCount) })
		r.Sink.HeldRows.QueueCount(batch, &sample.HeldRowCount)
		tabledef.QueueBlockedBuildRead(batch, s, &sample.Problem)
		r.Sink.LostWrites.QueueProblemRead(batch, &sample.Problem)
		meta.QueueLostMigrationRead(batch, s, &sample.Problem)
	}
	if err := s.Pools.Connect(ctx, s.Pools.Sink, func(connection *pgx.Conn) error {
		return connection.SendBatch(ctx, batch).Close()
	}); err != nil {
		return change.Statistics{}, err
	}
	if sample.HeldRowCount > 0 {
		if sample.HeldRows, err = r.Sink.HeldRows.ListOldest(ctx); err != nil {
			return change.Statistics{}, err
		}
	}
	now, problem := time.Now(), r.UpgradeProblem.Load()
	if problem != nil {
		sample.Problem = *problem
	}
	writeCount -= replicatedCount
	sample.WriteLatencyP99 = time.Duration(latency) * time.Microsecond
	if elapsed := now.Sub(sample.rateTime); !isOwner {
		sample.expiry, sample.rateTime, sample.WritesPerSecond, sample.LogBytesPerSecond = now.Add(RateInterval), time.Time{}, 0, 0
	} else if elapsed >= RateInterval {
		if !sample.rateTime.IsZero() {
			sample.WritesPerSecond = float64(max(0, writeCount-sample.writeCount)) / elapsed.Seconds()
			sample.LogBytesPerSecond = float64(max(0, walBytes-sample.walBytes)) / elapsed.Seconds()
		}
		sample.rateTime, sample.writeCount, sample.walBytes = now, writeCount, walBytes
	}
	if readsSizes {
		sample.sizeExpiry = sample.expiry
		if s.Options.Log >= 0 && len(tableNames) > 1 {
			sample.sizeExpiry = now.Add(time.Duration(len(tableNames)) * RateInterval)
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.lastSample = sample
	return sample.Statistics, nil
}
