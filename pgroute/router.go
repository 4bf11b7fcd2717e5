// Package pgroute sends an application's own SQL to the write side of a PostgreSQL table that tablesplit is splitting.
// It needs no connection to tablesplit: the wrong side refuses a transaction, and the router then tries the other.
package pgroute

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tablesplit/tablesplit/internal/system/wait"
)

// The SQLSTATE codes of the fence. A transaction that gets one has not been applied.
const (
	// CodeWrongSide means that the table is not the shard's write side.
	CodeWrongSide = "TS001"
	// CodeFenced means that the shard is in a handoff, which ends within about a second.
	CodeFenced = "TS002"
	// CodeShardKeyChange means that an update changed the shard key after cutover.
	CodeShardKeyChange = "TS003"
	// CodeUnrouted means that the source is the write side of only some shards, and that the transaction has not named
	// its shard key. RunTransaction and RunBatch name it.
	CodeUnrouted = "TS004"
)

const (
	serializationFailure = "40001"
	// lockNotAvailable means that a handoff's drain has outlasted the session's lock_timeout.
	lockNotAvailable = "55P03"
	// undefinedSchema means that a shard is not installed, or that the source was uninstalled since the last check.
	undefinedSchema = "3F000"

	// maxSideErrorCount allows one error from each side, as when abort drops its metadata during the check.
	maxSideErrorCount = 3

	minRetryDelay = 2 * time.Millisecond
	maxRetryDelay = 50 * time.Millisecond
)

// isGroupMember is the condition that the table $2 is published for a split whose metadata schema is not $1.
const isGroupMember = `EXISTS (SELECT FROM pg_catalog.pg_publication p JOIN pg_catalog.pg_publication_rel r ON r.prpubid = p.oid
	WHERE r.prrelid = $2::text::regclass AND p.pubname ^@ 'tablesplit_' AND NOT p.pubname ^@ $1)`

// Table is the table on one side.
type Table struct {
	// Database is usually a *pgxpool.Pool. Its search_path should include Schema, so that the same SQL works on every side.
	Database interface {
		Begin(ctx context.Context) (pgx.Tx, error)
	}
	// Schema is the table's PostgreSQL schema. Empty means public.
	Schema string
}

// side is a Table with the name of its metadata schema.
type side struct {
	Table
	metadata string
	endpoint *endpoint
}

// Router remembers the last known write side of each shard. It is safe for concurrent use.
type Router struct {
	source side
	// sourceTable is the quoted name of the table on the source.
	sourceTable string
	shards      []side
	isOnShard   []atomic.Bool
	// checkedAt has the time since createdAt at which each shard last passed a side check, or 0.
	checkedAt []atomic.Int64
	createdAt time.Time
	// isInstalled is whether the source had its metadata schema at the last check.
	isInstalled atomic.Bool
	// lastRouteRead is nil before the first refreshRoutes.
	lastRouteRead atomic.Pointer[time.Time]
	keyTexts      keyTexts
}

// New returns a router for the table with the given name, which in a group is the main table. shards is in shard order.
// After `tablesplit finish`, source may be the zero Table, and the router then uses only the shards.
func New(name string, source Table, shards []Table) *Router {
	endpoints := endpointSet{}
	newSide := func(table Table) side {
		return side{table, GetMetadataSchema(cmp.Or(table.Schema, "public"), name), endpoints.getEndpoint(table.Database)}
	}
	router := &Router{source: newSide(source), isOnShard: make([]atomic.Bool, len(shards))}
	router.sourceTable = pgx.Identifier{cmp.Or(source.Schema, "public"), name}.Sanitize()
	router.checkedAt, router.createdAt = make([]atomic.Int64, len(shards)), time.Now()
	for _, shard := range shards {
		router.shards = append(router.shards, newSide(shard))
	}
	return router
}

func (r *Router) hasSource() bool { return r.source.Database != nil }

func (r *Router) getSide(shard int, isOnShard bool) side {
	if isOnShard {
		return r.shards[shard]
	}
	return r.source
}

// RunTransaction runs body in a transaction on the write side of shardKey, and commits it unless body returns an error.
// shardKey is an integer or a string, or a pointer or a driver.Valuer that yields one.
// No handoff of the shard overlaps the transaction, so its reads are current too. During a handoff RunTransaction waits
// until it has ended or ctx is done. It calls body at most once, and needs only the write side to be up.
func (r *Router) RunTransaction(ctx context.Context, shardKey any, body func(pgx.Tx) error) error {
	return r.runOnWriteSide(ctx, shardKey, func(tx pgx.Tx, _ Table) error { return body(tx) })
}

func (r *Router) runOnWriteSide(ctx context.Context, shardKey any, body func(pgx.Tx, Table) error) error {
	tx, target, err := r.beginForKey(ctx, shardKey)
	if err != nil {
		return err
	}
	defer func() { _ = tx.Rollback(ctx) }() // It does nothing after Commit.
	if err := body(tx, target); err != nil {
		return err
	}
	return tx.Commit(ctx)
}

