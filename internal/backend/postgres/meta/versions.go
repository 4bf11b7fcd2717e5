package meta

import (
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// initialVersion is the lowest version. A sink's guard assumes it for a row without an entry.
var initialVersion = change.Version{Epoch: change.InitialEpoch, Position: 1}

// The base argument of WriteVersions and WriteReceipts, to which each position is added.
var (
	AbsolutePositions any = 0
	MarkerPositions   any
)

const ReceiptColumns = "shard, session, sequence, outcome, epoch, position, validator"

// VersionEntry is a row of the row_version table. Its Version is zero if the row has had a batch version since.
type VersionEntry struct {
	change.Version
	// IsExact is false if the write side had no entry with this version: it wrote the row with plain SQL, or in format 1.
	IsExact   bool
	Remainder []byte
}

// VersionMap maps a key to its entry.
type VersionMap map[string]VersionEntry

// Get returns the version of a row or tombstone, or zero if the key has neither.
func (m VersionMap) Get(key []byte, isLive bool) change.Version {
	if entry := m[string(key)]; !entry.IsZero() || !isLive {
		return entry.Version
	}
	return initialVersion
}

// QueueVersionRead queues SelectVersions or ScanVersions. When the batch has run, lastKey is that of the last entry.
func QueueVersionRead(batch *pgx.Batch, statement string, arguments ...any) (versions VersionMap, lastKey *[]byte) {
	versions, lastKey = VersionMap{}, new([]byte)
	batch.Queue(statement, arguments...).Query(func(rows pgx.Rows) error {
		var entry VersionEntry
		_, err := pgx.ForEachRow(rows, []any{lastKey, &entry.Epoch, &entry.Position, &entry.IsExact, &entry.Remainder}, func() error {
			versions[string(*lastKey)] = entry
			return nil
		})
		return err
	})
	return versions, lastKey
}

// QueueVersions writes the entries of rows. remainders is nil, or has one element per row.
// The entries of PlainKeys are not exact.
func (b *Binding) QueueVersions(batch *pgx.Batch, base any, rows []change.Row, remainders [][]byte, plainKeys map[string]bool) {
	count := len(rows)
	isPlain := make([]bool, count)
	keys, shards, epochs, positions, deleted := make([][]byte, count), make([]int32, count), make([]int64, count), make([]int64, count), make([]bool, count)
	for i, row := range rows {
		keys[i], shards[i], epochs[i], positions[i], deleted[i] = row.Key, int32(row.Shard), int64(row.Version.Epoch), int64(row.Version.Position), row.Deleted
		isPlain[i] = plainKeys[string(row.Key)]
	}
	if count > 0 {
		batch.Queue(b.WriteVersions, base, keys, shards, epochs, positions, deleted, remainders, isPlain)
	}
}

type ReceiptKey struct {
	Shard   int
	Session [16]byte
}

// ReceiptMap has the latest receipt of each session and shard.
type ReceiptMap map[ReceiptKey]change.Receipt

func (m ReceiptMap) Add(receipt change.Receipt) {
	key := ReceiptKey{receipt.Shard, receipt.Request.Session}
	if stored, found := m[key]; !found || receipt.Supersedes(&stored) {
		m[key] = receipt
	}
}

func (b *Binding) QueueReceipts(batch *pgx.Batch, base any, receipts ReceiptMap) {
	var shards, outcomes []int32
	var sessions [][]byte
	var sequences, epochs, positions, validators []int64
	for _, receipt := range receipts {
		shards, sessions = append(shards, int32(receipt.Shard)), append(sessions, receipt.Request.Session[:])
		sequences, outcomes = append(sequences, int64(receipt.Request.Sequence)), append(outcomes, int32(receipt.Result.Outcome))
		epochs, positions = append(epochs, int64(receipt.Result.Version.Epoch)), append(positions, int64(receipt.Result.Version.Position))
		validators = append(validators, int64(receipt.Result.Validator))
	}
	if len(receipts) > 0 {
		batch.Queue(b.WriteReceipts, base, shards, sessions, sequences, outcomes, epochs, positions, validators)
	}
}

// ScanReceipts passes each row of ReceiptColumns to receive.
func ScanReceipts(rows pgx.Rows, receive func(change.Receipt) error) error {
	var receipt change.Receipt
	var session []byte
	var sequence, validator int64
	var outcome int32
	version := &receipt.Result.Version
	fields := []any{&receipt.Shard, &session, &sequence, &outcome, &version.Epoch, &version.Position, &validator}
	_, err := pgx.ForEachRow(rows, fields, func() error {
		copy(receipt.Request.Session[:], session)
		receipt.Request.Sequence, receipt.Result.Outcome = uint64(sequence), change.Outcome(outcome)
		receipt.Result.Validator = uint64(validator)
		return receive(receipt)
	})
	return err
}

// QueueRowRead queues SelectRows or LockRows. When the batch has run, the result maps each live key to its value.
func (b *Binding) QueueRowRead(batch *pgx.Batch, statement string, keys [][]byte) (map[string][]byte, error) {
	values := make(map[string][]byte, len(keys))
	return values, b.QueueRowReadInto(values, batch, statement, keys)
}

// QueueRowReadInto is QueueRowRead that adds to values.
func (b *Binding) QueueRowReadInto(values map[string][]byte, batch *pgx.Batch, statement string, keys [][]byte) error {
	codec := b.NewCodec()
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
	return err
}

func DescribeRow(codec *pgtable.Codec, key []byte, err error) error {
	return fmt.Errorf("row %s: %w", codec.Schema.FormatKey(key), err)
}

const EnableImportVersions = "UPDATE {meta}.log_head SET versions_imports = true WHERE NOT versions_imports"
