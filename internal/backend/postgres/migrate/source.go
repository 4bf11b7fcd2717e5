package migrate

import (
	"context"
	"errors"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgddl"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/conn"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// AlterSource runs the statements of text, unless the last migration ran the same and they are still in effect.
// It returns how the source's columns then differ from current. With a Refused error nothing has changed.
func (m Migrator) AlterSource(
	ctx context.Context, current *schema.Schema, text string, checkCurrent checkFunc,
) (schema.Migration, error) {
	script, err := pgddl.ParseScript(text)
	if err != nil {
		return schema.Migration{}, failure.New(failure.Refused, "%v", err)
	}
	step := &sourceStep{Migrator: m, current: current, script: script, checkCurrent: checkCurrent}
	if err := step.inspectStores(ctx); err != nil {
		return schema.Migration{}, err
	}
	err = step.run(ctx)
	return step.migration, err
}

// sourceStep is one call of AlterSource. It inspects the other tables before it locks the source, so that the
// application waits for none of them.
type sourceStep struct {
	Migrator
	current      *schema.Schema
	script       pgddl.Script
	checkCurrent checkFunc

	viewColumns []viewColumn
	writeSides  []writeSide
	shardGrants []string
	lockHolders []*lockHolder

	// These fields are the results of the last attempt.
	migration schema.Migration
	members   memberChanges
	// awaitedStores have to be altered before the streams continue.
	awaitedStores []*meta.Store
	isCommitted   bool
	// isRehearsed means that the write sides have been checked against an attempt that was rolled back.
	isRehearsed bool
}

func (s *sourceStep) inspectStores(ctx context.Context) (err error) {
	// The streams wait from the source's change until the last table's, so all must be reachable.
	if err := meta.ForEachStore(s.cluster.Stores, func(_ int, store *meta.Store) error {
		return store.Pools.Connect(ctx, store.Pools.Sink, func(connection *pgx.Conn) error {
			return connection.Ping(ctx)
		})
	}); err != nil {
		return err
	}
	if s.viewColumns, err = listViewColumns(ctx, s.listFollowers()); err != nil {
		return err
	}
	if source := s.cluster.Total; len(s.script.Statements) > 0 {
		// The metadata records the script, also before a start.
		if _, err := source.Binder.Bind(ctx, source.Pools.Application, true); failure.IsTransient(err) {
			return err
		}
		if s.lockHolders, err = waitForLockHolders(ctx, s.listFollowers(), longTransactionAge); err != nil {
			return err
		}
	}
	if s.writeSides, err = s.listWriteSides(ctx); err != nil {
		return err
	}
	if s.script.MayRevoke() {
		s.shardGrants, err = s.listShardGrants(ctx)
	}
	return err
}

func (s *sourceStep) run(ctx context.Context) error {
	for hasWaited := false; !s.isCommitted; {
		var attemptErr error
		err := conn.RetryWhileLocked(ctx, func() error {
			return s.connectToSource(ctx, func(connection *pgx.Conn) error {
				attemptErr = s.attempt(ctx, &alteration{store: s.cluster.Total, connection: connection})
				return attemptErr
			})
		})
		if _, isHeld := errors.AsType[*lockHolder](attemptErr); isHeld && !hasWaited {
			hasWaited = true
			s.lockHolders, err = waitForLockHolders(ctx, s.awaitedStores, conn.LockRetryTimeout)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// attempt commits the migration, or else returns an error or sets isRehearsed.
func (s *sourceStep) attempt(ctx context.Context, a *alteration) (err error) {
	if err := a.begin(ctx, s.checkCurrent); err != nil {
		return err
	}
	isCutOver := len(s.writeSides) > 0
	// Without the metadata, a column that the source has lost would count as dropped.
	if !a.isInstalled && isCutOver {
		return failure.New(failure.Refused, meta.LostMigrationAdvice)
	}
	var oldConstraints []pgddl.GlobalConstraint
	if isCutOver {
		if oldConstraints, err = a.listGlobalConstraints(ctx, nil); err != nil {
			return err
		}
	}
	oldKeys, err := a.listForeignKeys(ctx)
	if err != nil {
		return err
	}
	if err := a.runOnce(ctx, s.script, s.shardGrants, isCutOver); err != nil {
		return err
	}
	if s.migration, err = a.planMigration(ctx, s.current); err != nil {
		return err
	}
	if s.members, err = a.planMembers(ctx, oldKeys); err != nil {
		return err
	}
	if isCutOver {
		if err := a.requireNoNewGlobalConstraint(ctx, s.script, oldConstraints); err != nil {
			return err
		}
		if err := a.sampleNewForeignKeys(ctx, oldKeys); err != nil {
			return err
		}
	}
	widenedNames, err := a.markWidening(ctx)
	if err != nil {
		return err
	}
	if a.hasRunScript {
		if err := s.checkFollowers(widenedNames); err != nil {
			return err
		}
	}
	return s.commitUnlessRehearsing(ctx, a)
}

// checkFollowers returns an error if a table that the streams would wait for cannot be altered now.
func (s *sourceStep) checkFollowers(widenedNames []string) error {
	switch {
	case len(widenedNames) > 0:
		s.awaitedStores = s.listFollowers()
	case !s.migration.IsEmpty(), s.members.hasAddedColumn, len(s.members.droppedNames) > 0:
		s.awaitedStores = listStores(s.writeSides)
	}
	for _, column := range s.viewColumns {
		isDropped := column.IsOnShard && slices.Contains(slices.Concat(s.migration.Dropped, s.members.droppedNames), column.ColumnName)
		if isDropped || slices.Contains(widenedNames, column.ColumnName) {
			return failure.New(failure.Refused, "view %s of %s uses column %q: drop or replace the view there first",
				column.ViewName, column.StoreName, column.ColumnName)
		}
	}
	for _, holder := range s.lockHolders {
		if slices.Contains(s.awaitedStores, holder.store) {
			return holder
		}
	}
	return nil
}

func (s *sourceStep) commitUnlessRehearsing(ctx context.Context, a *alteration) (err error) {
	var count int64
	if a.isInstalled {
		if count, err = a.countMigration(ctx, s.writeSides); err != nil {
			return err
		}
	}
	if !s.isRehearsed {
		if isRolledBack, err := a.checkWriteSides(ctx, s.writeSides, count); err != nil || isRolledBack {
			s.isRehearsed = err == nil
			return err
		}
	}
	err = a.commit(ctx, s.migration.Dropped)
	s.isCommitted = err == nil
	return err
}
