package postgres

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/pgtable"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// initialVersion is the lowest version. A sink's guard assumes it for a row without an entry, and format 1 shows it.
var initialVersion = change.Version{Epoch: change.InitialEpoch, Position: 1}

// The base argument of writeVersions and writeReceipts, to which each position is added.
var (
	absolutePositions any = 0
	markerPositions   any
)

const receiptColumns = "shard, session, sequence, outcome, epoch, position"

// versionEntry is a row of the row_version table.
type versionEntry struct {
	change.Version
	// isExact is false if the write side had no entry with this version: it wrote the row with plain SQL, or in format 1.
	isExact   bool
	remainder []byte
}

// versionMap maps a key to its entry.
type versionMap map[string]versionEntry

// get returns the version of a row or tombstone, or zero if the key has neither.
func (m versionMap) get(key []byte, isLive bool) change.Version {
	if entry, found := m[string(key)]; found || !isLive {
		return entry.Version
	}
	return initialVersion
}

// queueVersionRead queues selectVersions or scanVersions. When the batch has run, lastKey is that of the last entry.
func queueVersionRead(batch *pgx.Batch, statement string, arguments ...any) (versions versionMap, lastKey *[]byte) {
	versions, lastKey = versionMap{}, new([]byte)
	batch.Queue(statement, arguments...).Query(func(rows pgx.Rows) error {
		var entry versionEntry
		_, err := pgx.ForEachRow(rows, []any{lastKey, &entry.Epoch, &entry.Position, &entry.isExact, &entry.remainder}, func() error {
			versions[string(*lastKey)] = entry
			return nil
		})
		return err
	})
	return versions, lastKey
}

// queueVersions writes the entries of rows. remainders is nil, or has one element per row.
// The entries of plainKeys are not exact.
func (b *binding) queueVersions(batch *pgx.Batch, base any, rows []change.Row, remainders [][]byte, plainKeys map[string]bool) {
	count := len(rows)
	isPlain := make([]bool, count)
	keys, shards, epochs, positions, deleted := make([][]byte, count), make([]int32, count), make([]int64, count), make([]int64, count), make([]bool, count)
	for i, row := range rows {
		keys[i], shards[i], epochs[i], positions[i], deleted[i] = row.Key, int32(row.Shard), int64(row.Version.Epoch), int64(row.Version.Position), row.Deleted
		isPlain[i] = plainKeys[string(row.Key)]
	}
	if count > 0 {
		batch.Queue(b.writeVersions, base, keys, shards, epochs, positions, deleted, remainders, isPlain)
	}
}

type receiptKey struct {
	shard   int
	session [16]byte
}

// receiptMap has the latest receipt of each session and shard.
type receiptMap map[receiptKey]change.Receipt

func (m receiptMap) add(receipt change.Receipt) {
	key := receiptKey{receipt.Shard, receipt.Request.Session}
	if stored, found := m[key]; !found || receipt.Supersedes(&stored) {
		m[key] = receipt
	}
}

func (b *binding) queueReceipts(batch *pgx.Batch, base any, receipts receiptMap) {
	var shards, outcomes []int32
	var sessions [][]byte
	var sequences, epochs, positions []int64
	for _, receipt := range receipts {
		shards, sessions = append(shards, int32(receipt.Shard)), append(sessions, receipt.Request.Session[:])
		sequences, outcomes = append(sequences, int64(receipt.Request.Sequence)), append(outcomes, int32(receipt.Result.Outcome))
		epochs, positions = append(epochs, int64(receipt.Result.Version.Epoch)), append(positions, int64(receipt.Result.Version.Position))
	}
	if len(receipts) > 0 {
		batch.Queue(b.writeReceipts, base, shards, sessions, sequences, outcomes, epochs, positions)
	}
}

// scanReceipts passes each row of receiptColumns to receive.
func scanReceipts(rows pgx.Rows, receive func(change.Receipt) error) error {
	var receipt change.Receipt
	var session []byte
	var sequence int64
	var outcome int32
	version := &receipt.Result.Version
	_, err := pgx.ForEachRow(rows, []any{&receipt.Shard, &session, &sequence, &outcome, &version.Epoch, &version.Position}, func() error {
		copy(receipt.Request.Session[:], session)
		receipt.Request.Sequence, receipt.Result.Outcome = uint64(sequence), change.Outcome(outcome)
		return receive(receipt)
	})
	return err
}

// queueRowRead queues selectRows or lockRows. When the batch has run, the result maps each live key to its value.
func (b *binding) queueRowRead(batch *pgx.Batch, statement string, keys [][]byte) (map[string][]byte, error) {
	values, codec := make(map[string][]byte, len(keys)), b.NewCodec()
	arguments, err := b.BuildKeyArguments(keys)
	batch.Queue(statement, arguments...).Query(func(rows pgx.Rows) error {
		for rows.Next() {
			record := rows.RawValues()[0]
			_, key, value, err := codec.AppendRecord(make([]byte, 0, len(record)), record)
			if err != nil {
				return err
			}
			values[string(key)] = value
		}
		return rows.Err()
	})
	return values, err
}

func describeRow(codec *pgtable.Codec, key []byte, err error) error {
	return fmt.Errorf("row %s: %w", codec.Schema.FormatKey(key), err)
}

// CollectGarbage deletes the tombstones older than tombstoneAge, raising the floor over them (R4).
// It does not install the store.
func (s *Store) CollectGarbage(ctx context.Context, tombstoneAge time.Duration) error {
	const tombstonesPerTransaction = 10000
	if _, err := s.binder.bind(ctx, s.pools.sink, false); err != nil {
		return ignoreNotInstalled(err)
	}
	if err := s.orphans.markOrphans(ctx, s); err != nil {
		return err
	}
	for count := tombstonesPerTransaction; count == tombstonesPerTransaction; {
		err := s.states.update(ctx, s.shards, func(t *transaction) error {
			rows, _ := t.connection.Query(ctx, s.expand(`SELECT key, shard, epoch, position FROM {meta}.row_version
				WHERE deleted_at <= now() - $1::interval ORDER BY deleted_at LIMIT $2 FOR UPDATE SKIP LOCKED`), tombstoneAge, tombstonesPerTransaction)
			var row change.Row
			var keys [][]byte
			_, err := pgx.ForEachRow(rows, []any{&row.Key, &row.Shard, &row.Version.Epoch, &row.Version.Position}, func() error {
				if shard := t.state.FindShard(row.Shard); shard != nil && t.state.RaiseFloor(shard, row.Version) == row.Version {
					keys = append(keys, row.Key)
				}
				return nil
			})
			if count = len(keys); count > 0 {
				t.batch.Queue(s.expand("DELETE FROM {meta}.row_version WHERE key = ANY($1)"), keys)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

const enableImportVersions = "UPDATE {meta}.log_head SET versions_imports = true WHERE NOT versions_imports"
