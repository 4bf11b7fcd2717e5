package reference

import (
	"context"
	"slices"
	"time"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/conn"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// totalLogTimeout is how long CatchUpWithWriteSide waits for the total log.
const totalLogTimeout = time.Second

// CatchUpWithWriteSide precedes a combined copy's batch. Rows from a shard's log can refer to reference rows that the
// total log has yet to deliver, so the copy must first be as current as that shard.
//
// It cannot wait for that log indefinitely: the source may be down, and after a rollback the log waits for this batch's
// Release. So it then takes the reference rows from the shard, and the log's records replay over them as after a Join.
func (c *Copy) CatchUpWithWriteSide(ctx context.Context, batch *change.Batch) error {
	isPut := func(record change.Record) bool { return record.Kind == change.RecordPut || record.IsPartialUpdate() }
	if batch.Log == change.TotalLog || !batch.IsPartial && !slices.ContainsFunc(batch.Records, isPut) {
		return nil
	}
	shard := c.source.shards[batch.Log].Load()
	position, err := readTotalCursor(ctx, shard.store)
	if err != nil {
		return err
	}
	waitContext, cancel := context.WithTimeout(ctx, totalLogTimeout)
	defer cancel()
	if err := c.WaitUntilCurrent(waitContext, position); err == nil || waitContext.Err() == nil {
		return err
	}
	rows, err := shard.views.ReadReferenceRows(ctx, nil)
	if err != nil {
		return err
	}
	return c.store.States.Update(ctx, c.store.Shards, func(t *meta.Transaction) error {
		if err := t.State.CheckGeneration(batch.Generation); err != nil {
			return err
		}
		// Without a cursor, a Join follows. Otherwise only the records after the cursor correct what is written here.
		if cursor := t.State.FindCursor(change.TotalLog); cursor == nil || cursor.Position >= rows.Position {
			return nil
		}
		// A row that the shard has lost stays if it can, because the total log may have yet to delete its children.
		err := meta.RunInSavepoint(ctx, t, func() error { return c.replaceRows(ctx, t, rows.Values, false) })
		if conn.HasSQLState(err, conn.UniqueViolation, conn.ExclusionViolation) {
			return c.replaceRows(ctx, t, rows.Values, true)
		}
		return err
	})
}
