package seqrange

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgddl"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/conn"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
)

// SaveCheckpoints saves the last value of each of sequences, which are those of s, in peers.
func SaveCheckpoints(ctx context.Context, s *meta.Store, sequences []pgddl.Sequence, peers []*meta.Store) error {
	var columnNames []string
	var lastValues []int64
	for _, sequence := range sequences {
		columnNames, lastValues = append(columnNames, sequence.Label), append(lastValues, sequence.LastValue)
	}
	return meta.ForEachStore(peers, func(_ int, peer *meta.Store) error {
		return useCheckpoints(ctx, peer, func(connection *pgx.Conn) error {
			_, err := connection.Exec(ctx, peer.Expand(`INSERT INTO {meta}.sequence_checkpoint AS stored
				SELECT $1::int, * FROM unnest($2::text[], $3::int8[]) EXCEPT TABLE {meta}.sequence_checkpoint ORDER BY 2
				ON CONFLICT (log, column_name) DO UPDATE SET last_value = greatest(stored.last_value, excluded.last_value)`),
				int(s.Options.Log), columnNames, lastValues)
			return err
		})
	})
}

// skipCheckpointedValues raises values.First above the checkpoints that peer has for a sequence within values.
func skipCheckpointedValues(ctx context.Context, peer *meta.Store, sequence pgddl.Sequence, values *pgddl.SequenceRange) error {
	return useCheckpoints(ctx, peer, func(connection *pgx.Conn) error {
		return connection.QueryRow(ctx, peer.Expand(`SELECT coalesce(max(last_value) + $3::int8, $1) FROM {meta}.sequence_checkpoint
			WHERE last_value BETWEEN $1::int8 AND $2::int8 AND column_name = $4`),
			values.First, values.Last, sequence.Increment, sequence.Label).Scan(&values.First)
	})
}

// useCheckpoints calls use with a connection to peer. It returns nil if peer is not installed.
func useCheckpoints(ctx context.Context, peer *meta.Store, use func(*pgx.Conn) error) error {
	const undefinedTable = "42P01"
	err := peer.Pools.Connect(ctx, peer.Pools.Application, use)
	if conn.HasSQLState(err, undefinedTable) {
		return nil
	}
	return err
}