// beginForKey is beginOnWriteSide for a value, whose text can depend on the type that the first side check reads.
func (r *Router) beginForKey(ctx context.Context, shardKey any) (pgx.Tx, Table, error) {
	keyText, err := r.keyTexts.format(shardKey)
	if err != nil {
		return nil, Table{}, err
	}
	tx, target, err := r.beginOnWriteSide(ctx, keyText)
	if err != nil {
		return nil, Table{}, err
	}
	if current, err := r.keyTexts.format(shardKey); err != nil || current != keyText {
		_ = tx.Rollback(ctx)
		return r.beginForKey(ctx, shardKey)
	}
	return tx, target, nil
}

// beginOnWriteSide returns a transaction that has passed checkSide, and its side.
func (r *Router) beginOnWriteSide(ctx context.Context, keyText string) (pgx.Tx, Table, error) {
	shard := ComputeShard(keyText, len(r.shards))
	isOnShard := r.isOnShard[shard].Load()
	// sideErrors are the failures that do not say which side is the write side.
	var sideErrors []error
	backoff := wait.Backoff{MinDelay: minRetryDelay, MaxDelay: maxRetryDelay}
	for delay := time.Duration(0); ; delay = backoff.NextDelay() {
		isOnShard = isOnShard || !r.hasSource()
		attemptContext, stopWatching := r.watchOtherSide(ctx, keyText, isOnShard)
		tx, normalized, err := r.beginOnSide(attemptContext, keyText, isOnShard)
		if err == nil && normalized != keyText {
			_ = tx.Rollback(attemptContext)
		}
		stopWatching()
		var code string
		if serverError, isServerError := errors.AsType[*pgconn.PgError](err); isServerError {
			code = serverError.Code
		}
		switch {
		case err == nil && normalized == keyText:
			return tx, r.getSide(shard, isOnShard).Table, nil
		case err == nil:
			return r.beginOnWriteSide(ctx, normalized)
		case errors.Is(context.Cause(attemptContext), errWrongSide):
			isOnShard = !isOnShard
		case code == CodeFenced, code == serializationFailure, code == lockNotAvailable:
		case code == undefinedSchema && !isOnShard:
			r.isInstalled.Store(false)
		case code == CodeWrongSide:
			isOnShard = !isOnShard
			r.refreshRoutes(ctx, shard)
		case code == undefinedSchema:
			isOnShard = !isOnShard
		default:
			isOnShard, sideErrors = !isOnShard, append(sideErrors, err)
			if len(sideErrors) == maxSideErrorCount {
				return nil, Table{}, errors.Join(sideErrors...)
			}
		}
		if !wait.Sleep(ctx, delay) {
			return nil, Table{}, errors.Join(ctx.Err(), err)
		}
	}
}

// beginOnSide begins a transaction and runs checkSide in it. If normalized is keyText, the side is the write side.
func (r *Router) beginOnSide(ctx context.Context, keyText string, isOnShard bool) (tx pgx.Tx, normalized string, err error) {
	shard := ComputeShard(keyText, len(r.shards))
	target := r.getSide(shard, isOnShard)
	if tx, err = target.Database.Begin(ctx); err != nil {
		return nil, "", err
	}
	normalized = keyText
	err = r.checkSide(ctx, tx, target.metadata, &normalized, isOnShard)
	target.endpoint.recordResult(err)
	if err != nil {
		_ = tx.Rollback(ctx)
		return nil, "", err
	}
	if normalized == keyText {
		r.isOnShard[shard].Store(isOnShard)
		r.recordPassedCheck(shard)
	}
	return tx, normalized, nil
}

// checkSide routes the transaction to the key's shard, which holds off a handoff until the transaction ends.
// The server computes the shard itself, so a wrong list of shards cannot send a read to a table that lacks the rows.
// If the key's type has another text for the value, as for a UUID in upper case, checkSide only stores that in keyText.
func (r *Router) checkSide(ctx context.Context, tx pgx.Tx, metadata string, keyText *string, isOnShard bool) error {
	if !isOnShard && !r.isInstalled.Load() {
		// Before start and after abort the source has no fence, and is the write side.
		var isInstalled, isMember bool
		err := tx.QueryRow(ctx, "SELECT to_regnamespace($1) IS NOT NULL, "+isGroupMember, metadata, r.sourceTable).Scan(&isInstalled, &isMember)
		if isMember {
			return fmt.Errorf("pgroute: table %s belongs to another table's group, expected the group's main table", r.sourceTable)
		} else if err != nil || !isInstalled {
			return err
		}
		r.isInstalled.Store(true)
	}
	query := fmt.Sprintf("SELECT key, CASE WHEN key = $1 THEN %[1]s.check_key(key) END FROM %[1]s.normalize_key($1) key", metadata)
	given := *keyText
	if err := tx.QueryRow(ctx, query, given).Scan(keyText, nil); err != nil {
		return err
	}
	return r.keyTexts.record(ctx, tx, metadata, given, *keyText)
}
