package pgroute

import (
	"context"
	"errors"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const (
	// requireUninstalled raises invalidText once the metadata schema $1 exists, or isGroupMember holds. Before
	// that there is no function to call.
	requireUninstalled = "SELECT ('the router will retry with schema ' || concat($1::text))::int WHERE to_regnamespace($1) IS NOT NULL OR " + isGroupMember
	invalidText        = "22P02"

	maxRedirectCount = 8
	// A refusal costs the server about as much as a write, and during a handoff every waiting write retries.
	minBatchRetryDelay = 50 * time.Millisecond
	maxBatchRetryDelay = 200 * time.Millisecond
	// maxCheckAge is how long after a shard's last side check a batch is still sent together with the next one.
	maxCheckAge = time.Minute
)

var errNotSent = errors.New("pgroute: no connection was acquired for the batch")

type batchSender interface {
	SendBatch(ctx context.Context, batch *pgx.Batch) pgx.BatchResults
}

// RunBatch is RunTransaction for statements that do not depend on each other's results. It takes one round trip
// instead of four, if the side's Database has a SendBatch method and the router has used the shard in the last minute.
//
// queue adds the statements for a side, and their callbacks, to batch. It can be called again for another side, but the
// statements run at most once. They must not begin or end a transaction. The callbacks can run after the commit, so
// an error from one does not mean that the statements were rolled back.
func (r *Router) RunBatch(ctx context.Context, shardKey any, queue func(batch *pgx.Batch, side Table)) error {
	keyText, err := r.keyTexts.format(shardKey)
	if err != nil {
		return err
	}
	if isFinal, err := r.sendToWriteSide(ctx, keyText, queue); isFinal {
		return err
	}
	return r.runOnWriteSide(ctx, shardKey, func(tx pgx.Tx, side Table) error {
		batch := &pgx.Batch{}
		queue(batch, side)
		return tx.SendBatch(ctx, batch).Close()
	})
}

// sendToWriteSide follows the sides' refusals. It returns false if nothing has run and it does not know how to go on:
// the route is old, a side is down, or only the server knows the key's canonical text.
func (r *Router) sendToWriteSide(
	ctx context.Context, keyText string, queue func(*pgx.Batch, Table),
) (isFinal bool, err error) {
	keyText, isCanonical := r.keyTexts.findCanonical(keyText)
	shard := ComputeShard(keyText, len(r.shards))
	// A pooler accepts a batch for a server that is down, and a batch that was sent cannot go to the other side.
	if checkedAt := time.Duration(r.checkedAt[shard].Load()); checkedAt == 0 || time.Since(r.createdAt)-checkedAt > maxCheckAge {
		return false, nil
	}
	backoff := wait.Backoff{MinDelay: minBatchRetryDelay, MaxDelay: maxBatchRetryDelay}
	for redirectCount := 0; redirectCount < maxRedirectCount; {
		isOnShard := r.isOnShard[shard].Load() || !r.hasSource()
		target, isInstalled := r.getSide(shard, isOnShard), isOnShard || r.isInstalled.Load()
		sender, canSend := target.Database.(batchSender)
		if !canSend || isInstalled && !isCanonical {
			break
		}
		// The check and the statements are one implicit transaction, which ends at the first error.
		batch := &pgx.Batch{}
		if isInstalled {
			batch.Queue("SELECT "+target.metadata+".check_key($1)", keyText)
		} else {
			batch.Queue(requireUninstalled, target.metadata, r.sourceTable)
		}
		queue(batch, target.Table)
		var hasPassedCheck bool
		hasPassedCheck, err = r.sendCheckedBatch(ctx, keyText, isOnShard, sender, batch)
		target.endpoint.recordResult(err)
		if hasPassedCheck {
			r.recordPassedCheck(shard)
			return true, err
		}
		switch refusal, isRefused := errors.AsType[*pgconn.PgError](err); {
		case errors.Is(err, errNotSent):
			return false, err
		case !isRefused || refusal.SeverityUnlocalized != "ERROR":
			// The side's other pooled connections have probably failed too, so the next batch starts with the other side.
			if isInstalled && ctx.Err() == nil {
				r.isOnShard[shard].Store(!isOnShard)
			}
			_, isConnectError := errors.AsType[*pgconn.ConnectError](err)
			return !isConnectError, err
		case refusal.Code == invalidText && !isInstalled:
			r.isInstalled.Store(true)
			continue
		case refusal.Code == CodeWrongSide:
			r.isOnShard[shard].Store(!isOnShard)
			r.refreshRoutes(ctx, shard)
			if redirectCount++; redirectCount%2 == 1 {
				continue
			}
		case refusal.Code != CodeFenced:
			return false, err
		}
		if !backoff.Sleep(ctx) {
			return true, errors.Join(ctx.Err(), err)
		}
	}
	return false, err
}

func (r *Router) recordPassedCheck(shard int) {
	r.checkedAt[shard].Store(int64(time.Since(r.createdAt)))
}

// sendCheckedBatch sends a batch whose first statement is the side check. Only the wait for a connection ends when the
// other side turns out to be the write side, because a batch that was sent may have committed before the handoff.
func (r *Router) sendCheckedBatch(
	ctx context.Context, keyText string, isOnShard bool, sender batchSender, batch *pgx.Batch,
) (hasPassedCheck bool, err error) {
	acquireContext, stopWatching := r.watchOtherSide(ctx, keyText, isOnShard)
	defer stopWatching()
	if pool, isPool := sender.(*pgxpool.Pool); isPool {
		connection, err := pool.Acquire(acquireContext)
		if err != nil {
			return false, errors.Join(errNotSent, err)
		}
		defer connection.Release()
		sender = connection
	}
	results := sender.SendBatch(ctx, batch)
	if _, err := results.Exec(); err != nil {
		_ = results.Close() // It repeats err.
		return false, err
	}
	return true, results.Close()
}
