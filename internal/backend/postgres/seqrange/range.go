package seqrange

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgddl"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

const (

	// limitSequenceWait is needed because the application's calls of nextval queue behind a sequence's lock.
	limitSequenceWait = "SET LOCAL lock_timeout = '200ms'; "
)

// limitSequences keeps the source's sequences below the shards' ranges, and records the statements that lift the
// limits.
func limitSequences(ctx context.Context, s *meta.Store, connection *pgx.Conn, sequences []pgddl.Sequence) error {
	var undo []string
	for _, sequence := range sequences {
		if name, limit := sequence.Column.Sequence, sequence.ChooseLimit(); sequence.Maximum > limit {
			if _, err := connection.Exec(ctx, fmt.Sprintf("ALTER SEQUENCE %s MAXVALUE %d", name, limit)); err != nil {
				return err
			}
			undo = append(undo, fmt.Sprintf("%s%s MAXVALUE %d", catalog.AlterSequence, name, sequence.Maximum))
		}
	}
	_, err := connection.Exec(ctx, s.Expand("UPDATE {meta}.store SET undo = undo || $1::text[]"), undo)
	return err
}

// findUnusedRange returns the values of a sequence that a new table of shard may issue.
// An earlier table of a shard may have issued part of the range.
func findUnusedRange(
	ctx context.Context,
	total *meta.Store,
	sequence pgddl.Sequence,
	shard int,
) (pgddl.SequenceRange, error) {
	column, values := sequence.Column, sequence.GetRange(shard, total.Options.ShardCount)
	if sequence.IsEncoded && sequence.IsCyclic {
		return values, nil // It repeats its values by design.
	}
	var hadCutover bool
	err := total.Binder.ConnectBound(ctx, total.Pools.Application, func(connection *pgx.Conn, _ *meta.Binding) error {
		// The search may scan the table. It is needed only if this split has kept the limit of an earlier one.
		var isLimitReused bool
		query := total.Expand(`SELECT NOT EXISTS (SELECT FROM {meta}.store, unnest(undo) item WHERE starts_with(item, $1)),
			epoch > 1 AND has_fence FROM {meta}.ownership, {meta}.store WHERE shard = $2`)
		err := connection.QueryRow(ctx, query, catalog.AlterSequence+column.Sequence+" ", shard).Scan(&isLimitReused, &hadCutover)
		if err == nil {
			err = skipIssuedValues(ctx, connection, sequence, &values)
		}
		if err != nil || !isLimitReused && (sequence.IsEncoded || column.Name != sequence.Table.PrimaryKey[0]) {
			return err
		}
		if sequence.IsEncoded {
			const format = "the shards of an earlier split may have issued any value of sequence %[1]s above %[2]d, " +
				"and column %[3]q does not show which; fix: abort, then ALTER SEQUENCE %[1]s AS bigint NO MAXVALUE " +
				"RESTART above those values"
			return failure.New(failure.Halted, format, column.Sequence, sequence.Maximum, column.Name)
		}
		if !isLimitReused && !hadCutover {
			return avoidExplicitValues(ctx, connection, sequence.Table, sequence, &values)
		}
		return skipStoredValues(ctx, connection, sequence.Table, sequence, &values)
	})
	if err == nil && hadCutover {
		return SkipLostValues(ctx, sequence, values, total) // The shard's earlier table was lost.
	}
	return values, err
}

// avoidExplicitValues narrows values, which no shard has issued, to the widest gap between those that table has.
func avoidExplicitValues(
	ctx context.Context, connection *pgx.Conn, table *pgtable.Table, sequence pgddl.Sequence, values *pgddl.SequenceRange,
) error {
	above := *values
	err := skipStoredValues(ctx, connection, table, sequence, &above)
	if err != nil || countValues(sequence, above) >= countValues(sequence, *values)/2 {
		*values = above
		return err
	}
	query := fmt.Sprintf(`SELECT used + 1, next - 1 FROM (SELECT used, lead(used, 1, $2::int8 + 1) OVER (ORDER BY used) AS next
		FROM (SELECT $1::int8 - 1 UNION ALL SELECT %[1]s::int8 FROM %[2]s WHERE %[1]s BETWEEN $1 AND $2::int8) stored(used)) gap
		ORDER BY next - used DESC LIMIT 1`, pgtable.Quote(sequence.Column.Name), table.QuotedName())
	return connection.QueryRow(ctx, query, values.First, values.Last).Scan(&values.First, &values.Last)
}

// skipStoredValues raises values.First above each value of the range that table has. The sequence must not be encoded.
// It scans the table unless an index starts with the sequence's column.
func skipStoredValues(
	ctx context.Context, connection *pgx.Conn, table *pgtable.Table, sequence pgddl.Sequence, values *pgddl.SequenceRange,
) error {
	query := fmt.Sprintf("SELECT coalesce(max(%[1]s)::int8 + $3::int8, $1) FROM %[2]s WHERE %[1]s BETWEEN $1::int8 AND $2::int8",
		pgtable.Quote(sequence.Column.Name), table.QuotedName())
	return connection.QueryRow(ctx, query, values.First, values.Last, sequence.Increment).Scan(&values.First)
}
