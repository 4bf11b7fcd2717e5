package seqrange

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgddl"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/conn"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
)

// A sequence that a column owns, and that no default calls, can be newer than the source's installation, and an earlier
// release ignored it. It then needs its limit on the source before any shard gets a range of it.

func isCalledOnlyByApplication(sequence pgddl.Sequence) bool { return !sequence.IsCalledByTable }

// PlanSequenceRanges returns the pgddl.Installer.SequenceRanges with which shard s creates sequences.
func PlanSequenceRanges(ctx context.Context, s *meta.Store, sequences []pgddl.Sequence) (_ map[string]pgddl.SequenceRange, err error) {
	source, ranges := s.Options.Source, map[string]pgddl.SequenceRange{}
	var limited []pgddl.Sequence
	if slices.ContainsFunc(sequences, isCalledOnlyByApplication) {
		err = conn.RetryWhileLocked(ctx, func() error {
			return source.Pools.Connect(ctx, source.Pools.Application, func(connection *pgx.Conn) (err error) {
				limited, err = limitAddedSequences(ctx, source, connection)
				return err
			})
		})
		if err != nil {
			return nil, err
		}
	}
	for _, sequence := range sequences {
		name := sequence.Column.Sequence
		if index := slices.IndexFunc(limited, func(other pgddl.Sequence) bool { return other.Column.Sequence == name }); index >= 0 {
			sequence = limited[index]
		}
		if ranges[name], err = findUnusedRange(ctx, source, sequence, int(s.Options.Log)); err != nil {
			return nil, err
		}
	}
	return ranges, nil
}

// limitAddedSequences limits each such sequence of source that this split has not limited. It returns all divided ones.
func limitAddedSequences(ctx context.Context, source *meta.Store, connection *pgx.Conn) ([]pgddl.Sequence, error) {
	if err := meta.BeginInRunningSplit(ctx, source, connection); err != nil {
		return nil, err
	}
	var undo []string
	if err := connection.QueryRow(ctx, source.Expand("SELECT undo FROM {meta}.store")).Scan(&undo); err != nil {
		return nil, err
	}
	group, err := source.Catalog.DescribeGroup(ctx, connection)
	if err != nil {
		return nil, err
	}
	sequences, err := group.ReadDividedSequences(ctx, connection)
	added := slices.DeleteFunc(slices.Clone(sequences), func(sequence pgddl.Sequence) bool {
		return sequence.IsCalledByTable || !needsLimit(sequence, undo)
	})
	if err == nil && len(added) > 0 {
		if _, err = connection.Exec(ctx, limitSequenceWait); err == nil {
			err = limitSequences(ctx, source, connection, added)
		}
		if err == nil {
			sequences, err = group.ReadDividedSequences(ctx, connection)
		}
	}
	if err == nil {
		_, err = connection.Exec(ctx, "COMMIT")
	}
	return sequences, err
}
