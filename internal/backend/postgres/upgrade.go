package postgres

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/protocol/clusterversion"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

// lockRetryInterval is long, because the application's statements queue behind each request for the table's lock.
const lockRetryInterval = 3 * time.Second

// formatUpgrade brings a store of an earlier release up to date in three steps, while its streams run (R19).
//
// The first step adds what this release needs, and replaces the SQL functions. In format 1 it implements them with the
// triggers of that format, so that all releases work on the store. The second drops those triggers, once no process of
// the first release is left. Markers and positions are the same in both formats, so the slot and every cursor stay
// valid. The third runs deferred.sql.
type formatUpgrade struct {
	store     *Store
	isWaiting atomic.Bool
	// problem describes the last attempt at the second or third step, if it failed.
	problem atomic.Pointer[string]
}

// begin takes the first step if necessary, and the others in the background.
func (u *formatUpgrade) begin(ctx context.Context, connection *pgx.Conn) error {
	s := u.store
	installed, err := u.runScript(ctx, connection, func(installed installedScripts) string {
		switch {
		case !installed.hasTables:
			return tablesScript + heldRowScript + s.buildFunctionScript(installed.format)
		case !installed.hasFunctions:
			return s.buildFunctionScript(installed.format)
		}
		return ""
	})
	if err == nil && !installed.hasDeferred && u.isWaiting.CompareAndSwap(false, true) {
		s.workers.Go(func() {
			defer u.isWaiting.Store(false)
			u.convertOnceActive(s.lifetime)
		})
	}
	return err
}

// repeatAfterRestore calls begin again, because a backup may predate the upgrade.
func (u *formatUpgrade) repeatAfterRestore(ctx context.Context) error {
	return u.store.pools.connect(ctx, u.store.pools.last.Load(), func(connection *pgx.Conn) error { return u.begin(ctx, connection) })
}

func (u *formatUpgrade) convertOnceActive(ctx context.Context) {
	for _, version := range []clusterversion.Version{clusterversion.V2, clusterversion.V3} {
		if u.store.options.Version.WaitUntilActive(ctx, version) != nil {
			return
		}
		for err := u.convertIfActive(ctx); err != nil && ctx.Err() == nil; err = u.convertIfActive(ctx) {
			u.store.options.Logger.Warn("cannot convert the metadata of an earlier release; retrying", "store", u.store.name, "error", err)
			u.problem.Store(new("still has the previous release's triggers, because their removal fails: " + err.Error()))
			wait.Sleep(ctx, lockRetryInterval)
		}
		u.problem.Store(nil)
	}
}

// convertIfActive takes the second and the third step, as far as the store needs them and the cluster version allows them.
func (u *formatUpgrade) convertIfActive(ctx context.Context) error {
	s := u.store
	bound, err := s.binder.bind(ctx, s.pools.application, false)
	if err != nil || !s.options.Version.IsActive(clusterversion.V2) {
		return ignoreNotInstalled(err)
	}
	return s.pools.connect(ctx, s.pools.application, func(connection *pgx.Conn) error {
		_, err := u.runScript(ctx, connection, u.buildConversion, "{shard_key_type}", bound.GetShardKeyType())
		return err
	})
}

func (u *formatUpgrade) buildConversion(installed installedScripts) (script string) {
	s := u.store
	if installed.format == 1 && s.hasLog() {
		script = format2Script + logTablesScript
	}
	// A process of the previous release may have taken the second step, with its own functions.
	if installed.format == 1 || !installed.hasFunctions {
		script += s.buildFunctionScript(formatVersion)
	}
	if installed.format == 1 {
		if s.hasLog() {
			script += "SELECT {meta}.restore_capture(); "
		}
		script += "UPDATE {meta}.store SET format_version = 2; "
	}
	if !installed.hasDeferred && s.options.Version.IsActive(clusterversion.V3) {
		script += buildDeferredScript()
	}
	return script
}

// runScript commits the result of buildScript, which it calls again under the lock that excludes other processes.
// It returns the scripts that had run before.
func (u *formatUpgrade) runScript(
	ctx context.Context, connection *pgx.Conn, buildScript func(installedScripts) string, pairs ...string,
) (installedScripts, error) {
	installer := &u.store.installer
	installed, err := installer.readInstalledScripts(ctx, connection)
	if err != nil || buildScript(installed) == "" {
		return installed, err
	}
	if err := beginUnderInstallLock(ctx, connection); err != nil {
		return installed, err
	}
	if installed, err = installer.readInstalledScripts(ctx, connection); err != nil {
		return installed, err
	}
	script, err := installer.expandScript(ctx, connection, buildScript(installed), pairs...)
	if err == nil {
		_, err = connection.Exec(ctx, "SET LOCAL check_function_bodies = off;\n"+script+"; COMMIT")
	}
	return installed, err
}

// CheckReady returns an error while a lock delays the first step of a store's formatUpgrade. The process cannot use that
// store, so a rolling upgrade must not go on to the nodes that still can.
func (c *Cluster) CheckReady(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	return forEachStore(c.stores, func(_ int, s *Store) error {
		if s.binder.binding.Load() != nil || s.binder.metadataBinding.Load() != nil {
			return nil
		}
		err := s.binder.connectMetadata(ctx, s.pools.application, func(*pgx.Conn, *binding) error { return nil })
		if !hasSQLState(err, lockNotAvailable) {
			return nil
		}
		return fmt.Errorf("the upgrade of %s waits for a lock on schema %s, such as pg_dump holds; pg_locks shows it", s.name, s.metadata)
	})
}
