package setup

import (
	"context"
	"slices"
	"strings"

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
	if err := in.dropMetadata(ctx); err != nil {
		return err
	}
	return s.Pools.Connect(ctx, s.Pools.Application, func(connection *pgx.Conn) error {
		problems, err := checkKeptWrites(ctx, s, connection)
		for _, problem := range problems {
			s.Options.Logger.Warn(problem.String(), "store", s.Name)
		}
		return err
	})
}

func requireStopped(state *change.State) error {
	if state.GetLifecycle().Mode != change.ModeStopped {
		return failure.New(failure.Superseded, "the store was installed after the last abort")
	}
	return nil
}

// buildTriggerRemoval returns SQL that drops the triggers of table and its partitions that call the metadata's functions.
func buildTriggerRemoval(table string) string {
	return "DO " + pgtable.QuoteLiteral(`DECLARE statement text; BEGIN
		FOR statement IN SELECT format('DROP TRIGGER %I ON %s', tgname, tgrelid::regclass)
			FROM pg_trigger JOIN pg_proc p ON p.oid = tgfoid WHERE tgparentid = 0 AND pronamespace = '{meta}'::regnamespace
				AND coalesce(pg_partition_root(tgrelid), tgrelid) = to_regclass(`+pgtable.QuoteLiteral(table)+`)
		LOOP EXECUTE statement; END LOOP; END`) + "; "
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
	dropSchema := s.Expand(keepSavedWrites + "DROP SCHEMA {meta} CASCADE; ")
	if s.Options.Log != change.TotalLog {
		tables := strings.Join(s.ListTableNames(), ", ")
		return in.commitIfStopped(ctx, buildTableLock(tables)+dropPublications+dropSchema+
			pgddl.BuildTableRemoval(s.ListTableNames())+pgddl.SharedObjectRemoval)
	}
	var sequences, identities []string
	err := s.Pools.Connect(ctx, s.Pools.Application, func(connection *pgx.Conn) error {
		isInstalled, err := s.Catalog.IsInstalled(ctx, connection)
		if isInstalled {
			sequences, identities, err = listUndoSteps(ctx, s, connection)
		}
		return err
	})
	if err != nil {
		return err
	}
	// A published table needs its replica identity.
	steps := append(sequences, dropPublications)
	for _, table := range s.ListTableNames() {
		steps = append(steps, buildTableLock(table)+s.Expand(buildTriggerRemoval(table)))
	}
	// A routed transaction takes the drain lock before any lock on the metadata.
	lastStep := s.Expand("SELECT pg_advisory_xact_lock({lock_class}, {drain_lock}); ") + rowapi.BuildReceiptMove(s) + dropSchema
	for _, step := range slices.Concat(steps, identities, []string{s.Expand(dropFenceTriggers), lastStep}) {
		if err := in.commitIfStopped(ctx, step); err != nil {
			return err
		}
	}
	return nil
}

// commitIfStopped commits statements.
// If the store is not installed, it drops only the publications, because an earlier release's abort does not know them all.
func (in *StoreInstaller) commitIfStopped(ctx context.Context, statements string) error {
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
		_, err = connection.Exec(ctx, "SET LOCAL lock_timeout = '200ms'; "+statements+"COMMIT")
		if conn.HasSQLState(err, dependentObjectsStillExist) {
			return failure.New(failure.Halted, "%s: %s. Drop those objects, and the abort completes by itself", s.Name, conn.DescribeError(err))
		}
		return err
	}
	return conn.RetryWhileLocked(ctx, func() error { return s.Pools.Connect(ctx, s.Pools.Application, commit) })
}
