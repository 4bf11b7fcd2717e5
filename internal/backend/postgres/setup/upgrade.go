package setup

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/apply"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/capture"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/conn"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/tabledef"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

// formatUpgrade converts a store of an earlier release, one way, while the application's SQL continues (R19).
//
// The conversion is one transaction, which precedes a process's first use of the store. So no other code knows an earlier
// format, and the nodes of earlier releases refuse the store from then on. Only deferred.sql runs in the background.
type formatUpgrade struct {
	store     *meta.Store
	isWaiting atomic.Bool
	// Problem describes the last attempt at deferred.sql, if it failed.
	Problem atomic.Pointer[string]
}

// begin converts the store if necessary, and starts deferred.sql.
func (u *formatUpgrade) begin(ctx context.Context, connection *pgx.Conn) error {
	if err := requireInstalledGroup(ctx, u.store, connection); err != nil {
		return err
	}
	installed, err := u.runScript(ctx, connection, u.buildConversion)
	if err != nil {
		return fmt.Errorf("convert the metadata of an earlier release: %w", err)
	}
	if buildPendingDeferredScript(installed) != "" && u.isWaiting.CompareAndSwap(false, true) {
		u.store.Workers.Go(func() {
			defer u.isWaiting.Store(false)
			u.retryDeferredScript(u.store.Lifetime)
		})
	}
	return nil
}

// buildConversion returns "" for a store that is up to date.
func (u *formatUpgrade) buildConversion(installed installedScripts) string {
	migrations := buildMigrationScript(installed.names)
	if migrations == "" && slices.Contains(installed.currentNames, functionScriptName) {
		return ""
	}
	// The application's triggers read the metadata, and queue behind each request for a lock on it.
	script, ending := "SET LOCAL lock_timeout = '200ms';\n", ""
	hasFormat1Triggers := installed.format == 1 && u.store.HasLog()
	if hasFormat1Triggers {
		// The application locks the table before the metadata, so the other order could deadlock.
		script += tabledef.TablesScript + "SELECT {meta}.lock_table('ACCESS EXCLUSIVE');\n"
	}
	if !installed.hasTables {
		script += meta.TablesScript + apply.HeldRowScript
	}
	if hasFormat1Triggers {
		script += format2Script + capture.LogTablesScript
		ending = "SELECT {meta}.restore_capture();\n"
	}
	if installed.format < 3 {
		script += format3Script
	}
	return script + migrations + buildFunctionScript(u.store) + ending +
		fmt.Sprint("UPDATE {meta}.store SET format_version = ", meta.FormatVersion)
}

func buildPendingDeferredScript(installed installedScripts) string {
	if slices.Contains(installed.currentNames, deferredScriptName) {
		return ""
	}
	return buildDeferredScript()
}

func (u *formatUpgrade) retryDeferredScript(ctx context.Context) {
	s := u.store
	defer u.Problem.Store(nil)
	for {
		err := s.Binder.ConnectMetadata(ctx, s.Pools.Application, func(connection *pgx.Conn, _ *meta.Binding) error {
			_, err := u.runScript(ctx, connection, buildPendingDeferredScript)
			return err
		})
		if meta.IgnoreNotInstalled(err) == nil || ctx.Err() != nil {
			return
		}
		s.Options.Logger.Warn("cannot replace the triggers of an earlier release; retrying", "store", s.Name, "error", err)
		u.Problem.Store(new("still has the previous release's triggers, because their replacement fails: " + err.Error()))
		wait.Sleep(ctx, conn.LockRetryInterval)
	}
}

// runScript commits the result of buildScript, which it calls again under the lock that excludes other processes.
// It returns the scripts that had run before.
func (u *formatUpgrade) runScript(
	ctx context.Context, connection *pgx.Conn, buildScript func(installedScripts) string,
) (installedScripts, error) {
	installed, err := u.readInstalledScripts(ctx, connection)
	if err != nil || buildScript(installed) == "" {
		return installed, err
	}
	if err := meta.BeginUnderInstallLock(ctx, connection); err != nil {
		return installed, err
	}
	if installed, err = u.readInstalledScripts(ctx, connection); err != nil {
		return installed, err
	}
	script, pairs := buildScript(installed), []string(nil)
	if strings.Contains(script, "{shard_key_type}") {
		if pairs, err = u.readShardKeyType(ctx, connection); err != nil {
			return installed, err
		}
	}
	if script, err = u.store.ExpandScript(ctx, connection, script, pairs...); err != nil {
		return installed, err
	}
	_, err = connection.Exec(ctx, "SET LOCAL check_function_bodies = off;\n"+script+"; COMMIT")
	return installed, err
}

// readShardKeyType returns the placeholder of that type and its value. It needs no Mapping, because other columns
// may have been altered, and `migrate` and `abort` need the conversion.
func (u *formatUpgrade) readShardKeyType(ctx context.Context, connection *pgx.Conn) ([]string, error) {
	table, err := u.store.Catalog.DescribeTable(ctx, connection)
	if err != nil {
		return nil, err
	}
	name := u.store.Options.Schema.Definition().ShardKey
	index := slices.IndexFunc(table.Columns, func(column pgtable.Column) bool { return column.Name == name })
	if index < 0 {
		return nil, u.store.NewMismatchError(fmt.Errorf("the table has no column %s", name))
	}
	return []string{"{shard_key_type}", table.Columns[index].GetShardKeyType(u.store.Options.Schema)}, nil
}

// CheckReady returns an error while a lock delays the conversion of a store, which the process cannot use until then.
func CheckReady(ctx context.Context, c *meta.Cluster) error {
	ctx, cancel := context.WithTimeout(ctx, conn.ConnectTimeout)
	defer cancel()
	return meta.ForEachStore(c.Stores, func(_ int, s *meta.Store) error {
		if s.Binder.Binding.Load() != nil || s.Binder.MetadataBinding.Load() != nil {
			return nil
		}
		err := s.Binder.ConnectMetadata(ctx, s.Pools.Application, func(*pgx.Conn, *meta.Binding) error { return nil })
		if !conn.HasSQLState(err, conn.LockNotAvailable) {
			return nil
		}
		return fmt.Errorf("the upgrade of %s waits for a lock on its table or on schema %s, such as pg_dump holds; pg_locks shows it", s.Name, s.Metadata)
	})
}
