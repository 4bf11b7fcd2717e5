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
	// keptEpoch, unless 0, is the write side's epoch before it lost a handoff together with the shard's other table.
	keptEpoch uint32
	// lacksTombstones means that the sink has collected tombstones of lost positions.
	lacksTombstones bool
	// isWholeLog means that the source is from before the split, and so can also lack rows that the copy brought.
	isWholeLog bool
}

func (l *logLoss) contains(position uint64) bool {
	return slices.ContainsFunc(l.jumps, func(j meta.Jump) bool { return j.Start < position && position < j.End })
}

func (l *logLoss) containsVersion(version change.Version) bool {
	if version.Epoch == l.epoch || l.keptEpoch != 0 && version.Epoch == l.keptEpoch {
		return l.contains(version.Position)
	}
	return l.keptEpoch != 0 && l.keptEpoch < version.Epoch && version.Epoch < l.epoch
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
		isLost := loss.containsVersion(version)
		// A copy that began at a lost position has brought lost writes without their versions.
		mayBeLost := isPatch && version.IsZero() && (loss.lacksTombstones || loss.isWholeLog)
		switch {
		case isLive != row.Deleted && bytes.Equal(value, row.Value):
		case isLive && (isLost || mayBeLost):
			puts = append(puts, row.Key)
		case isLost:
			deletes = append(deletes, row.Key)
		case mayBeLost:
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
	loss, err := l.readLoss(ctx, t.Connection, shard)
	if err == nil {
		l.losses.Store(shard.Shard, loss)
	}
	return loss, err
}

// logGap is a row of log_gap.
type logGap struct {
	Epoch         uint32
	Cursor, Floor uint64
}

// readLoss compares the gaps of the shard's last repair with the write side's log.
func (l *lostWriteTable) readLoss(ctx context.Context, connection *pgx.Conn, shard *change.ShardState) (*logLoss, error) {
	gaps, err := pgtable.QueryStructs[logGap](ctx, connection,
		l.store.Expand("SELECT epoch, cursor_position, floor_position FROM {meta}.log_gap WHERE shard = $1"), shard.Shard)
	loss := &logLoss{epoch: shard.Epoch, floor: shard.Floor}
	isInOtherEpoch := func(g logGap) bool { return g.Epoch != shard.Epoch }
	if err == nil && !l.store.HasLog() && slices.ContainsFunc(gaps, isInOtherEpoch) {
		loss.keptEpoch, err = l.readKeptEpoch(ctx, shard)
	}
	if gaps = slices.DeleteFunc(gaps, isInOtherEpoch); err == nil && (len(gaps) > 0 || loss.keptEpoch != 0) {
		loss.jumps, err = l.readJumps(ctx, shard)
	}
	if err != nil {
		return nil, err
	}
	if loss.keptEpoch == 0 && !slices.ContainsFunc(gaps, func(g logGap) bool { return loss.contains(g.Cursor) }) {
		loss.jumps = nil
	}
	loss.lacksTombstones = slices.ContainsFunc(gaps, func(g logGap) bool { return loss.contains(g.Floor) })
	loss.isWholeLog = change.OwnerLog(shard.Shard, shard.Epoch) == change.TotalLog && len(loss.jumps) > 0 &&
		loss.jumps[0].Start == meta.FirstTotalPosition && slices.ContainsFunc(gaps, func(g logGap) bool { return g.Cursor < loss.jumps[0].End })
	return loss, nil
}

// readKeptEpoch returns logLoss.keptEpoch.
func (l *lostWriteTable) readKeptEpoch(ctx context.Context, shard *change.ShardState) (epoch uint32, err error) {
	owner := findLogStore(l.store, change.OwnerLog(shard.Shard, shard.Epoch))
	if owner == nil {
		return 0, nil
	}
	ctx, cancel := context.WithTimeout(ctx, meta.PeerTimeout)
	defer cancel()
	err = owner.Binder.ConnectMetadata(ctx, owner.Pools.Application, func(connection *pgx.Conn, _ *meta.Binding) error {
		const query = "SELECT coalesce(min(kept_epoch), 0) FROM {meta}.lost_epoch WHERE shard = $1 AND next_epoch = $2"
		return connection.QueryRow(ctx, owner.Expand(query), shard.Shard, shard.Epoch).Scan(&epoch)
	})
	return epoch, err
}

// readJumps returns the jumps of the shard's write side in ascending order, or none if that is not in PostgreSQL.
func (l *lostWriteTable) readJumps(ctx context.Context, shard *change.ShardState) ([]meta.Jump, error) {
	owner := findLogStore(l.store, change.OwnerLog(shard.Shard, shard.Epoch))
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

// findLogStore returns the store that has log in the split of s, or nil if that is not in PostgreSQL.
func findLogStore(s *meta.Store, log change.LogID) *meta.Store {
	total := s
	if total.Options.Log != change.TotalLog {
		total = total.Options.Source
	}
	if total == nil || log == change.TotalLog {
		return total
	}
	return total.Peers.GetPeer(int(log))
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
