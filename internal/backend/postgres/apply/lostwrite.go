package apply

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// saveLostWrites takes pgtable.Mapping.BuildKeyArguments.
const saveLostWrites = `INSERT INTO {meta}.lost_write (operation, table_name, key, content)
	SELECT '%s', CASE WHEN %t THEN (SELECT relname::text FROM pg_class WHERE oid = %d) END, to_json(given.*),
		(SELECT {meta}.format_value(stored.*) FROM {table} stored WHERE {match} LIMIT 1) FROM {keys}`

// lostWriteTable saves the acknowledged writes that only a sink still has, before a repair or the stream replaces them.
// A write side that has lost commits jumps over their positions (R13), so the version of such a row is within a jump.
type lostWriteTable struct {
	store *meta.Store
	// losses has a *logLoss by shard.
	losses sync.Map
}

// logLoss is what a shard's write side has lost of the positions that the sink had before its last repair began.
type logLoss struct {
	// epoch and floor are those of the shard's state. Each join raises the floor.
	epoch uint32
	floor change.Version
	// jumps is empty if nothing was lost.
	jumps []meta.Jump
	// lacksTombstones means that the sink has collected tombstones of lost positions.
	lacksTombstones bool
	// isWholeLog means that the source is from before the split, and so can also lack rows that the copy brought.
	isWholeLog bool
}

func (l *logLoss) contains(position uint64) bool {
	return slices.ContainsFunc(l.jumps, func(j meta.Jump) bool { return j.Start < position && position < j.End })
}

// HasLostTotalCursor reports whether state's cursor in the total log is within jumps, which are those of that log.
func HasLostTotalCursor(state *change.State, jumps []meta.Jump) bool {
	cursor := state.FindCursor(change.TotalLog)
	return cursor != nil && (&logLoss{jumps: jumps}).contains(cursor.Position)
}

// queueGap records how far the sink had come in the shard before a join, which replaces its cursor and its floor.
func (l *lostWriteTable) queueGap(batch *pgx.Batch, before *change.State, shard *change.ShardState) {
	if !shard.Stale {
		batch.Queue(l.store.Expand("DELETE FROM {meta}.log_gap WHERE shard = $1"), shard.Shard)
	}
	cursor := before.FindCursor(change.OwnerLog(shard.Shard, shard.Epoch))
	if cursor == nil {
		return
	}
	var floor uint64
	if shard.Floor.Epoch == shard.Epoch {
		floor = shard.Floor.Position
	}
	batch.Queue(l.store.Expand("INSERT INTO {meta}.log_gap VALUES ($1, $2, $3, $4) ON CONFLICT DO NOTHING"),
		shard.Shard, shard.Epoch, cursor.Position, floor)
}

// queueSave saves each stored row or delete that the write side has lost, and that one of rows is about to change.
func (l *lostWriteTable) queueSave(ctx context.Context, t *meta.Transaction, rows []change.Row, isPatch bool) (err error) {
	losses := map[int]*logLoss{}
	var candidates []change.Row
	for _, row := range rows {
		if losses[row.Shard] == nil {
			if losses[row.Shard], err = l.getLoss(ctx, t, t.State.FindShard(row.Shard)); err != nil {
				return err
			}
		}
		if len(losses[row.Shard].jumps) > 0 {
			candidates = append(candidates, row)
		}
	}
	if len(candidates) == 0 {
		return nil
	}
	values, err := queueStoredValueRead(t, meta.ListKeys(candidates))
	if err != nil {
		return err
	}
	versions, err := t.ReadStoredVersions(ctx, candidates)
	if err != nil {
		return err
	}
	var puts, deletes, possibleDeletes [][]byte
	for _, row := range candidates {
		loss, version := losses[row.Shard], versions.Get(row.Key, false)
		value, isLive := values[string(row.Key)]
		isLost := version.Epoch == loss.epoch && loss.contains(version.Position)
		switch {
		case isLive != row.Deleted && bytes.Equal(value, row.Value):
		case isLive && (isLost || loss.isWholeLog && isPatch && version.IsZero()):
			puts = append(puts, row.Key)
		case isLost:
			deletes = append(deletes, row.Key)
		case !isLive && isPatch && version.IsZero() && (loss.lacksTombstones || loss.isWholeLog):
			// The sink may instead have missed the row's insert.
			possibleDeletes = append(possibleDeletes, row.Key)
		}
	}
	return errors.Join(QueueLostWrites(t, "put", puts), QueueLostWrites(t, "delete", deletes),
		QueueLostWrites(t, "possible delete", possibleDeletes))
}

