package postgres

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/pgddl"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// A write side that is restored from before a migration would take rows that violate the migration's constraints, which
// the total table can never store. So its confirmation sets flagLacksMigration, and it refuses writes until the
// coordinator has repeated the migration. Row API reads and the stream continue.

const lacksMigrationProblem = "has lost a migration, and refuses writes until a splitter has repeated it, which needs every table"

func newLostMigrationError(s *Store) error {
	return failure.New(failure.Unavailable, "%s %s", s.name, lacksMigrationProblem)
}

// findLostMigration reports whether the shard s stays the write side after c, and has lost a migration that affects writes.
// A finished shard has already taken writes, and may never be reached by a splitter.
func findLostMigration(ctx context.Context, s *Store, c *confirmation) (isLost bool, err error) {
	log := s.options.Log
	if log < 0 || c.adoptedEpoch != 0 || change.OwnerLog(c.own.Shard, c.own.Epoch) != log ||
		c.peer.Epoch == 0 || !c.own.hasFence || c.peer.Lifecycle.Mode != change.ModeRunning {
		return false, nil
	}
	countContext, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	sourceCount, err := readMigrationCount(countContext, s.options.Source)
	if err != nil {
		return false, err
	}
	// The flag is read after the count, so that it covers a migration that has only just raised it.
	migrating, err := s.options.Source.confirmer.readHistories(ctx, "shard = $1 AND "+flagMigrating.buildCondition(), c.own.Shard)
	if err != nil {
		return false, err
	}
	count, err := readMigrationCount(countContext, s)
	isLost = count < sourceCount || count == sourceCount && c.own.hasFlag(flagMigrating)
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
func isKnownToActLikeSource(ctx context.Context, s *Store) bool {
	ctx, cancel := context.WithTimeout(ctx, lockRetryTimeout)
	defer cancel()
	var differences []pgddl.Difference
	blueprint, err := tableDefinition{s}.readBlueprint(ctx)
	if err == nil {
		err = s.pools.connect(ctx, s.pools.sink, func(connection *pgx.Conn) (err error) {
			differences, err = tableDefinition{s}.newInstaller(blueprint, connection).Compare(ctx, true)
			return err
		})
	}
	return err == nil && !slices.ContainsFunc(differences, func(d pgddl.Difference) bool { return d.Severity != pgddl.Warning })
}

// markMigrating sets flagMigrating. The total table has it for as long as any shard does, unless that shard is restored.
func (m Migrator) markMigrating(ctx context.Context) error {
	if err := changeFlags(ctx, m.cluster.Total, flagMigrating.buildInsert()); err != nil {
		return err
	}
	const markOwner = "INSERT INTO {meta}.flag SELECT '" + string(flagMigrating) + "' FROM {meta}.ownership WHERE is_owner ON CONFLICT DO NOTHING"
	return forEachStore(m.cluster.Shards, func(_ int, shard *Store) error { return changeFlags(ctx, shard, markOwner) })
}

// reopenAfterMigration clears the flags of a migration unless migrationErr is transient, and then returns migrationErr.
// If a constraint is refused because of the restored rows, only a write can correct them.
func reopenAfterMigration(ctx context.Context, s *Store, migrationErr error) error {
	if failure.IsTransient(migrationErr) {
		return migrationErr
	}
	if err := changeFlags(ctx, s, flagLacksMigration.buildDelete()+"; "+flagMigrating.buildDelete()); err != nil {
		return err
	}
	return migrationErr
}

// queueLostMigrationRead sets problem if s has flagLacksMigration.
func queueLostMigrationRead(batch *pgx.Batch, s *Store, problem *string) {
	batch.Queue(s.expand("SELECT WHERE " + flagLacksMigration.buildCondition())).Query(func(rows pgx.Rows) error {
		if rows.Next() {
			*problem = lacksMigrationProblem
		}
		return rows.Err()
	})
}
