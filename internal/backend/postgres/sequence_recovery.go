package postgres

import (
	"context"
	"errors"
	"math/rand/v2"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/pgddl"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/pgtable"
)

// A table that has lost a handoff gets its rows back from its peers, but its sequences are those of the backup. The rows
// do not tell which values they have issued since: a row may be deleted or lost, or may encode its value. So each sequence
// passes its last checkpoint, and then skips part of its remaining values for those issued after that. The length is
// random, because the same backup can be restored twice between two checkpoints.

// minLargeValueCount is the number of remaining values from which a skip exceeds 2^32 values.
const minLargeValueCount = 1 << 40

// marginPartCount is the usual partCount of skipMargin.
const marginPartCount = 256

func countValues(sequence pgddl.Sequence, values pgddl.SequenceRange) int64 {
	return (values.Last - values.First) / sequence.Increment
}

// skipLostValues returns what is left of remaining after the values that the sequence may have issued to rows of peers.
func skipLostValues(
	ctx context.Context, sequence pgddl.Sequence, remaining pgddl.SequenceRange, peers ...*Store,
) (pgddl.SequenceRange, error) {
	for _, peer := range peers {
		if err := skipCheckpointedValues(ctx, peer, sequence, &remaining); err != nil {
			return remaining, err
		}
	}
	partCount := int64(marginPartCount)
	switch {
	case countValues(sequence, remaining) >= minLargeValueCount:
	case sequence.IsEncoded:
		partCount = 4
	default:
		for _, peer := range peers {
			table := &pgtable.Table{Schema: peer.options.SchemaName, Name: peer.options.Schema.Definition().Table}
			err := peer.pools.connect(ctx, peer.pools.application, func(connection *pgx.Conn) error {
				return skipStoredValues(ctx, connection, table, sequence, &remaining)
			})
			// A migration may have dropped the column since the backup.
			if err != nil && !isDefinitionChange(err) {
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

// skipFailoverValues is skipLostValues for a table that stays the write side, and so gets no rows back. Its writes wait for
// this, so it scans no peer.
func skipFailoverValues(
	ctx context.Context, sequence pgddl.Sequence, remaining pgddl.SequenceRange, peers ...*Store,
) (pgddl.SequenceRange, error) {
	err := skipCheckpointedValues(ctx, peers[0], sequence, &remaining)
	return skipMargin(sequence, remaining, marginPartCount), err
}

// planSequenceSkips returns the statements that advance the sequences of s, if one of confirmations found lost commits.
// A rollback does not undo them, so they belong at the end of their transaction.
func planSequenceSkips(ctx context.Context, s *Store, confirmations []confirmation) ([]*pgx.QueuedQuery, error) {
	var peers []*Store
	skipValues := skipFailoverValues
	for _, c := range confirmations {
		if peer := s.peers.getPeer(c.own.Shard); c.hasLostCommits && peer != nil {
			peers = append(peers, peer)
		}
		if c.adoptedEpoch != 0 {
			skipValues = skipLostValues
		}
	}
	if len(peers) == 0 {
		return nil, nil
	}
	sequences, err := readSequences(ctx, s)
	if err != nil {
		return nil, err
	}
	batch := &pgx.Batch{}
	for _, sequence := range sequences {
		if !sequence.IsOwned || sequence.Increment < 0 {
			continue
		}
		remaining, err := skipValues(ctx, sequence, pgddl.SequenceRange{First: sequence.LastValue, Last: sequence.Maximum}, peers...)
		if err != nil {
			return nil, err
		}
		batch.Queue("SELECT setval($1::text::regclass, greatest($2, pg_sequence_last_value($1::text::regclass)))",
			sequence.Column.Sequence, min(remaining.First, remaining.Last))
	}
	return batch.QueuedQueries, nil
}

// readSequences returns the sequences of the store's table, whatever has become of its columns.
func readSequences(ctx context.Context, s *Store) (sequences []pgddl.Sequence, err error) {
	err = s.pools.connect(ctx, s.pools.application, func(connection *pgx.Conn) error {
		table, err := pgtable.Describe(ctx, connection, s.options.SchemaName, s.options.Schema.Definition().Table)
		if errors.Is(err, pgtable.ErrNotFound) {
			return nil
		} else if err == nil {
			sequences, err = pgddl.ReadSequences(ctx, connection, table)
		}
		return err
	})
	return sequences, err
}
