package recovery

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgddl"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/conn"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/tabledef"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// A write side that is restored from before a migration would take rows that violate the migration's constraints, which
// the total table can never store. So its confirmation sets meta.FlagLacksMigration, and it refuses writes until the
// coordinator has repeated the migration. Row API reads and the stream continue.

// findLostMigration reports whether the shard s stays the write side after c, and has lost a migration that affects writes.
// A finished shard has already taken writes, and may never be reached by a splitter.
func findLostMigration(ctx context.Context, s *meta.Store, c *confirmation) (isLost bool, err error) {
	log := s.Options.Log
	if log < 0 || c.adoptedEpoch != 0 || change.OwnerLog(c.own.Shard, c.own.Epoch) != log ||
		c.peer.Epoch == 0 || !c.own.hasFence || c.peer.Lifecycle.Mode != change.ModeRunning {
		return false, nil
	}
	countContext, cancel := context.WithTimeout(ctx, meta.PeerTimeout)
	defer cancel()
	sourceCount, err := meta.ReadMigrationCount(countContext, s.Options.Source)
	if err != nil {
		return false, err
	}
	// The flag is read after the count, so that it covers a migration that has only just raised it.
	migrating, err := ReadHistories(ctx, s.Options.Source, "shard = $1 AND "+meta.FlagMigrating.BuildCondition(), c.own.Shard)
	if err != nil {
		return false, err
	}
	count, err := meta.ReadMigrationCount(countContext, s)
	isLost = count < sourceCount || count == sourceCount && c.own.hasFlag(meta.FlagMigrating)
	if len(migrating) > 0 {
		// A shard that has merely restarted can also lack the migration in progress.
		isLost = c.hasLostCommits && count < sourceCount
	}
	if err != nil || !isLost {
		return false, err
	}
	return !isKnownToActLikeSource(ctx, s), nil
}

// isKnownToActLikeSource reports whether s differs from the source only in optional objects, such as a non-unique index.
func isKnownToActLikeSource(ctx context.Context, s *meta.Store) bool {
	ctx, cancel := context.WithTimeout(ctx, conn.LockRetryTimeout)
	defer cancel()
	var differences []pgddl.Difference
	blueprint, err := tabledef.TableDefinition{Store: s}.ReadBlueprint(ctx)
	if err == nil {
		err = s.Pools.Connect(ctx, s.Pools.Sink, func(connection *pgx.Conn) (err error) {
			differences, err = tabledef.TableDefinition{Store: s}.NewInstaller(blueprint, connection).Compare(ctx, true)
			return err
		})
	}
	return err == nil && !slices.ContainsFunc(differences, func(d pgddl.Difference) bool { return d.Severity != pgddl.Warning })
}
