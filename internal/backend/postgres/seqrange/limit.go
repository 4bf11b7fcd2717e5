package seqrange

import (
	"context"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgddl"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// CompleteInstallation limits the total table's sequences, unless that is done. It must precede the creation of a shard,
// and a handoff. The application locks the tables and their sequences in any order, so under load no transaction would
// get two of those locks, and each sequence has one of its own.
func CompleteInstallation(ctx context.Context, s *meta.Store) error {
	return meta.IgnoreNotInstalled(s.Binder.ConnectMetadata(ctx, s.Pools.Application, func(connection *pgx.Conn, _ *meta.Binding) error {
		if isNeeded, err := meta.FlagNeedsSequenceLimits.IsSet(ctx, s, connection); !isNeeded {
			return err
		}
		group, err := s.Catalog.DescribeGroup(ctx, connection)
		for isComplete := false; err == nil && !isComplete; {
			isComplete, err = limitNextSequence(ctx, s, connection, group)
		}
		return err
	}))
}

// limitNextSequence commits the limit of one sequence, and the removal of the flag if no other needs one.
func limitNextSequence(ctx context.Context, s *meta.Store, connection *pgx.Conn, group pgddl.Group) (isComplete bool, err error) {
	if err := meta.BeginUnderInstallLock(ctx, connection); err != nil {
		return false, err
	}
	if err := meta.CheckStoredState(ctx, s, connection, (*change.State).CheckRetain); err != nil {
		return false, err
	}
	var undo []string
	var isNeeded bool
	query := s.Expand("SELECT undo, " + meta.FlagNeedsSequenceLimits.BuildCondition() + " FROM {meta}.store")
	if err := connection.QueryRow(ctx, query).Scan(&undo, &isNeeded); err != nil {
		return false, err
	}
	sequences, err := group.ReadDividedSequences(ctx, connection)
	if err != nil {
		return false, err
	}
	sequences = slices.DeleteFunc(sequences, func(sequence pgddl.Sequence) bool { return !isNeeded || !needsLimit(sequence, undo) })
	if _, err := connection.Exec(ctx, limitSequenceWait); err != nil {
		return false, err
	}
	if err := limitSequences(ctx, s, connection, sequences[:min(1, len(sequences))]); err != nil {
		return false, err
	}
	ending := "COMMIT"
	if isComplete = len(sequences) <= 1; isComplete {
		ending = s.Expand(meta.FlagNeedsSequenceLimits.BuildDelete()) + "; COMMIT"
	}
	_, err = connection.Exec(ctx, ending)
	return isComplete, err
}

// needsLimit reports whether this split has yet to lower the sequence's maximum. undo is the store's column.
func needsLimit(sequence pgddl.Sequence, undo []string) bool {
	return sequence.Maximum > sequence.ChooseLimit() && !slices.ContainsFunc(undo, func(statement string) bool {
		return strings.HasPrefix(statement, catalog.AlterSequence+sequence.Column.Sequence+" ")
	})
}
