package setup

import (
	"context"
	"fmt"
	"sync/atomic"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/apply"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/capture"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/conn"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/clusterversion"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

// formatUpgrade brings a store of an earlier release up to date in three steps, while its streams run (R19).
//
// The first step adds what this release needs, and replaces the SQL functions. In format 1 it implements them with the
// triggers of that format, so that all releases work on the store. The second drops those triggers, once no process of
// the first release is left. Markers and positions are the same in both formats, so the slot and every cursor stay
// valid. The third runs deferred.sql.
type formatUpgrade struct {
	store     *meta.Store
	isWaiting atomic.Bool
	// Problem describes the last attempt at the second or third step, if it failed.
	Problem atomic.Pointer[string]
}

// begin takes the first step if necessary, and the others in the background.
func (u *formatUpgrade) begin(ctx context.Context, connection *pgx.Conn) error {
	s := u.store
	installed, err := u.runScript(ctx, connection, func(installed installedScripts) string {
		switch {
		case !installed.hasTables:
			return meta.TablesScript + apply.HeldRowScript + buildFunctionScript(s, installed.format)
		case !installed.hasFunctions:
			return buildFunctionScript(s, installed.format)
		}
		return ""
	})
	if err == nil && !installed.hasDeferred && u.isWaiting.CompareAndSwap(false, true) {
		s.Workers.Go(func() {
			defer u.isWaiting.Store(false)
			u.convertOnceActive(s.Lifetime)
		})
	}
	return err
}

func (u *formatUpgrade) convertOnceActive(ctx context.Context) {
	for _, version := range []clusterversion.Version{clusterversion.V2, clusterversion.V3} {
		if u.store.Options.Version.WaitUntilActive(ctx, version) != nil {
			return
		}
		for err := u.convertIfActive(ctx); err != nil && ctx.Err() == nil; err = u.convertIfActive(ctx) {
			u.store.Options.Logger.Warn("cannot convert the metadata of an earlier release; retrying", "store", u.store.Name, "error", err)
			u.Problem.Store(new("still has the previous release's triggers, because their removal fails: " + err.Error()))
			wait.Sleep(ctx, conn.LockRetryInterval)
		}
		u.Problem.Store(nil)
	}
}

// convertIfActive takes the second and the third step, as far as the store needs them and the cluster version allows them.
func (u *formatUpgrade) convertIfActive(ctx context.Context) error {
	s := u.store
	bound, err := s.Binder.Bind(ctx, s.Pools.Application, false)
	if err != nil || !s.Options.Version.IsActive(clusterversion.V2) {
		return meta.IgnoreNotInstalled(err)
	}
	return s.Pools.Connect(ctx, s.Pools.Application, func(connection *pgx.Conn) error {
		_, err := u.runScript(ctx, connection, u.buildConversion, "{shard_key_type}", bound.GetShardKeyType())
		return err
	})
}

func (u *formatUpgrade) buildConversion(installed installedScripts) (script string) {
	s := u.store
	if installed.format == 1 && s.HasLog() {
		script = format2Script + capture.LogTablesScript
	}
	// A process of the previous release may have taken the second step, with its own functions.
	if installed.format == 1 || !installed.hasFunctions {
		script += buildFunctionScript(s, meta.FormatVersion)
	}
	if installed.format == 1 {
		if s.HasLog() {
			script += "SELECT {meta}.restore_capture(); "
		}
		script += "UPDATE {meta}.store SET format_version = 2; "
	}
	if !installed.hasDeferred && s.Options.Version.IsActive(clusterversion.V3) {
		script += buildDeferredScript()
	}
	return script
}

// runScript commits the result of buildScript, which it calls again under the lock that excludes other processes.
// It returns the scripts that had run before.
func (u *formatUpgrade) runScript(
	ctx context.Context, connection *pgx.Conn, buildScript func(installedScripts) string, pairs ...string,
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
	script, err := u.store.ExpandScript(ctx, connection, buildScript(installed), pairs...)
	if err == nil {
		_, err = connection.Exec(ctx, "SET LOCAL check_function_bodies = off;\n"+script+"; COMMIT")
	}
	return installed, err
}

// CheckReady returns an error while a lock delays the first step of a store's formatUpgrade. The process cannot use that
// store, so a rolling upgrade must not go on to the nodes that still can.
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
		return fmt.Errorf("the upgrade of %s waits for a lock on schema %s, such as pg_dump holds; pg_locks shows it", s.Name, s.Metadata)
	})
}
