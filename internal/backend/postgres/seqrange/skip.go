package seqrange

import (
	"context"
	"errors"
	"math/rand/v2"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgddl"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/conn"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
)

// A table that has lost a handoff gets its rows back from its peers, but its sequences are those of the backup. The rows
// do not tell which values they have issued since: a row may be deleted or lost, or may encode its value. So each sequence
// passes its last checkpoint, and then skips part of its remaining values for those issued after that. The length is
// random, because the same backup can be restored twice between two checkpoints.

// marginPartCount is the usual partCount of skipMargin.
const marginPartCount = 256

func countValues(sequence pgddl.Sequence, values pgddl.SequenceRange) int64 {
	return (values.Last - values.First) / sequence.Increment
}

// SkipLostValues returns what is left of remaining after the values that the sequence may have issued to rows of peers.
func SkipLostValues(
	ctx context.Context, sequence pgddl.Sequence, remaining pgddl.SequenceRange, peers ...*meta.Store,
) (pgddl.SequenceRange, error) {
	for _, peer := range peers {
		if err := skipCheckpointedValues(ctx, peer, sequence, &remaining); err != nil {
			return remaining, err
		}
	}
	partCount := int64(marginPartCount)
	switch {
	case countValues(sequence, remaining) >= catalog.MinLargeValueCount:
	case sequence.IsEncoded:
		partCount = 4
	default:
		for _, peer := range peers {
			table := &pgtable.Table{Schema: peer.Options.SchemaName, Name: sequence.Table.Name}
			err := peer.Pools.Connect(ctx, peer.Pools.Application, func(connection *pgx.Conn) error {
				return skipStoredValues(ctx, connection, table, sequence, &remaining)
			})
			// A migration may have dropped the column since the backup.
			if err != nil && !conn.IsDefinitionChange(err) {
				return remaining, err
			}
		}
	}
	return skipMargin(sequence, remaining, partCount), nil
}

// skipMargin returns remaining without between one and two of its partCount parts.
func skipMargin(sequence pgddl.Sequence, remaining pgddl.SequenceRange, partCount int64) pgddl.SequenceRange {
	if partLength := countValues(sequence, remaining) / partCount; partLength > 0 {
		remaining.First += (partLength + rand.Int64N(partLength)) * sequence.Increment
	}
	return remaining
}

// SkipFailoverValues is SkipLostValues for a table that stays the write side, and so gets no rows back. Its writes wait for
// this, so it scans no peer.
func SkipFailoverValues(
	ctx context.Context, sequence pgddl.Sequence, remaining pgddl.SequenceRange, peers ...*meta.Store,
) (pgddl.SequenceRange, error) {
	err := skipCheckpointedValues(ctx, peers[0], sequence, &remaining)
	return skipMargin(sequence, remaining, marginPartCount), err
}

// ReadSequences returns the sequences of the store's tables, whatever has become of their columns.
func ReadSequences(ctx context.Context, s *meta.Store) (sequences []pgddl.Sequence, err error) {
	err = s.Pools.Connect(ctx, s.Pools.Application, func(connection *pgx.Conn) error {
		group, err := s.Catalog.DescribeGroup(ctx, connection)
		if errors.Is(err, pgtable.ErrNotFound) {
			return nil
		} else if err == nil {
			sequences, err = group.ReadSequences(ctx, connection)
		}
		return err
	})
	return sequences, err
}
