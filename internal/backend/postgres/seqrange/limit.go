package seqrange

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgddl"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// CompleteInstallation limits the total table's sequences, unless that is done. It must precede the creation of a shard,
// and a handoff. The application locks the table and its sequences in either order, so under load the installation's
// own transaction would never get both locks.
func CompleteInstallation(ctx context.Context, s *meta.Store) error {
	return meta.IgnoreNotInstalled(s.Binder.ConnectMetadata(ctx, s.Pools.Application, func(connection *pgx.Conn, _ *meta.Binding) error {
		if isNeeded, err := meta.FlagNeedsSequenceLimits.IsSet(ctx, s, connection); !isNeeded {
			return err
		}
		err := meta.BeginUnderInstallLock(ctx, connection)
		if err == nil {
			err = meta.CheckStoredState(ctx, s, connection, (*change.State).CheckRetain)
		}
		if err == nil {
			err = LimitSequencesOnce(ctx, s, connection)
		}
		if err == nil {
			_, err = connection.Exec(ctx, "COMMIT")
		}
		return err
	}))
}

func LimitSequencesOnce(ctx context.Context, s *meta.Store, connection *pgx.Conn) error {
	deleted, err := connection.Exec(ctx, s.Expand(limitSequenceWait+meta.FlagNeedsSequenceLimits.BuildDelete()))
	if err != nil || deleted.RowsAffected() == 0 {
		return err
	}
	table, err := s.Catalog.DescribeTable(ctx, connection)
	if err != nil {
		return err
	}
	sequences, err := pgddl.ReadDividedSequences(ctx, connection, table)
	if err != nil {
		return err
	}
	return limitSequences(ctx, s, connection, sequences)
}
