package postgres

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/pgddl"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/pgtable"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// tableDefinition keeps the table of a shard or a combined copy defined like the source's.
type tableDefinition struct{ store *Store }

// readBlueprint reads the source's present definition.
func (d tableDefinition) readBlueprint(ctx context.Context) (*pgddl.Blueprint, error) {
	if source := d.store.options.Source; source != nil && d.store.hasLog() {
		return source.blueprints.shareRead(ctx, func() (*pgddl.Blueprint, error) { return d.queryBlueprint(ctx) })
	}
	return d.queryBlueprint(ctx)
}

func (d tableDefinition) queryBlueprint(ctx context.Context) (blueprint *pgddl.Blueprint, err error) {
	source, definition := d.store.options.Source, d.store.options.Schema.GetLatest().Definition()
	if source == nil {
		return pgddl.NewBlueprint(pgtable.FromDefinition(definition)), nil
	}
	err = source.pools.connect(ctx, source.pools.application, func(connection *pgx.Conn) error {
		table, err := source.catalog.describeTable(ctx, connection)
		if err != nil {
			return err
		}
		if d.store.hasLog() {
			blueprint, err = pgddl.ReadBlueprint(ctx, connection, table, definition.ShardKey)
		} else {
			blueprint, err = pgddl.ReadCombinedBlueprint(ctx, connection, table, definition.PrimaryKey)
		}
		if err == nil && d.store.hasLog() {
			err = readRevokedGrants(ctx, source, connection, blueprint)
		}
		return err
	})
	return blueprint, err
}

func (d tableDefinition) newInstaller(blueprint *pgddl.Blueprint, connection *pgx.Conn) *pgddl.Installer {
	return &pgddl.Installer{Blueprint: blueprint, Connection: connection, SchemaName: d.store.options.SchemaName,
		SequenceRanges: map[string]pgddl.SequenceRange{}}
}

// planCreation reads from the source what the table needs. The result creates it within pgddl.BeginInstallation.
func (d tableDefinition) planCreation(ctx context.Context) (create func(*pgx.Conn) error, err error) {
	s, source := d.store, d.store.options.Source
	if s.options.Log == change.TotalLog {
		return func(*pgx.Conn) error { return nil }, nil
	}
	if source != nil && s.hasLog() {
		// Its installation sets the limits of its sequences, from which the shard's ranges follow.
		if _, err := source.binder.bind(ctx, source.pools.sink, true); err != nil {
			return nil, err
		}
		if err := source.installer.completeInstallation(ctx); err != nil {
			return nil, err
		}
	}
	blueprint, err := d.readBlueprint(ctx)
	if err != nil {
		return nil, err
	}
	installer := d.newInstaller(blueprint, nil)
	if installer.SequenceRanges, err = planSequenceRanges(ctx, s, blueprint.Sequences); err != nil {
		return nil, err
	}
	return func(connection *pgx.Conn) error {
		installer.Connection = connection
		return installer.CreateTable(ctx)
	}, nil
}

// synchronize gives the table the source's indexes, triggers, policies and grants, and whatever the source has gained
// since the table was created. The streams continue meanwhile.
func (d tableDefinition) synchronize(ctx context.Context) error {
	hasViolatingRows, err := d.applyBlueprint(ctx)
	if !hasViolatingRows || d.store.options.Source == nil {
		return err
	}
	// The changes that made the source's rows satisfy a new constraint may still be in the stream.
	if err := d.waitForSourceChanges(ctx); err != nil {
		return err
	}
	_, err = d.applyBlueprint(ctx)
	return err
}

// waitForSourceChanges returns Unavailable unless the table gets the source's present changes within readerTimeout.
func (d tableDefinition) waitForSourceChanges(ctx context.Context) error {
	s := d.store
	state, err := s.options.Source.GetState(ctx)
	if err != nil {
		return err
	}
	var heads []change.ShardVersion
	for _, shard := range listOwnedShards(state) {
		if slices.Contains(s.shards, shard.Shard) {
			heads = append(heads, change.ShardVersion{Shard: shard.Shard, Version: state.GetCheckpoint(&shard)})
		}
	}
	ctx, cancel := context.WithTimeout(ctx, readerTimeout)
	defer cancel()
	if err := s.states.waitUntilPassed(ctx, heads); err != nil {
		return failure.New(failure.Unavailable, "%s needs the source's changes before it can get a new constraint: %v", s.name, err)
	}
	return nil
}

