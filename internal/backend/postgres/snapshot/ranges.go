package snapshot

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

var tableBytesQuery = "SELECT coalesce(sum(pg_table_size(oid)), 0)::int8 FROM (" + catalog.TableRelations + ") relations(oid)"

// boundQuery divides a sample of $2 percent of a table's blocks into $1 parts.
const boundQuery = `SELECT key FROM (
		SELECT key, row_number() OVER (ORDER BY key) - 1 AS n, count(*) OVER () AS total
		FROM (SELECT %s AS key FROM %s stored TABLESAMPLE SYSTEM ($2)) keys) sample
	WHERE n > 0 AND n * $1::int8 / total > (n - 1) * $1::int8 / total ORDER BY key`

// SplitRanges implements change.Source. It takes the bounds from a sample of each large table's blocks.
// Consecutive small tables share a range, because a range costs a transaction in every sink.
func (r *ViewReader) SplitRanges(ctx context.Context, targetBytes int) ([]change.KeyRange, error) {
	var bounds [][]byte
	_, err := r.read(ctx, readForMetadata, readScope{}, func(v *view) (err error) {
		if v.Binding != nil {
			bounds, err = v.listBounds(ctx, int64(max(1, targetBytes)))
		}
		return err
	})
	ranges := []change.KeyRange{{}}
	for _, bound := range bounds {
		ranges[len(ranges)-1].End = bound
		ranges = append(ranges, change.KeyRange{Start: bound})
	}
	return ranges, err
}

func (v *view) listBounds(ctx context.Context, targetBytes int64) (bounds [][]byte, err error) {
	// lastRangeBytes is the size of the rows after the last bound.
	var lastRangeBytes int64
	for _, number := range v.store.Group.ListInKeyOrder() {
		table := v.Tables[number]
		if table == nil {
			continue // The store is not installed, and a member need not have its shard key yet.
		}
		var tableBytes int64
		if err := v.connection.QueryRow(ctx, tableBytesQuery, table.Table.OID).Scan(&tableBytes); err != nil {
			return nil, err
		}
		if lastRangeBytes > 0 && lastRangeBytes+tableBytes > targetBytes {
			bounds, lastRangeBytes = append(bounds, meta.GetKeyRange(v.store.Group, number).Start), 0
		}
		rangeCount := tableBytes/targetBytes + 1
		sampled, err := sampleBounds(ctx, v.connection, table, rangeCount, targetBytes)
		if err != nil {
			return nil, err
		}
		bounds, lastRangeBytes = append(bounds, sampled...), lastRangeBytes+tableBytes/rangeCount
	}
	return bounds, nil
}

func sampleBounds(
	ctx context.Context, connection *pgx.Conn, table *meta.Binding, rangeCount, targetBytes int64,
) ([][]byte, error) {
	const sampledBytesPerRange = 32 * 8192
	if rangeCount == 1 {
		return nil, nil
	}
	query := fmt.Sprintf(boundQuery, table.BuildKeyExpression("stored"), table.Table.QuotedName())
	percentage := min(100, 100*sampledBytesPerRange/float32(targetBytes))
	return pgtable.QueryValues[[]byte](ctx, connection, query, rangeCount, percentage)
}
