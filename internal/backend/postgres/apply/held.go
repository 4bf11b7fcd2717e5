package apply

import (
	"context"
	_ "embed"
	"sync/atomic"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

//go:embed held.sql
var HeldRowScript string

// HeldRowTable is a store's replicated rows that a constraint keeps out of the user's table.
//
// Invariant: a held row is its key's version at the shard's checkpoint. The table and the key's version entry stay
// as they were before the first held version. Whoever changes a held row has the lock on its shard's state.
type HeldRowTable struct {
	store           *meta.Store
	retryRequested  wait.Signal
	selectIsAnyHeld string
	// isRetrying is true while retryContinuously polls, because it has found rows that it cannot store yet.
	isRetrying atomic.Bool
}

func newHeldRowTable(s *meta.Store) *HeldRowTable {
	return &HeldRowTable{store: s, retryRequested: wait.NewSignal(), selectIsAnyHeld: s.Expand("SELECT " + isAnyRowHeld)}
}

// isAnyRowHeld is evaluated once per statement, and spares the usual batch an index lookup per key.
const isAnyRowHeld = "EXISTS (SELECT FROM {meta}.held_row)"

// queueEmptinessCheck sets isAnyHeld to whether the store has a held row.
func (h *HeldRowTable) queueEmptinessCheck(batch *pgx.Batch, isAnyHeld *bool) {
	batch.Queue(h.selectIsAnyHeld).QueryRow(func(row pgx.Row) error { return row.Scan(isAnyHeld) })
}

// queueHold holds rows for the reasons in causes. checkpoints has their shards' checkpoints before they arrived.
func (h *HeldRowTable) queueHold(
	batch *pgx.Batch, rows []change.Row, causes map[string]conflict, checkpoints map[int]change.Version,
) {
	// The query keeps the age of a row with a long key, which replaces its predecessor without a conflict. See longkey.sql.
	statement := h.store.Expand(`INSERT INTO {meta}.held_row
		(epoch, position, since_epoch, since_position, held_at, shard, key, value, violated_constraint, conflicting_key)
		SELECT $1, $2, coalesce(min(since_epoch), $3), coalesce(min(since_position), $4), coalesce(min(held_at), now()),
			$5, $6::bytea, coalesce($7::bytea, ''), $8, nullif($9::bytea, '') FROM {meta}.held_row WHERE key = $6
		ON CONFLICT (key) DO UPDATE SET epoch = excluded.epoch, position = excluded.position, value = excluded.value,
		violated_constraint = excluded.violated_constraint, conflicting_key = excluded.conflicting_key`)
	for _, row := range rows {
		cause, since := causes[string(row.Key)], checkpoints[row.Shard]
		batch.Queue(statement, row.Version.Epoch, row.Version.Position, since.Epoch, since.Position,
			row.Shard, row.Key, row.Value, cause.constraint, []byte(cause.otherKey))
	}
}

// queuePlainVersions saves t.PlainKeys for rows that t holds.
func (h *HeldRowTable) queuePlainVersions(t *meta.Transaction, rows []change.Row) {
	if rows, _ = meta.PartitionRows(rows, func(row *change.Row) bool { return t.PlainKeys[string(row.Key)] }); len(rows) > 0 {
		t.Batch.Queue(h.store.Expand(`INSERT INTO {meta}.held_plain_version SELECT sha256(key), shard, epoch, position FROM {meta}.held_row
			WHERE key = ANY($1) ON CONFLICT (key_hash) DO UPDATE SET epoch = excluded.epoch, position = excluded.position`), meta.ListKeys(rows))
	}
}

// queuePlainKeyRead reverses queuePlainVersions for the held rows of shards, and deletes the entries of other versions.
func (h *HeldRowTable) queuePlainKeyRead(t *meta.Transaction, shards []int) {
	// No index has the hashes of held_row, so a join to it would take quadratic time.
	t.Batch.Queue(h.store.Expand(`DELETE FROM {meta}.held_plain_version WHERE key_hash = ANY(ARRAY(SELECT key_hash FROM (
		SELECT key_hash, epoch, position FROM {meta}.held_plain_version WHERE shard = ANY($1)
		EXCEPT SELECT sha256(key), epoch, position FROM {meta}.held_row WHERE shard = ANY($1)) obsolete))`), shards)
	const query = `SELECT key FROM {meta}.held_row WHERE shard = ANY($1)
		AND EXISTS (SELECT FROM {meta}.held_plain_version WHERE key_hash = sha256(key) OFFSET 0)`
	t.Batch.Queue(h.store.Expand(query), shards).Query(func(rows pgx.Rows) error {
		var key []byte
		_, err := pgx.ForEachRow(rows, []any{&key}, func() error {
			t.SetPlain(key, true)
			return nil
		})
		return err
	})
}

// queueCauseUpdate records what blocks each row of causes now.
func (h *HeldRowTable) queueCauseUpdate(batch *pgx.Batch, causes []conflict) {
	statement := h.store.Expand(`UPDATE {meta}.held_row
		SET violated_constraint = $2, conflicting_key = nullif($3::bytea, '') WHERE key = $1`)
	for _, cause := range causes {
		batch.Queue(statement, []byte(cause.key), cause.constraint, []byte(cause.otherKey))
	}
}

// queueRemoval deletes the held rows with the keys of rows.
func (h *HeldRowTable) queueRemoval(batch *pgx.Batch, rows []change.Row) {
	if len(rows) > 0 {
		batch.Queue(h.store.Expand("DELETE FROM {meta}.held_row WHERE "+isAnyRowHeld+" AND key = ANY($1)"), meta.ListKeys(rows))
	}
}

// queueHeldShardRemoval deletes the held rows of shards.
func queueHeldShardRemoval(batch *pgx.Batch, s *meta.Store, shards []int) {
	if len(shards) > 0 {
		batch.Queue(s.Expand("DELETE FROM {meta}.held_row WHERE shard = ANY($1)"), shards)
	}
}

// queueBlockerCheck sets isBlocker to whether a held row conflicts with the row of one of keys.
func (h *HeldRowTable) queueBlockerCheck(batch *pgx.Batch, keys [][]byte, isBlocker *bool) {
	query := "SELECT " + isAnyRowHeld + " AND EXISTS (SELECT FROM {meta}.held_row WHERE conflicting_key = ANY($1))"
	batch.Queue(h.store.Expand(query), keys).QueryRow(func(row pgx.Row) error { return row.Scan(isBlocker) })
}

// queueVersionRead returns a map that has the version of each of keys that is held, once the batch has run.
func (h *HeldRowTable) queueVersionRead(batch *pgx.Batch, keys [][]byte) map[string]change.Version {
	versions := map[string]change.Version{}
	query := h.store.Expand(
		"SELECT key, epoch, position FROM {meta}.held_row WHERE " + isAnyRowHeld + " AND key = ANY($1)")
	batch.Queue(query, keys).Query(func(rows pgx.Rows) error {
		var key []byte
		var version change.Version
		_, err := pgx.ForEachRow(rows, []any{&key, &version.Epoch, &version.Position}, func() error {
			versions[string(key)] = version
			return nil
		})
		return err
	})
	return versions
}

// readPages returns the held rows of shards. Reading them adds each one's recorded cause to causes.
func (h *HeldRowTable) readPages(
	ctx context.Context, connection *pgx.Conn, shards []int, causes map[string]conflict,
) rowPages {
	const maxPageLength, maxPageBytes = 8192, 8 << 20
	query := h.store.Expand(`SELECT shard, key, value, epoch, position, violated_constraint, conflicting_key FROM (
			SELECT *, sum(length(value)) OVER (ORDER BY key) - length(value) AS preceding_bytes FROM {meta}.held_row
			WHERE key > $1 AND shard = ANY($2) ORDER BY key LIMIT $3) page
		WHERE preceding_bytes < $4 ORDER BY key`)
	scanRow := func(result pgx.CollectableRow) (row change.Row, err error) {
		var name string
		var otherKey []byte
		err = result.Scan(&row.Shard, &row.Key, &row.Value, &row.Version.Epoch, &row.Version.Position, &name, &otherKey)
		key := string(row.Key)
		causes[key] = conflict{key: key, otherKey: string(otherKey), constraint: name}
		return row, err
	}
	return func(visit func([]change.Row) error) error {
		for lastKey := []byte{}; ; {
			result, _ := connection.Query(ctx, query, lastKey, shards, maxPageLength, maxPageBytes)
			rows, err := pgx.CollectRows(result, scanRow)
			if err != nil || len(rows) == 0 {
				return err
			}
			lastKey = rows[len(rows)-1].Key
			if err := visit(rows); err != nil {
				return err
			}
		}
	}
}
