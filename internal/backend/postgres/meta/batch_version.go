package meta

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// A plain SQL put that a stream brings to a copied shard gets no entry in row_version. The sink's transaction instead
// adds one row to streamed_batch, with its id and the highest version of those puts.
//
// A shard's transactions take turns, so their ids rise with their versions. The batch version of a row is that of the
// first listed transaction at or after its xmin, or of the last one. It is never below the row's own version, never
// above the checkpoint, and never falls. That still holds when batches are deleted from the middle of the list, when a
// rewrite of the table gives the row a later xmin, and when its xmin is mistaken for a later one after a wraparound.
// A patch that it stops too early is read again (R2). Chunks need no such guard, since they never cover a copied range.
//
// A row from before an epoch's first listed transaction has no batch version: a chunk or the application wrote it.

// isOwnBatch excludes the batches of a restored dump, whose ids are those of another history. The highest of them bounds
// every restored row for a patch and for the saving of lost writes, and a read shows no version for such a row.
const isOwnBatch = "xmin::text::int8 = transaction_id & 4294967295"

// lacksEntry is a condition on a row's entry v.
const lacksEntry = "coalesce(v.epoch, 0) = 0"

// buildBatchVersionJoin returns a join whose columns batch.epoch and batch.position are the batch version of the row
// with the given shard and xmin. They are NULL if it has none, or unless condition holds. The arguments are SQL.
func buildBatchVersionJoin(shard, xmin, condition string) string {
	return fmt.Sprintf(` LEFT JOIN LATERAL (
		SELECT coalesce(next.epoch, previous.epoch), coalesce(next.position, previous.position)
		FROM (SELECT next_id - ((next_id - %[3]s::text::int8) & 4294967295)
			FROM CAST(pg_snapshot_xmax(pg_current_snapshot())::text AS int8) next_id
			WHERE %[3]s IS NOT NULL AND %[4]s OFFSET 0) writer(id)
		CROSS JOIN LATERAL (SELECT epoch, position FROM {meta}.streamed_batch
			WHERE shard = %[1]s AND transaction_id <= writer.id AND %[2]s ORDER BY transaction_id DESC LIMIT 1) previous
		LEFT JOIN LATERAL (SELECT epoch, position FROM {meta}.streamed_batch
			WHERE shard = %[1]s AND transaction_id >= writer.id AND %[2]s ORDER BY transaction_id LIMIT 1) next ON true
		WHERE (next.epoch <> previous.epoch) IS NOT TRUE OFFSET 0) batch(epoch, position) ON true `, shard, isOwnBatch, xmin, condition)
}

// buildBatchVersionQuery returns the statement selectBatchVersions, with the placeholders of BuildStatements.
func buildBatchVersionQuery(keyColumnCount int) string {
	shard := fmt.Sprintf("$%d::int", keyColumnCount+1)
	return `WITH restored AS MATERIALIZED (SELECT max(ARRAY[epoch, position]) AS version FROM {meta}.streamed_batch
			WHERE shard = ` + shard + ` AND NOT ` + isOwnBatch + `)
		SELECT stored.key, coalesce(batch.epoch, version[1], 0), coalesce(batch.position, version[2], 0)
		FROM restored, (SELECT found.* FROM {keys},
			LATERAL (SELECT {key} AS key, stored.xmin FROM {table} stored WHERE {seek} OFFSET 0) found) stored
		LEFT JOIN {meta}.row_version v ON v.key = stored.key` + buildBatchVersionJoin(shard, "stored.xmin", "true") + `
		WHERE ` + lacksEntry
}

// BuildBatchVersionField returns an expression for a query that reads b's table without an alias. Its 16 bytes are the
// epoch and the position of the row's batch version, or zeros.
func (b *Binding) BuildBatchVersionField() string {
	table := b.Table.QuotedName()
	shard := fmt.Sprint(b.store.Shards[0])
	if len(b.store.Shards) > 1 {
		shard = "{meta}.compute_shard({format_key}(" + table + ".{shard_key})::text)"
	}
	return b.ExpandFragments(`(SELECT int8send(coalesce(batch.epoch, 0)) || int8send(coalesce(batch.position, 0))
		FROM (SELECT ` + shard + `, ` + table + `.xmin OFFSET 0) scanned(number, writer_id)` +
		buildBatchVersionJoin("scanned.number", "scanned.writer_id", "true") + ")")
}

// UseBatchVersions lets t store the rows in PlainKeys without entries. t must write them outside any savepoint.
func (t *Transaction) UseBatchVersions() {
	if t.batchVersions == nil {
		t.batchVersions = map[int]change.Version{}
	}
}

