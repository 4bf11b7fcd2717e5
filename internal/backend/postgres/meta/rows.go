package meta

import (
	"bytes"
	"context"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/system/wait"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// unboundedKey is above every key.
var unboundedKey = bytes.Repeat([]byte{0xff}, schema.MaxKeyBytes+1)

// GetBounds returns a range's bounds as arguments of ScanVersions.
func GetBounds(keyRange change.KeyRange) (start, end []byte) {
	if len(keyRange.End) == 0 {
		keyRange.End = unboundedKey
	}
	return append([]byte{}, keyRange.Start...), keyRange.End
}

func PartitionRows(rows []change.Row, matches func(*change.Row) bool) (matching, others []change.Row) {
	for i := range rows {
		if matches(&rows[i]) {
			matching = append(matching, rows[i])
		} else {
			others = append(others, rows[i])
		}
	}
	return matching, others
}

func ListKeys(rows []change.Row) [][]byte {
	keys := make([][]byte, len(rows))
	for i := range rows {
		keys[i] = rows[i].Key
	}
	return keys
}

// WaitUntilVisible returns once queries see a transaction that the reader has decoded.
func WaitUntilVisible(ctx context.Context, s *Store, transactionID uint32) error {
	const pollInterval = 10 * time.Millisecond
	for {
		isVisible, err := QueryCondition(ctx, s, isVisibleQuery, int64(transactionID))
		if isVisible || err != nil {
			return err
		}
		if err := wait.SleepOrFail(ctx, pollInterval); err != nil {
			return err
		}
	}
}

func QueryCondition(ctx context.Context, s *Store, query string, arguments ...any) (result bool, err error) {
	err = s.Pools.Connect(ctx, s.Pools.Application, func(connection *pgx.Conn) error {
		return connection.QueryRow(ctx, query, arguments...).Scan(&result)
	})
	return result, err
}

// isVisibleQuery takes the low 32 bits of the id of a committed transaction.
const isVisibleQuery = `SELECT pg_visible_in_snapshot(
	(next_id + (($1 - next_id + 2147483648) & 4294967295) - 2147483648)::text::xid8, snapshot)
	FROM pg_current_snapshot() snapshot, LATERAL (SELECT pg_snapshot_xmax(snapshot)::text::int8) ids(next_id)`

// CopyColumns returns value, which is that of key, with the cells of source in the columns with the given indexes.
func (b *Binding) CopyColumns(key, value, source []byte, indexes []int) ([]byte, error) {
	cells, err := b.Schema.DecodeCells(nil, key, value)
	if err != nil {
		return nil, err
	}
	sourceCells, err := b.Schema.DecodeCells(nil, key, source)
	if err != nil {
		return nil, err
	}
	for _, index := range indexes {
		cells[index] = sourceCells[index]
	}
	return b.Schema.AppendValue(nil, cells), nil
}
