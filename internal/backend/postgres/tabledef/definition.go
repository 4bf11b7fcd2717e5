package tabledef

import (
	"context"
	_ "embed"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgddl"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/seqrange"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// TableDefinition keeps the table of a shard or a combined copy defined like the source's.
type TableDefinition struct{ Store *meta.Store }

// ReadBlueprint reads the source's present definition.
func (d TableDefinition) ReadBlueprint(ctx context.Context) (*pgddl.Blueprint, error) {
	if source := d.Store.Options.Source; source != nil && d.Store.HasLog() {
		return source.Blueprints.ShareRead(ctx, func() (*pgddl.Blueprint, error) { return d.queryBlueprint(ctx) })
	}
	return d.queryBlueprint(ctx)
}

func (d TableDefinition) queryBlueprint(ctx context.Context) (blueprint *pgddl.Blueprint, err error) {
	source := d.Store.Options.Source
	if source == nil {
		return pgddl.NewBlueprint(pgtable.FromDefinition(d.Store.Options.Schema.GetLatest().Definition())), nil
	}
	err = source.Pools.Connect(ctx, source.Pools.Application, func(connection *pgx.Conn) error {
		group, err := source.Catalog.DescribeGroup(ctx, connection)
		if err != nil {
			return err
		}
		if d.Store.HasLog() {
			blueprint, err = pgddl.ReadBlueprint(ctx, connection, group)
		} else {
			blueprint, err = pgddl.ReadCombinedBlueprint(ctx, connection, group)
		}
		if err == nil && d.Store.HasLog() {
			err = readRevokedGrants(ctx, source, connection, blueprint)
		}
		return err
	})
	return blueprint, err
}

func (d TableDefinition) NewInstaller(blueprint *pgddl.Blueprint, connection *pgx.Conn) *pgddl.Installer {
	schemaName := d.Store.Options.SchemaName
	return &pgddl.Installer{Blueprint: blueprint.ForSchema(schemaName), Connection: connection, SchemaName: schemaName,
		SequenceRanges: map[string]pgddl.SequenceRange{}}
}

const installRules = "SELECT {meta}.install_rules()"

// PrepareCutover gives a shard the constraints and the rules that only a write side needs.
func (d TableDefinition) PrepareCutover(ctx context.Context, connection *pgx.Conn, blueprint *pgddl.Blueprint) error {
	if err := d.NewInstaller(blueprint, connection).PrepareCutover(ctx); err != nil {
		return err
	}
	_, err := connection.Exec(ctx, d.Store.Expand(installRules))
	return err
}

// PlanCreation reads from the source what the table of a shard or a combined copy needs. The result lacks its Connection.
func (d TableDefinition) PlanCreation(ctx context.Context) (*pgddl.Installer, error) {
	s, source := d.Store, d.Store.Options.Source
	if source != nil && s.HasLog() {
		// Its installation sets the limits of its sequences, from which the shard's ranges follow.
		if _, err := source.Binder.Bind(ctx, source.Pools.Sink, true); err != nil {
			return nil, err
		}
		if err := seqrange.CompleteInstallation(ctx, source); err != nil {
			return nil, err
		}
	}
	blueprint, err := d.ReadBlueprint(ctx)
	if err != nil {
		return nil, err
	}
	installer := d.NewInstaller(blueprint, nil)
	installer.SequenceRanges, err = seqrange.PlanSequenceRanges(ctx, s, blueprint.Sequences)
	return installer, err
}

// Synchronize gives the table the source's indexes, triggers, policies and grants, and whatever the source has gained
// since the table was created. The streams continue meanwhile.
func (d TableDefinition) Synchronize(ctx context.Context) error {
	hasViolatingRows, err := d.applyBlueprint(ctx)
	if !hasViolatingRows || d.Store.Options.Source == nil {
		return err
	}
	// The changes that made the source's rows satisfy a new constraint may still be in the stream.
	if err := d.waitForSourceChanges(ctx); err != nil {
		return err
	}
	_, err = d.applyBlueprint(ctx)
	return err
}

// waitForSourceChanges returns Unavailable unless the table gets the source's present changes within meta.ReaderTimeout.
func (d TableDefinition) waitForSourceChanges(ctx context.Context) error {
	s := d.Store
	state, err := s.Options.Source.Hooks.GetState(ctx)
	if err != nil {
		return err
	}
	var heads []change.ShardVersion
	for _, shard := range meta.ListOwnedShards(state) {
		if slices.Contains(s.Shards, shard.Shard) {
			heads = append(heads, change.ShardVersion{Shard: shard.Shard, Version: state.GetCheckpoint(&shard)})
		}
	}
	ctx, cancel := context.WithTimeout(ctx, meta.ReaderTimeout)
	defer cancel()
	if err := s.States.WaitUntilPassed(ctx, heads); err != nil {
		return failure.New(failure.Unavailable, "%s needs the source's changes before it can get a new constraint: %v", s.Name, err)
	}
	return nil
}

func (d TableDefinition) applyBlueprint(ctx context.Context) (hasViolatingRows bool, err error) {
	s := d.Store
	blueprint, err := d.ReadBlueprint(ctx)
	if source := s.Options.Source; err == nil && source != nil && s.HasLog() {
		err = source.Pools.Connect(ctx, source.Pools.Application, func(connection *pgx.Conn) error {
			grants, err := blueprint.ListGrants(ctx, connection, pgddl.CopiedGrants)
			if err == nil {
				_, err = QueryKnownGrants(ctx, source, connection, recordGrants, grants)
			}
			return err
		})
	}
	if err != nil {
		return false, err
	}
	err = s.Binder.ConnectBound(ctx, s.Pools.Sink, func(connection *pgx.Conn, _ *meta.Binding) error {
		var isLocked bool
		err := connection.QueryRow(ctx, "SELECT pg_try_advisory_lock($1, $2)", s.GetLockClass(), meta.LoadLock).
			Scan(&isLocked)
		if err == nil && !isLocked {
			return failure.New(failure.Unavailable, "another process is building the indexes of %s", s.Name)
		}
		installer := d.NewInstaller(blueprint, connection)
		if err == nil {
			var isLoaded bool
			isLoaded, installer.KeepsPartitions, err = d.ReadProgress(ctx, connection)
			installer.IsLoading = !isLoaded
		}
		var missing []pgddl.Sequence
		if err == nil {
			missing, err = installer.ListMissingSequences(ctx)
		}
		if err == nil {
			installer.SequenceRanges, err = seqrange.PlanSequenceRanges(ctx, s, missing)
		}
		if err == nil {
			err = installer.Synchronize(ctx)
		}
		if isOwner := installer.KeepsPartitions; err == nil && isOwner {
			if err = installer.CompleteWriteSide(ctx); err == nil {
				_, err = connection.Exec(ctx, s.Expand(installRules))
			}
		}
		if err == nil {
			_, err = connection.Exec(ctx, "SELECT pg_advisory_unlock($1, $2)", s.GetLockClass(), meta.LoadLock)
		}
		if err != nil {
			_ = connection.Close(ctx) // That releases the lock.
		}
		for _, refused := range installer.ListRefusals() {
			s.Options.Logger.Warn(refused.Message, "store", s.Name, "fix", refused.Fix)
		}
		hasViolatingRows = installer.HasViolatingRows()
		return err
	})
	return hasViolatingRows, err
}

// Compare returns the differences between an installed table and blueprint.
func (d TableDefinition) Compare(
	ctx context.Context,
	connection *pgx.Conn,
	blueprint *pgddl.Blueprint,
) ([]catalog.Problem, error) {
	isLoaded, isOwner, err := d.ReadProgress(ctx, connection)
	if err != nil {
		return nil, err
	}
	installer := d.NewInstaller(blueprint, connection)
	differences, err := installer.Compare(ctx, isLoaded)
	if err == nil {
		var missingRows []pgddl.Difference
		missingRows, err = installer.CompareExtensionRows(ctx)
		differences = append(differences, missingRows...)
	}
	problems := catalog.ConvertDifferences(differences)
	for i := range problems {
		problem := &problems[i]
		problem.BlocksCutover, problem.IsBlocking = (problem.BlocksCutover || problem.IsBlocking) &&
			d.Store.HasLog(), false
		if isOwner {
			problem.BlocksCutover = false
			problem.Fix = "the shard is the write side; make the same change on both sides before a rollback"
		}
	}
	return problems, err
}

func (d TableDefinition) ReadProgress(ctx context.Context, connection *pgx.Conn) (isLoaded, isOwner bool, err error) {
	const query = "SELECT is_loaded, EXISTS (SELECT FROM {meta}.ownership WHERE is_owner) FROM {meta}.store"
	err = connection.QueryRow(ctx, d.Store.Expand(query)).Scan(&isLoaded, &isOwner)
	return isLoaded, isOwner, err
}

// InvalidateIfAltered makes the shards that the table holds as a sink incomplete, if resume_stream() has accepted
// an alteration. That changed its rows without the write side, and only a repair makes them equal again.
func (d TableDefinition) InvalidateIfAltered(ctx context.Context, t *meta.Transaction) error {
	result, err := t.Connection.Exec(
		ctx,
		d.Store.Expand("UPDATE {meta}.store SET needs_repair = false WHERE needs_repair"),
	)
	if err != nil || result.RowsAffected() == 0 {
		return err
	}
	return t.State.ApplyReset(&change.Reset{})
}

var (
	//go:embed definition.sql
	descriptionScript string
	//go:embed alteration.sql
	alterationScript string

	// TablesScript has to precede every other function script.
	//go:embed tables.sql
	TablesScript string
	//go:embed publication.sql
	PublicationScript string
	DefinitionScript  = descriptionScript + alterationScript
)
