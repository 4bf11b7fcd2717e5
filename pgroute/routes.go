package pgroute

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5"
)

const (
	routeReadInterval = 200 * time.Millisecond
	routeReadTimeout  = 2 * time.Second
	sideLookupTimeout = 10 * time.Second
)

// GetLastKnownSide returns the table that the router would try first for shardKey. An INSERT, UPDATE or DELETE can go
// there without the check's cost, because the fence refuses it on the wrong side, and on the source during a partial
// cutover. Repeat it with RunBatch after an error with CodeWrongSide, CodeFenced or CodeUnrouted.
// A SELECT is not refused, and may return old rows.
//
// The shard of a key depends on the column's type. So after a cutover the first call queries the write side, for at
// most 10 s, as does one for a new key unless that is an integer, a UUID or a text as PostgreSQL prints it.
func (r *Router) GetLastKnownSide(shardKey any) (Table, error) {
	keyText, err := r.keyTexts.format(shardKey)
	if err != nil {
		return Table{}, err
	}
	keyText, isCanonical := r.keyTexts.findCanonical(keyText)
	shard := ComputeShard(keyText, len(r.shards))
	// The source refuses an unrouted write unless it owns every shard, but a wrong shard would match no row.
	if isOnShard := r.isOnShard[shard].Load() || !r.hasSource(); isCanonical || !isOnShard || len(r.shards) == 1 {
		return r.getSide(shard, isOnShard).Table, nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), sideLookupTimeout)
	defer cancel()
	tx, target, err := r.beginForKey(ctx, shardKey)
	if err == nil {
		_ = tx.Rollback(ctx)
	}
	return target, err
}

// refreshRoutes reads the other shards' sides from the source, after a side has refused refusedShard. Shards move
// together, and each router would otherwise cause a refusal for each. The result is only where to try first.
func (r *Router) refreshRoutes(ctx context.Context, refusedShard int) {
	previous := r.lastRouteRead.Load()
	isDue := previous == nil || time.Since(*previous) > routeReadInterval
	if !r.hasSource() || !isDue || !r.lastRouteRead.CompareAndSwap(previous, new(time.Now())) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, routeReadTimeout)
	defer cancel()
	_ = pgx.BeginFunc(ctx, r.source.Database, func(tx pgx.Tx) error {
		var shard int
		var isOnShard bool
		rows, _ := tx.Query(ctx, "SELECT shard, NOT is_owner FROM "+r.source.metadata+".route WHERE shard <> $1", refusedShard)
		_, err := pgx.ForEachRow(rows, []any{&shard, &isOnShard}, func() error {
			if shard < len(r.isOnShard) {
				r.isOnShard[shard].Store(isOnShard)
			}
			return nil
		})
		return err
	})
}
