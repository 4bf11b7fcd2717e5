package postgres

import (
	"context"
	_ "embed"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/protocol/clusterversion"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

var (
	//go:embed format1.sql
	format1Script string
	//go:embed format2.sql
	format2Script string
)

// lockRetryInterval is long, because the application's statements queue behind each request for the table's lock.
const lockRetryInterval = 3 * time.Second

// formatUpgrade brings a store of format 1 to format 2 in two steps, while its streams run (R19).
//
// The first step adds what this release needs, and implements its SQL functions with the triggers of format 1, so that
// both releases work on the store. The second drops those triggers, once no process of the earlier release is left.
// Markers and positions are the same in both formats, so the slot and every cursor stay valid.
type formatUpgrade struct {
	store     *Store
	isWaiting atomic.Bool
	// problem describes the last attempt at the second step, if it failed.
	problem atomic.Pointer[string]
}

// begin takes the first step if necessary, and the second in the background.
func (u *formatUpgrade) begin(ctx context.Context, connection *pgx.Conn) error {
	s, script := u.store, captureScript
	if s.hasLog() {
		script += format1Script
	}
	const isMissing = `NOT EXISTS (SELECT FROM pg_class
		WHERE relname = 'log_progress' AND relnamespace = '{meta}'::regnamespace)`
	if err := u.runScript(ctx, connection, isMissing, script+strings.Join(sharedScripts, "")); err != nil {
		return err
	}
	if u.isWaiting.CompareAndSwap(false, true) {
		s.workers.Go(func() {
			defer u.isWaiting.Store(false)
			u.convertOnceActive(s.lifetime)
		})
	}
	return nil
}

func (u *formatUpgrade) convertOnceActive(ctx context.Context) {
	if u.store.options.Version.WaitUntilActive(ctx, clusterversion.V2) != nil {
		return
	}
	defer u.problem.Store(nil)
	for err := u.convertIfActive(ctx); err != nil && ctx.Err() == nil; err = u.convertIfActive(ctx) {
		u.store.options.Logger.Warn("cannot convert the metadata to format 2; retrying", "store", u.store.name, "error", err)
		u.problem.Store(new("still has the previous release's triggers, because their removal fails: " + err.Error()))
		wait.Sleep(ctx, lockRetryInterval)
	}
}

// convertIfActive takes the second step if the store has format 1 and the cluster version allows it.
func (u *formatUpgrade) convertIfActive(ctx context.Context) error {
	s := u.store
	bound, err := s.binder.bind(ctx, s.pools.application, false)
	if err != nil || !s.options.Version.IsActive(clusterversion.V2) {
		return ignoreNotInstalled(err)
	}
	script := "UPDATE {meta}.store SET format_version = 2"
	if s.hasLog() {
		script = format2Script + logScript + fenceScript + "SELECT {meta}.restore_capture(); " + script
	}
	return s.pools.connect(ctx, s.pools.application, func(connection *pgx.Conn) error {
		return u.runScript(ctx, connection, isFormat1Column, script, "{shard_key_type}", bound.GetShardKeyType())
	})
}

// runScript commits script if condition holds, and still holds under the lock that excludes other processes.
func (u *formatUpgrade) runScript(
	ctx context.Context,
	connection *pgx.Conn,
	condition, script string,
	pairs ...string,
) error {
	script, err := u.store.installer.expandScript(ctx, connection, script, pairs...)
	if err != nil {
		return err
	}
	var isNeeded bool
	condition = u.store.expand("SELECT " + condition)
	if err := connection.QueryRow(ctx, condition).Scan(&isNeeded); !isNeeded {
		return err
	}
	if err := beginUnderInstallLock(ctx, connection); err != nil {
		return err
	}
	if err = connection.QueryRow(ctx, condition).Scan(&isNeeded); err == nil && isNeeded {
		_, err = connection.Exec(ctx, script)
	}
	if err == nil {
		_, err = connection.Exec(ctx, "COMMIT")
	}
	return err
}
