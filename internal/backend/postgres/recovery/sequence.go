package recovery

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgddl"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/seqrange"
)

// planSequenceSkips returns the statements that advance the sequences of s, if one of confirmations found lost commits.
// A rollback does not undo them, so they belong at the end of their transaction.
func planSequenceSkips(ctx context.Context, s *meta.Store, confirmations []confirmation) ([]*pgx.QueuedQuery, error) {
	var peers []*meta.Store
	skipValues := seqrange.SkipFailoverValues
	for _, c := range confirmations {
		if peer := s.Peers.GetPeer(c.own.Shard); c.hasLostCommits && peer != nil {
			peers = append(peers, peer)
		}
		if c.adoptedEpoch != 0 {
			skipValues = seqrange.SkipLostValues
		}
	}
	if len(peers) == 0 {
		return nil, nil
	}
	sequences, err := seqrange.ReadSequences(ctx, s)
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
