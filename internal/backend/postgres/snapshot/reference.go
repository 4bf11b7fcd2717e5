package snapshot

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// ReadReferenceRows returns the reference tables' rows of keys, or all of them, from one snapshot. The snapshot shows the
// total log's changes through the returned position, which in a sink is its cursor.
func (r *ViewReader) ReadReferenceRows(ctx context.Context, keys [][]byte) (rows change.ReferenceRows, err error) {
	scope := readScope{keys: keys, hasReferences: len(keys) == 0}
	_, err = r.read(ctx, readForMetadata, scope, func(v *view) (err error) {
		if v.Binding == nil || v.ScanVersions == "" {
			return failure.New(failure.NotReady, "%s is not installed", r.store.Name)
		}
		if r.store.Options.Log == change.TotalLog {
			rows.Position = v.visiblePosition
		} else if cursor := v.state.FindCursor(change.TotalLog); cursor != nil {
			rows.Position = cursor.Position
		}
		rows.Values, err = ReadReferenceValues(ctx, v.connection, v.Binding, keys)
		return err
	})
	return rows, err
}

// ReadReferenceValues is ReadReferenceRows within a transaction of the caller.
func ReadReferenceValues(
	ctx context.Context, connection *pgx.Conn, bound *meta.Binding, keys [][]byte,
) (map[string][]byte, error) {
	values, batch := map[string][]byte{}, &pgx.Batch{}
	for table, tableKeys := range bound.PartitionKeysByTable(keys) {
		arguments, err := table.BuildKeyArguments(tableKeys)
		if err != nil {
			return nil, err
		}
		QueueRecordRead(batch, table, values, table.SelectRows, arguments...)
	}
	for _, table := range bound.Tables {
		if len(keys) == 0 && table.IsReference() {
			QueueRecordRead(batch, table, values, table.ExpandFragments("SELECT {record} FROM {table} stored"))
		}
	}
	return values, connection.SendBatch(ctx, batch).Close()
}

// QueueRecordRead adds to values the rows of table that query selects as {record}.
func QueueRecordRead(batch *pgx.Batch, table *meta.Binding, values map[string][]byte, query string, arguments ...any) {
	codec := table.NewCodec()
	batch.Queue(query, arguments...).Query(func(rows pgx.Rows) error {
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
}
