package prepare

import (
	"context"
	"fmt"
	"time"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/conn"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/tabledef"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const (
	// maxBatchBlockCount bounds the rows that one transaction locks: a block has at most 291.
	maxBatchBlockCount = 16
	// rowsPerSecondPerBlock gives a low rate smaller batches, so that it is not met by rare bursts.
	rowsPerSecondPerBlock = 1000
)

// fillBlocks never waits for a row: the holder of its lock either fills it by the trigger, or leaves it to the next
// pass. The replica role keeps the user's triggers from firing.
const fillBlocks = `SET LOCAL session_replication_role = replica; SET LOCAL lock_timeout = '200ms';
	UPDATE {leaf} child SET {key} = (SELECT parent.{parent_key} FROM {parent} parent WHERE {join})
	WHERE ctid = ANY(ARRAY(SELECT ctid FROM {leaf} WHERE ctid >= '({first},0)' AND ctid < '({end},0)' AND {key} IS NULL
		FOR NO KEY UPDATE SKIP LOCKED))`

// leafTable is a table or a partition that has rows.
type leafTable struct {
	Name       string
	BlockCount int64
}

// fillRows gives every row of a table its shard key. It goes through the blocks in their physical order, which needs no
// index. The column itself records the progress, so a repeated run only reads what an earlier one has filled.
func (r *runner) fillRows(ctx context.Context, d Derivation) error {
	for {
		if err := r.runPass(ctx, d); err != nil {
			return err
		}
		remaining, err := tabledef.FindExampleRow(ctx, r.connection, d.expand("SELECT 1 FROM {table} WHERE {key} IS NULL"), 0)
		if remaining == "" {
			return err
		}
		d.Key.FillsShardKey = true
		if problem, err := d.checkOrphans(ctx, r.connection, 0); err != nil {
			return err
		} else if problem != nil {
			return failure.New(failure.Refused, "%s", problem)
		}
		if err := wait.SleepOrFail(ctx, time.Second); err != nil {
			return err
		}
	}
}

// runPass covers the blocks that exist at its start. A row that is written later has its key.
func (r *runner) runPass(ctx context.Context, d Derivation) error {
	leaves, err := pgtable.QueryStructs[leafTable](ctx, r.connection, `SELECT relid::regclass::text,
		coalesce(pg_relation_size(relid), 0) / current_setting('block_size')::int FROM `+
		pgtable.BuildPartitionTree("$1::oid")+" WHERE isleaf ORDER BY 1", d.Table.OID)
	if err != nil {
		return err
	}
	var blockCount, doneBlockCount int64
	for _, leaf := range leaves {
		blockCount += leaf.BlockCount
	}
	batchBlockCount := int64(maxBatchBlockCount)
	if rate := r.options.RowsPerSecond; rate > 0 {
		batchBlockCount = min(max(1, rate/rowsPerSecondPerBlock), maxBatchBlockCount)
	}
	for _, leaf := range leaves {
		for first := int64(0); first < leaf.BlockCount; first += batchBlockCount {
			end := min(first+batchBlockCount, leaf.BlockCount)
			if err := r.runBatch(ctx, d.expand(fillBlocks, "{leaf}", leaf.Name, "{first}", fmt.Sprint(first), "{end}", fmt.Sprint(end))); err != nil {
				return err
			}
			doneBlockCount += end - first
			r.options.ReportProgress(Progress{
				Table: d.Table.Name, Fraction: float64(doneBlockCount) / float64(blockCount), RowCount: r.rowCount,
			})
		}
	}
	return nil
}

// runBatch commits statements, and then sleeps for what remains of the time that their rows may take.
func (r *runner) runBatch(ctx context.Context, statements string) error {
	start := time.Now()
	var rowCount int64
	err := conn.RetryWhileLocked(ctx, func() error {
		result, err := r.connection.Exec(ctx, statements)
		rowCount = result.RowsAffected()
		return err
	})
	if r.rowCount += rowCount; err != nil || r.options.RowsPerSecond <= 0 {
		return err
	}
	return wait.SleepOrFail(ctx, time.Duration(rowCount*int64(time.Second)/r.options.RowsPerSecond)-time.Since(start))
}