func (d tableDefinition) applyBlueprint(ctx context.Context) (hasViolatingRows bool, err error) {
	s := d.store
	blueprint, err := d.readBlueprint(ctx)
	if source := s.options.Source; err == nil && source != nil && s.hasLog() {
		err = source.pools.connect(ctx, source.pools.application, func(connection *pgx.Conn) error {
			grants, err := blueprint.ListGrants(ctx, connection, pgddl.CopiedGrants)
			if err == nil {
				_, err = queryKnownGrants(ctx, source, connection, recordGrants, grants)
			}
			return err
		})
	}
	if err != nil {
		return false, err
	}
	err = s.binder.connectBound(ctx, s.pools.sink, func(connection *pgx.Conn, _ *binding) error {
		var isLocked bool
		err := connection.QueryRow(ctx, "SELECT pg_try_advisory_lock($1, $2)", s.getLockClass(), loadLock).
			Scan(&isLocked)
		if err == nil && !isLocked {
			return failure.New(failure.Unavailable, "another process is building the indexes of %s", s.name)
		}
		installer := d.newInstaller(blueprint, connection)
		if err == nil {
			_, installer.KeepsPartitions, err = d.readProgress(ctx, connection)
		}
		var missing []pgddl.Sequence
		if err == nil {
			missing, err = installer.ListMissingSequences(ctx)
		}
		if err == nil {
			installer.SequenceRanges, err = planSequenceRanges(ctx, s, missing)
		}
		if err == nil {
			err = installer.Synchronize(ctx)
		}
		if isOwner := installer.KeepsPartitions; err == nil && isOwner {
			err = installer.CompleteWriteSide(ctx)
		}
		if err == nil {
			_, err = connection.Exec(ctx, "SELECT pg_advisory_unlock($1, $2)", s.getLockClass(), loadLock)
		}
		if err != nil {
			_ = connection.Close(ctx) // That releases the lock.
		}
		for _, refused := range installer.ListRefusals() {
			s.options.Logger.Warn(refused.Message, "store", s.name, "fix", refused.Fix)
		}
		hasViolatingRows = installer.HasViolatingRows()
		return err
	})
	return hasViolatingRows, err
}

// compare returns the differences between an installed table and blueprint.
func (d tableDefinition) compare(
	ctx context.Context,
	connection *pgx.Conn,
	blueprint *pgddl.Blueprint,
) ([]Problem, error) {
	isLoaded, isOwner, err := d.readProgress(ctx, connection)
	if err != nil {
		return nil, err
	}
	differences, err := d.newInstaller(blueprint, connection).Compare(ctx, isLoaded)
	problems := convertDifferences(differences)
	for i := range problems {
		problem := &problems[i]
		problem.BlocksCutover, problem.IsBlocking = (problem.BlocksCutover || problem.IsBlocking) &&
			d.store.hasLog(), false
		if isOwner {
			problem.BlocksCutover = false
			problem.Fix = "the shard is the write side; make the same change on both sides before a rollback"
		}
	}
	return problems, err
}

func (d tableDefinition) readProgress(ctx context.Context, connection *pgx.Conn) (isLoaded, isOwner bool, err error) {
	const query = "SELECT is_loaded, EXISTS (SELECT FROM {meta}.ownership WHERE is_owner) FROM {meta}.store"
	err = connection.QueryRow(ctx, d.store.expand(query)).Scan(&isLoaded, &isOwner)
	return isLoaded, isOwner, err
}

func convertDifferences(differences []pgddl.Difference) []Problem {
	problems := make([]Problem, len(differences))
	for i, difference := range differences {
		problems[i] = Problem{IsBlocking: difference.Severity == pgddl.BlocksStart,
			BlocksCutover: difference.Severity == pgddl.BlocksCutover, Message: difference.Message, Fix: difference.Fix}
	}
	return problems
}

// invalidateIfAltered makes the shards that the table holds as a sink incomplete, if resume_stream() has accepted
// an alteration. That changed its rows without the write side, and only a repair makes them equal again.
func (d tableDefinition) invalidateIfAltered(ctx context.Context, t *transaction) error {
	result, err := t.connection.Exec(
		ctx,
		d.store.expand("UPDATE {meta}.store SET needs_repair = false WHERE needs_repair"),
	)
	if err != nil || result.RowsAffected() == 0 {
		return err
	}
	return t.state.ApplyReset(&change.Reset{})
}
