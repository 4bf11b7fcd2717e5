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
	return step.plan.migration, err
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
	plan changePlan
	// awaitedStores have to be altered before the streams continue.
	awaitedStores []*meta.Store
	isCommitted   bool
	// isRehearsed means that the write sides have been checked against an attempt that was rolled back.
	isRehearsed bool
	// needsPause means that such an attempt has depended on the rows.
	needsPause bool
}

func (s *sourceStep) inspectStores(ctx context.Context) (err error) {
	// The attempt explains metadata that is lost or foreign.
	if err := s.changeRequests(ctx, startRequests); failure.IsTransient(err) {
		return err
	}
	if s.viewColumns, err = s.listViewColumns(ctx); err != nil {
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
	if len(s.script.Statements) > 0 && len(s.writeSides) > 0 {
		// Otherwise a constraint could fail on rows that the application has already corrected.
		_ = s.catchUpTotal(ctx, pausedCatchUpTimeout) // A script that depends on the rows repeats this.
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
			pause, err := s.pauseIfNeeded(ctx)
			if err != nil {
				return err
			}
			err = s.connectToSource(ctx, func(connection *pgx.Conn) error {
				a := &alteration{store: s.cluster.Total, connection: connection, isCutOver: len(s.writeSides) > 0}
				attemptErr = s.attempt(ctx, a, pause)
				return attemptErr
			})
			// After a lost connection, the source may have committed.
			if pause != nil && (s.isCommitted || conn.IsConnectionError(attemptErr)) {
				pause.stopRenewal()
			} else {
				pause.release()
			}
			return err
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

// pauseIfNeeded returns nil until an attempt has shown that the script depends on the rows.
func (s *sourceStep) pauseIfNeeded(ctx context.Context) (pause *writePause, err error) {
	if !s.needsPause {
		return nil, nil
	}
	if err = s.catchUpTotal(ctx, catchUpTimeout); err == nil {
		pause, err = s.pauseWrites(ctx, listStores(s.writeSides))
	}
	if errors.Is(err, ErrStaleRows) || conn.HasSQLState(err, conn.LockNotAvailable) {
		return nil, failure.New(failure.Refused, "%v", err)
	}
	return pause, err
}

// attempt commits the migration, or else returns an error, or sets isRehearsed or needsPause.
func (s *sourceStep) attempt(ctx context.Context, a *alteration, pause *writePause) (err error) {
	if err := a.begin(ctx, s.checkCurrent); err != nil {
		return err
	}
	// Without the metadata, a column that the source has lost would count as dropped.
	if !a.isInstalled && a.isCutOver {
		return failure.New(failure.Refused, meta.LostMigrationAdvice)
	}
	before, err := a.readBaseline(ctx)
	if err != nil {
		return err
	}
	if err := a.runOnce(ctx, s.script, s.shardGrants); err != nil {
		return err
	}
	if s.plan, err = a.checkChange(ctx, before, s.current, s.script); err != nil {
		return err
	}
	if a.hasRunScript {
		if err := s.checkFollowers(); err != nil {
			return err
		}
	}
	s.needsPause = a.isCutOver && s.plan.needsPause
	return s.commitUnlessRehearsing(ctx, a, pause)
}

// checkFollowers returns an error if a table that the streams would wait for cannot be altered now.
func (s *sourceStep) checkFollowers() error {
	if err := checkViews(s.plan, s.viewColumns); err != nil {
		return err
	}
	s.awaitedStores = s.listAwaitedStores(s.plan, s.writeSides)
	for _, holder := range s.lockHolders {
		if slices.Contains(s.awaitedStores, holder.store) {
			return holder
		}
	}
	return nil
}

func (s *sourceStep) commitUnlessRehearsing(ctx context.Context, a *alteration, pause *writePause) (err error) {
	var count int64
	if a.isInstalled {
		if count, err = a.countMigration(ctx, s.writeSides); err != nil {
			return err
		}
		if err := a.recordRevocations(ctx); err != nil {
			return err
		}
	}
	if len(s.plan.summary.RetypedColumns) > 0 {
		if _, err := a.connection.Exec(ctx, a.store.Expand(meta.FlagWidening.BuildInsert())); err != nil {
			return err
		}
	}
	if !s.isRehearsed {
		if isRolledBack, err := a.checkWriteSides(ctx, s.writeSides, s.plan, count); err != nil || isRolledBack {
			s.isRehearsed = err == nil
			return err
		}
	}
	if s.needsPause && pause == nil {
		return nil
	}
	if pause != nil {
		var transactionID string
		// The shards' answers can take longer than limitAlteration allows.
		const query = "SELECT pg_current_xact_id()::text FROM set_config('idle_in_transaction_session_timeout', '5s', true)"
		if err := a.connection.QueryRow(ctx, query).Scan(&transactionID); err != nil {
			return err
		}
		if err := pause.prepareCommit(ctx, transactionID, s.writeSides); err != nil {
			return err
		}
	}
	err = a.commit(ctx, s.plan.migration.Dropped)
	s.isCommitted = err == nil
	return err
}
