package seqrange

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
)

// LowerLimitsToShard ends each sequence of a restored total table below the range of firstShard. A later split can have a
// lower limit than the backup, and the total table would take its shards' checkpoints for its own.
func LowerLimitsToShard(ctx context.Context, total, firstShard *meta.Store) error {
	sequences, err := ReadSequences(ctx, total)
	for _, sequence := range sequences {
		var minimums []int64
		if err == nil && sequence.IsOwned && sequence.Increment > 0 {
			err = firstShard.Pools.Connect(ctx, firstShard.Pools.Application, func(connection *pgx.Conn) (err error) {
				const query = "SELECT seqmin FROM pg_sequence WHERE seqrelid = to_regclass($1) AND seqmin > $2::int8 + 1 AND seqmin <= $3"
				minimums, err = pgtable.QueryValues[int64](ctx, connection, query,
					pgtable.Quote(firstShard.Options.SchemaName, sequence.Name), min(sequence.LastValue, sequence.Maximum-1), sequence.Maximum)
				return err
			})
		}
		if len(minimums) > 0 {
			err = total.Pools.Connect(ctx, total.Pools.Application, func(connection *pgx.Conn) error {
				_, err := connection.Exec(ctx, fmt.Sprintf("%s; %s%s MAXVALUE %d",
					limitSequenceWait, catalog.AlterSequence, sequence.Column.Sequence, minimums[0]-1))
				return err
			})
		}
	}
	return err
}
