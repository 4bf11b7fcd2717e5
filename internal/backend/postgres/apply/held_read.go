package apply

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const (
	// transientHoldDuration is the promised maximum lag. A row that only waits for another log is stored within it.
	transientHoldDuration = 5 * time.Second
	// listedRowsPerShard limits the result of ListHeldRows.
	listedRowsPerShard = 5

	selectHeldRows = `SELECT shard, key, conflicting_key, violated_constraint, since_epoch, since_position,
		greatest(clock_timestamp() - held_at, '0') FROM {meta}.held_row`
)

// ListHeldRows implements change.ConstrainedSink.
func (k *Sink) ListHeldRows(ctx context.Context) ([]change.HeldRow, error) {
	return k.HeldRows.ListOldest(ctx)
}

// connectIfInstalled is binder.ConnectBound that does nothing for a store that is not installed.
func (h *HeldRowTable) connectIfInstalled(ctx context.Context, use func(*pgx.Conn, *meta.Binding) error) error {
	if _, err := h.store.Binder.Bind(ctx, h.store.Pools.Sink, false); err != nil {
		return meta.IgnoreNotInstalled(err)
	}
	return h.store.Binder.ConnectBound(ctx, h.store.Pools.Sink, use)
}

// queryHeldRows runs a query that has the columns of selectHeldRows.
func (h *HeldRowTable) queryHeldRows(
	ctx context.Context, connection *pgx.Conn, query string, arguments ...any,
) ([]change.HeldRow, error) {
	result, _ := connection.Query(ctx, h.store.Expand(query), arguments...) // CollectRows returns the error.
	return pgx.CollectRows(result, func(row pgx.CollectableRow) (held change.HeldRow, err error) {
		var key, otherKey []byte
		err = row.Scan(&held.Shard, &key, &otherKey, &held.Constraint, &held.Since.Epoch, &held.Since.Position, &held.Age)
		held.Key = h.store.FormatKey(key)
		if otherKey != nil {
			held.ConflictingKey = h.store.FormatKey(otherKey)
		}
		return held, err
	})
}

// ListOldest returns the oldest held rows of each shard. If there are any, this process starts to retry them,
// because the one that held them may have ended.
func (h *HeldRowTable) ListOldest(ctx context.Context) (rows []change.HeldRow, err error) {
	const query = `SELECT found.* FROM unnest($1::int[]) AS listed(number), LATERAL (` + selectHeldRows + `
		WHERE shard = number ORDER BY since_epoch, since_position LIMIT $2) found WHERE ` + isAnyRowHeld
	err = h.connectIfInstalled(ctx, func(connection *pgx.Conn, _ *meta.Binding) (err error) {
		rows, err = h.queryHeldRows(ctx, connection, query, h.store.Shards, listedRowsPerShard)
		return err
	})
	if len(rows) > 0 && !h.isRetrying.Load() {
		h.requestRetry()
	}
	return rows, err
}

func (h *HeldRowTable) QueueCount(batch *pgx.Batch, count *int64) {
	batch.Queue(h.store.Expand("SELECT count(*) FROM {meta}.held_row")).
		QueryRow(func(row pgx.Row) error { return row.Scan(count) })
}

// CheckRange returns an error if the snapshot of connection has a held row of shards in keyRange,
// which an export would omit or show with an old value.
func (h *HeldRowTable) CheckRange(
	ctx context.Context, connection *pgx.Conn, shards []int, keyRange change.KeyRange,
) error {
	const query = selectHeldRows + " WHERE key >= $1 AND key < $2 AND shard = ANY($3) LIMIT 1"
	if len(shards) == 0 {
		shards = h.store.Shards
	}
	start, end := meta.GetBounds(keyRange)
	rows, err := h.queryHeldRows(ctx, connection, query, start, end, shards)
	if err != nil || len(rows) == 0 {
		return err
	}
	code := failure.NotReady
	if rows[0].Age < transientHoldDuration {
		code = failure.Unavailable // The client retries this code.
	}
	return failure.New(code, "%s holds back a row: %s", h.store.Name, rows[0])
}

// WaitForTransientHolds waits until each of keys that is held now is stored, or has been held for
// transientHoldDuration. A comparison then reports a conflict, but not a row that was waiting for another log.
func (h *HeldRowTable) WaitForTransientHolds(ctx context.Context, keys [][]byte) error {
	query := h.store.Expand(`SELECT coalesce($2, now()), EXISTS (SELECT FROM {meta}.held_row
		WHERE key = ANY($1) AND held_at <= coalesce($2, now()) AND held_at > now() - $3::interval)`)
	var start *time.Time
	for len(keys) > 0 {
		var isHeld bool
		err := h.connectIfInstalled(ctx, func(connection *pgx.Conn, _ *meta.Binding) error {
			return connection.QueryRow(ctx, query, keys, start, transientHoldDuration).Scan(&start, &isHeld)
		})
		if err != nil || !isHeld {
			return err
		}
		if err := wait.SleepOrFail(ctx, 2*minHeldRetryInterval); err != nil {
			return err
		}
	}
	return nil
}
