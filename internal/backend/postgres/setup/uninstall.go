package setup

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/capture"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgddl"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/conn"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/rowapi"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/seqrange"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/tabledef"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// Uninstall removes the slot, the publication, the triggers and the metadata schema. It drops a table that the store created.
// It returns Superseded unless an abort has stopped the store, so a paused process cannot remove a later split (R14).
func (in *StoreInstaller) Uninstall(ctx context.Context) error {
	s := in.store
	defer s.Binder.DropBinding()
	err := s.Pools.Connect(ctx, s.Pools.Application, func(connection *pgx.Conn) error {
		return meta.CheckStoredState(ctx, s, connection, requireStopped)
	})
	if err == nil {
		err = seqrange.RecordIssuedValues(ctx, s)
	}
	if err == nil {
		err = in.slot.ReleaseLog(ctx)
	}
	if err != nil {
		return err
	}
	if err := (tabledef.RelaxedConstraints{Store: s}).RestoreForeignKeys(ctx); err != nil {
		return err
	}
	return in.dropMetadata(ctx)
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
func (in *StoreInstaller) dropMetadata(ctx context.Context) error {
	s := in.store
	dropPublications := s.Expand("DROP PUBLICATION IF EXISTS " + capture.AllPublications + "; ")
	dropSchema := s.Expand("DROP SCHEMA {meta} CASCADE; ")
	if s.Options.Log != change.TotalLog {
		return in.commitIfStopped(ctx, in.buildTableLock()+"; "+dropPublications+dropSchema+"DROP TABLE IF EXISTS "+
			pgtable.Quote(s.Options.SchemaName, s.Options.Schema.Definition().Table)+"; "+pgddl.SharedObjectRemoval, nil)
	}
	err := in.commitIfStopped(ctx, "", func(plan undoPlan) string { return plan.sequences })
	if err == nil {
		err = in.commitIfStopped(ctx, in.buildTableLock()+"; "+dropPublications+s.Expand(dropFenceTriggers),
			func(plan undoPlan) string { return plan.identities })
	}
	if err != nil {
		return err
	}
	// A routed transaction takes the drain lock before any lock on the metadata.
	return in.commitIfStopped(ctx, s.Expand("SELECT pg_advisory_xact_lock({lock_class}, {drain_lock}); ")+rowapi.BuildReceiptMove(s)+dropSchema, nil)
}

// commitIfStopped commits statements, and then the result of selectUndo unless that is nil.
// If the store is not installed, it drops only the publications, because an earlier release's abort does not know them all.
func (in *StoreInstaller) commitIfStopped(ctx context.Context, statements string, selectUndo func(undoPlan) string) error {
	s := in.store
	const dependentObjectsStillExist = "2BP01"
	commit := func(connection *pgx.Conn) error {
		if err := meta.BeginUnderInstallLock(ctx, connection); err != nil {
			return err
		}
		parts, err := meta.ReadStateParts(ctx, s, connection, "FOR UPDATE")
		if err != nil {
			return err
		} else if len(parts) == 0 {
			_, err = connection.Exec(ctx, s.Expand("DROP PUBLICATION IF EXISTS "+capture.AllPublications+"; COMMIT"))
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
		if conn.HasSQLState(err, dependentObjectsStillExist) {
			return failure.New(failure.Halted, "%s: %s. Drop those objects, and the abort completes by itself", s.Name, conn.DescribeError(err))
		}
		return err
	}
	return conn.RetryWhileLocked(ctx, func() error { return s.Pools.Connect(ctx, s.Pools.Application, commit) })
}
