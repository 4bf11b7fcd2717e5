// Package pgroute sends an application's own SQL to the write side of a PostgreSQL table that tablesplit is splitting.
// It needs no connection to tablesplit: the wrong side refuses a transaction, and the router then tries the other.
package pgroute

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tablesplit/tablesplit/internal/wait"
)

// The SQLSTATE codes of the fence. A transaction that gets one has not been applied.
const (
	// CodeWrongSide means that the table is not the shard's write side.
	CodeWrongSide = "TS001"
	// CodeFenced means that the shard is in a handoff, which ends within about a second.
	CodeFenced = "TS002"
	// CodeShardKeyChange means that an update changed the shard key after cutover.
	CodeShardKeyChange = "TS003"
)

const (
	minRetryDelay = 2 * time.Millisecond
	maxRetryDelay = 50 * time.Millisecond
)

// Table is the table on one side.
type Table struct {
	// Database is usually a *pgxpool.Pool. Its search_path should include Schema, so that the same SQL works on every side.
	Database interface {
		Begin(ctx context.Context) (pgx.Tx, error)
	}
	// Schema is the table's PostgreSQL schema. Empty means public.
	Schema string
}

// Router remembers the last known write side of each shard. It is safe for concurrent use.
type Router struct {
	name      string
	source    Table
	shards    []Table
	isOnShard []atomic.Bool
}

// New returns a router for the table with the given name. shards is in shard order.
func New(name string, source Table, shards []Table) *Router {
	return &Router{name: name, source: source, shards: shards, isOnShard: make([]atomic.Bool, len(shards))}
}

// RunTransaction runs body in a transaction on the write side of shardKey, and commits it unless body returns an error.
// shardKey is an integer, a string, or a UUID with a String method. No handoff of the shard overlaps the transaction,
// so its reads are current too. During a handoff RunTransaction waits until it has ended or ctx is done.
// It calls body at most once.
func (r *Router) RunTransaction(ctx context.Context, shardKey any, body func(pgx.Tx) error) error {
	shard := ComputeShard(fmt.Sprint(shardKey), len(r.shards))
	isOnShard := r.isOnShard[shard].Load()
	for delay := time.Duration(0); ; delay = min(max(2*delay, minRetryDelay), maxRetryDelay) {
		side := r.source
		if isOnShard {
			side = r.shards[shard]
		}
		hasStarted := false
		err := pgx.BeginFunc(ctx, side.Database, func(tx pgx.Tx) error {
			if err := r.checkSide(ctx, tx, side, shard, isOnShard); err != nil {
				return err
			}
			hasStarted = true
			r.isOnShard[shard].Store(isOnShard)
			return body(tx)
		})
		var code string
		if serverError, isServerError := errors.AsType[*pgconn.PgError](err); isServerError {
			code = serverError.Code
		}
		switch {
		case hasStarted:
			return err
		case code == CodeWrongSide, code == "3F000" && isOnShard:
			isOnShard = !isOnShard
		case code != CodeFenced && code != "40001" && code != "3F000":
			return err
		}
		if !wait.Sleep(ctx, delay) {
			return errors.Join(ctx.Err(), err)
		}
	}
}

// checkSide calls the function that the fence triggers call, which holds off a handoff until the transaction ends.
func (r *Router) checkSide(ctx context.Context, tx pgx.Tx, side Table, shard int, isOnShard bool) error {
	if side.Schema == "" {
		side.Schema = "public"
	}
	metadata := GetMetadataSchema(side.Schema, r.name)
	if !isOnShard {
		// Before start and after abort the source has no fence, and is the write side.
		var isInstalled bool
		if err := tx.QueryRow(ctx, "SELECT to_regnamespace($1) IS NOT NULL", metadata).Scan(&isInstalled); err != nil || !isInstalled {
			return err
		}
	}
	_, err := tx.Exec(ctx, "SELECT "+metadata+".check_shard($1)", shard)
	return err
}
