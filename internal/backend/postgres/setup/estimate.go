package setup

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/snapshot"
	"github.com/tablesplit/tablesplit/internal/server/admin"
)

const (
	maxSampleRowCount = 20000
	maxSampleBytes    = 16 << 20
	// assumedCoreCount is the cores that a shard host gives to the copy. SQL cannot tell how many it has.
	assumedCoreCount = 2
	// readsPerRow counts the copy's read of the source, and verify's reads of the source and of a shard.
	readsPerRow = 3
	// setupCount counts the steps that take about as long as a check: start's rehearsal, the creation, and the load's
	// end.
	setupCount = 3
)

// durationEstimate projects the time to copy, index and verify the table from the time that a sample takes.
// The cost of a row varies a hundredfold with its indexes, generated columns and constraints, so its size says little.
type durationEstimate struct {
	// sample is in the text format of COPY.
	sample                     bytes.Buffer
	columns                    string
	sampleRowCount, rowCount   int64
	readDuration, loadDuration time.Duration
}

func (e *durationEstimate) readSample(ctx context.Context, source *meta.Store) error {
	return source.Pools.Connect(ctx, source.Pools.Application, func(connection *pgx.Conn) error {
		mapping, err := source.Catalog.LoadMapping(ctx, connection)
		if err != nil {
			return err
		}
		if _, err := connection.Exec(ctx, snapshot.BeginRead+"; SET LOCAL enable_seqscan = on"); err != nil {
			return err
		}
		// The planner also estimates a table that is partitioned or has never been analyzed.
		var plans []struct {
			Plan struct {
				RowCount float64 `json:"Plan Rows"`
			}
		}
		// The rows of a group's other tables are taken to cost as much as those of the main table.
		table := mapping.Table.QuotedName()
		allRows := strings.Join(source.ListTableNames()[:len(source.Group.ListColocated())], " UNION ALL SELECT FROM ")
		if err := connection.QueryRow(ctx, "EXPLAIN (FORMAT JSON) SELECT FROM "+allRows).Scan(&plans); err != nil {
			return err
		}
		e.columns = pgtable.QuoteColumns("", mapping.WrittenColumnNames)
		query := fmt.Sprintf(`COPY (SELECT %[1]s FROM %[2]s LIMIT least(%[3]d, 1 + %[4]d /
			(SELECT avg(length(head.*::text))::int8 FROM (SELECT %[1]s FROM %[2]s LIMIT 100) head))) TO STDOUT`,
			e.columns, table, maxSampleRowCount, maxSampleBytes)
		start := time.Now()
		result, err := connection.PgConn().CopyTo(ctx, &e.sample, query)
		e.readDuration, e.sampleRowCount = time.Since(start), result.RowsAffected()
		e.rowCount = max(e.sampleRowCount, int64(plans[0].Plan.RowCount))
		return err
	})
}

// loadSample copies the sample into a shard's table, as the stream would: without triggers and foreign keys.
func (e *durationEstimate) loadSample(ctx context.Context, connection *pgx.Conn, table string) error {
	if _, err := connection.Exec(ctx, "SET LOCAL session_replication_role = replica"); err != nil {
		return err
	}
	_, err := connection.PgConn().CopyFrom(ctx, &e.sample, "COPY "+table+" ("+e.columns+") FROM STDIN")
	return err
}

// listFindings returns the estimate, or nothing if no sample was loaded.
func (e *durationEstimate) listFindings(shards []*meta.Store, checkDuration time.Duration) []admin.Finding {
	if e.loadDuration == 0 || e.sampleRowCount == 0 {
		return nil
	}
	hosts := map[string]bool{}
	for _, shard := range shards {
		hosts[shard.Pools.Sink.Config().ConnConfig.Host] = true
	}
	coreCount := min(len(shards), assumedCoreCount*len(hosts))
	sampleDuration := readsPerRow*e.readDuration + e.loadDuration
	seconds := sampleDuration.Seconds() * float64(e.rowCount) / float64(e.sampleRowCount) / float64(coreCount)
	seconds += setupCount * max(0, checkDuration-e.readDuration-e.loadDuration).Seconds()
	return []admin.Finding{{Name: "duration", Severity: admin.SeverityOK, Message: fmt.Sprintf(
		"about %d rows: an estimated %s to copy, index and verify on %d free cores of the shards' hosts, if disks and "+
			"network keep up; a sample of %d rows took %s", e.rowCount, time.Duration(1+seconds)*time.Second, coreCount,
		e.sampleRowCount, sampleDuration.Round(time.Millisecond))}}
}