// QueueLostWrites saves the stored rows of keys in lost_write, as results of operation.
func QueueLostWrites(t *meta.Transaction, operation string, keys [][]byte) error {
	for table, tableKeys := range t.PartitionKeysByTable(keys) {
		statement := table.ExpandFragments(fmt.Sprintf(saveLostWrites, operation, table.TableNumber > 0, table.Table.OID))
		if err := table.QueueKeys(t.Batch, statement, tableKeys); err != nil {
			return err
		}
	}
	return nil
}

// getLoss reads the write side only once for each floor of the shard.
func (l *lostWriteTable) getLoss(ctx context.Context, t *meta.Transaction, shard *change.ShardState) (*logLoss, error) {
	cached, _ := l.losses.Load(shard.Shard)
	if loss, isKnown := cached.(*logLoss); isKnown && loss.epoch == shard.Epoch && loss.floor == shard.Floor {
		return loss, nil
	}
	type gap struct{ Cursor, Floor uint64 }
	gaps, err := pgtable.QueryStructs[gap](ctx, t.Connection,
		l.store.Expand("SELECT cursor_position, floor_position FROM {meta}.log_gap WHERE shard = $1 AND epoch = $2"), shard.Shard, shard.Epoch)
	loss := &logLoss{epoch: shard.Epoch, floor: shard.Floor}
	if err == nil && len(gaps) > 0 {
		loss.jumps, err = l.readJumps(ctx, shard)
	}
	if err != nil {
		return nil, err
	}
	if !slices.ContainsFunc(gaps, func(g gap) bool { return loss.contains(g.Cursor) }) {
		loss.jumps = nil
	}
	loss.lacksTombstones = slices.ContainsFunc(gaps, func(g gap) bool { return loss.contains(g.Floor) })
	loss.isWholeLog = change.OwnerLog(shard.Shard, shard.Epoch) == change.TotalLog && len(loss.jumps) > 0 &&
		loss.jumps[0].Start == meta.FirstTotalPosition && slices.ContainsFunc(gaps, func(g gap) bool { return g.Cursor < loss.jumps[0].End })
	l.losses.Store(shard.Shard, loss)
	return loss, nil
}

// readJumps returns the jumps of the shard's write side in ascending order, or none if that is not in PostgreSQL.
func (l *lostWriteTable) readJumps(ctx context.Context, shard *change.ShardState) ([]meta.Jump, error) {
	owner := l.findOwner(shard)
	if owner == nil {
		return nil, nil
	}
	return ReadJumps(ctx, owner)
}

// ReadJumps returns the jumps of owner's log in ascending order.
func ReadJumps(ctx context.Context, owner *meta.Store) (jumps []meta.Jump, err error) {
	ctx, cancel := context.WithTimeout(ctx, meta.PeerTimeout)
	defer cancel()
	err = owner.Pools.Connect(ctx, owner.Pools.Application, func(connection *pgx.Conn) error {
		rows, _ := connection.Query(ctx, owner.Expand("SELECT lower(jump), upper(jump) FROM {meta}.log_progress, unnest(jumps) jump"))
		jumps, err = pgx.CollectRows(rows, func(row pgx.CollectableRow) (next meta.Jump, err error) {
			err = row.Scan(&next.Start, &next.End)
			return next, err
		})
		return err
	})
	return jumps, err
}

func (l *lostWriteTable) findOwner(shard *change.ShardState) *meta.Store {
	total := l.store
	if total.Options.Log != change.TotalLog {
		total = total.Options.Source
	}
	if total == nil || change.OwnerLog(shard.Shard, shard.Epoch) == change.TotalLog {
		return total
	}
	return total.Peers.GetPeer(shard.Shard)
}

// QueueProblemRead sets problem if the table has a row.
func (l *lostWriteTable) QueueProblemRead(batch *pgx.Batch, problem *string) {
	batch.Queue(l.store.Expand("SELECT FROM {meta}.lost_write LIMIT 1")).Query(func(rows pgx.Rows) error {
		if rows.Next() {
			*problem = l.store.Expand("has saved writes that the write side has lost in {meta}.lost_write: " +
				"write again those that you need, and empty that table")
		}
		return rows.Err()
	})
}