// needsEntries reports whether every replicated row of b's table needs an entry. The entries tell the rows of a
// partitioned table from attached ones, and are part of the total table's key directory (package snapshot).
func (b *Binding) needsEntries() bool {
	return !b.store.HasLog() || !b.rewritesMatchedRows || b.Table.PartitionKey != "" ||
		b.store.Options.Log == change.TotalLog && !b.HasOrderedPrimaryKey()
}

// queueVersionWrites stores the versions of replicated rows and tombstones. No chunk or patch has a reference table's
// rows, so they need none.
func (t *Transaction) queueVersionWrites(rows []change.Row, remainders [][]byte) {
	if t.IsReference() {
		return
	}
	if t.batchVersions == nil || t.needsEntries() {
		t.QueueVersions(t.Batch, AbsolutePositions, rows, remainders, t.PlainKeys)
		return
	}
	var versioned []change.Row
	batchKeys := make([][]byte, 0, len(rows))
	for _, row := range rows {
		shard := t.State.FindShard(row.Shard)
		if !t.PlainKeys[string(row.Key)] || shard.Stale || !shard.Copied.Covers(change.KeyRange{}) {
			versioned = append(versioned, row)
			continue
		}
		batchKeys = append(batchKeys, row.Key)
		if t.batchVersions[row.Shard].Less(row.Version) {
			t.batchVersions[row.Shard] = row.Version
		}
	}
	t.QueueVersions(t.Batch, AbsolutePositions, versioned, nil, t.PlainKeys)
	if len(batchKeys) > 0 {
		t.Batch.Queue(t.clearVersions, batchKeys)
	}
}

// queueBatchVersions lists t in streamed_batch if it has written a row without an entry.
func (t *Transaction) queueBatchVersions() {
	for shard, version := range t.batchVersions {
		t.Batch.Queue(t.writeBatchVersion, shard, version.Epoch, version.Position)
	}
}

// ReadStoredVersions flushes t's batch, and returns the entry or else the batch version of each key of rows.
func (t *Transaction) ReadStoredVersions(ctx context.Context, rows []change.Row) (VersionMap, error) {
	versions, _ := QueueVersionRead(t.Batch, t.SelectVersions, ListKeys(rows))
	if t.PlainKeys == nil { // A combined copy has no batch versions.
		return versions, t.Flush(ctx)
	}
	keysByShard := map[int][][]byte{}
	for _, row := range rows {
		keysByShard[row.Shard] = append(keysByShard[row.Shard], row.Key)
	}
	collect := func(result pgx.Rows) error {
		var key []byte
		var entry VersionEntry
		_, err := pgx.ForEachRow(result, []any{&key, &entry.Epoch, &entry.Position}, func() error {
			versions[string(key)] = entry
			return nil
		})
		return err
	}
	for shard, shardKeys := range keysByShard {
		for table, keys := range t.PartitionKeysByTable(shardKeys) {
			arguments, err := table.BuildKeyArguments(keys)
			if err != nil {
				return nil, err
			}
			t.Batch.Queue(table.selectBatchVersions, append(arguments, shard)...).Query(collect)
		}
	}
	return versions, t.Flush(ctx)
}

// ThinBatchVersions deletes the batches that are older than age, except for the first of each epoch and the last of
// each minute, or after a day of each hour. Their rows get the version of the next batch that remains.
func ThinBatchVersions(ctx context.Context, s *Store, age time.Duration) error {
	statement := s.Expand(`DELETE FROM {meta}.streamed_batch WHERE ctid = ANY(ARRAY(SELECT ctid FROM (
		SELECT ctid, CASE WHEN is_own THEN applied_at <= now() - $2::interval AND lag(epoch) OVER later = epoch
				AND lead(epoch) OVER later = epoch AND lead(period) OVER later = period
			ELSE lead(epoch) OVER later IS NOT NULL END AS is_redundant
		FROM (SELECT ctid, *, ` + isOwnBatch + ` AS is_own,
			date_trunc(CASE WHEN applied_at < now() - interval '1 day' THEN 'hour' ELSE 'minute' END, applied_at) AS period
			FROM {meta}.streamed_batch WHERE shard = $1) listed
		WINDOW later AS (PARTITION BY is_own ORDER BY epoch, position)) classified WHERE is_redundant))`)
	return s.Pools.Connect(ctx, s.Pools.Sink, func(connection *pgx.Conn) error {
		for _, shard := range s.Shards {
			if _, err := connection.Exec(ctx, statement, shard, age); err != nil {
				return err
			}
		}
		return nil
	})
}
