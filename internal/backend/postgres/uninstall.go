package postgres

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/pgddl"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/pgtable"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// Uninstall removes the slot, the publication, the triggers and the metadata schema. It drops a table that the store created.
// It returns Superseded unless an abort has stopped the store, so a paused process cannot remove a later split (R14).
func (s *Store) Uninstall(ctx context.Context) error {
	defer s.binder.dropBinding()
	err := s.pools.connect(ctx, s.pools.application, func(connection *pgx.Conn) error {
		return checkStoredState(ctx, s, connection, requireStopped)
	})
	if err == nil {
		err = recordIssuedValues(ctx, s)
	}
	if err == nil {
		err = s.ReleaseLog(ctx)
	}
	if err != nil {
		return err
	}
	if err := (relaxedConstraints{s}).restoreForeignKeys(ctx); err != nil {
		return err
	}
	return s.installer.dropMetadata(ctx)
}

func requireStopped(state *change.State) error {
	if state.GetLifecycle().Mode != change.ModeStopped {
		return failure.New(failure.Superseded, "the store was installed after the last abort")
	}
	return nil
}

// dropFenceTriggers drops the functions of the triggers, and so also those on a partition that was detached.
const dropFenceTriggers = `DO $$ DECLARE name regproc; BEGIN
	FOR name IN SELECT oid FROM pg_proc
		WHERE pronamespace = '{meta}'::regnamespace AND prorettype = 'trigger'::regtype AND proname <> 'replace_token'
	LOOP EXECUTE format('DROP FUNCTION %s CASCADE', name); END LOOP; END $$; `

// dropMetadata takes each lock that the application needs in a transaction of its own. The application locks the
// sequences, the table and the metadata in any order, so under load no transaction would get two of them.
func (in *storeInstaller) dropMetadata(ctx context.Context) error {
	s := in.store
	dropPublications := s.expand("DROP PUBLICATION IF EXISTS " + allPublications + "; ")
	dropSchema := s.expand("DROP SCHEMA {meta} CASCADE; ")
	if s.options.Log != change.TotalLog {
		return in.commitIfStopped(ctx, in.buildTableLock()+"; "+dropPublications+dropSchema+"DROP TABLE IF EXISTS "+
			pgtable.Quote(s.options.SchemaName, s.options.Schema.Definition().Table)+"; "+pgddl.SharedObjectRemoval, nil)
	}
	err := in.commitIfStopped(ctx, "", func(plan undoPlan) string { return plan.sequences })
	if err == nil {
		err = in.commitIfStopped(ctx, in.buildTableLock()+"; "+dropPublications+s.expand(dropFenceTriggers),
			func(plan undoPlan) string { return plan.identities })
	}
	if err != nil {
		return err
	}
	// A routed transaction takes the drain lock before any lock on the metadata.
	return in.commitIfStopped(ctx, s.expand("SELECT pg_advisory_xact_lock({lock_class}, {drain_lock}); ")+buildReceiptMove(s)+dropSchema, nil)
}

// commitIfStopped commits statements, and then the result of selectUndo unless that is nil.
// If the store is not installed, it drops only the publications, because an earlier release's abort does not know them all.
func (in *storeInstaller) commitIfStopped(ctx context.Context, statements string, selectUndo func(undoPlan) string) error {
	s := in.store
	const dependentObjectsStillExist = "2BP01"
	commit := func(connection *pgx.Conn) error {
		if err := beginUnderInstallLock(ctx, connection); err != nil {
			return err
		}
		parts, err := readStateParts(ctx, s, connection, "FOR UPDATE")
		if err != nil {
			return err
		} else if len(parts) == 0 {
			_, err = connection.Exec(ctx, s.expand("DROP PUBLICATION IF EXISTS "+allPublications+"; COMMIT"))
			return err
		}
		if err := requireStopped(parts[0]); err != nil {
			return err
		}
		undo := ""
		if selectUndo != nil {
			plan, err := readUndoPlan(ctx, s, connection)
			if err != nil {
				return err
			}
			undo = selectUndo(plan)
		}
		_, err = connection.Exec(ctx, "SET LOCAL lock_timeout = '200ms'; "+statements+undo+"COMMIT")
		if hasSQLState(err, dependentObjectsStillExist) {
			return failure.New(failure.Halted, "%s: %s. Drop those objects, and the abort completes by itself", s.name, describeError(err))
		}
		return err
	}
	return retryWhileLocked(ctx, func() error { return s.pools.connect(ctx, s.pools.application, commit) })
}
