package proxy

import (
	"context"
	"fmt"
	"math"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/server/proxy/pool"
)

const (
	// hotKeyShare is the part of the load that one shard key is assumed to add to any database.
	hotKeyShare = 0.125
	// A shards' pool can grow to burstFactor times its spare connections, as while its server's commits are slow.
	burstFactor = 2
	// A role with fewer connections to the source opens those to the shards quickly enough when it needs them.
	minWarmedConnectionCount = 8
	spareInterval            = 2 * time.Second
)

// scaleConnectionCount returns the connections that a shards' database needs for a load that uses count on the source.
// More would only be slower, because each one prepares and plans the statements of every schema that it serves.
func (d *database) scaleConnectionCount(count int) int {
	return min(count, int(math.Ceil(float64(count)*(d.shardShare+hotKeyShare))))
}

// openSpareConnections connects to a shards' database for the roles that use the source during a split. Every session
// would otherwise log in there at the instant of the cutover, while its statement waits.
func (p *Proxy) openSpareConnections(ctx context.Context, d *database) {
	if p.source.Ownership.PeekLast().Installation == 0 {
		return
	}
	for key, owner := range p.listIdentities() {
		sourceCount := p.database.pool.CountSlots(key)
		if sourceCount < minWarmedConnectionCount || !d.hasPoolSize.Load() && p.sizeShardPool(d) != nil {
			continue
		}
		for d.pool.CountSlots(key) < d.scaleConnectionCount(sourceCount) && ctx.Err() == nil {
			target, warming := d.sides[d.spareCount%len(d.sides)], *owner
			warming.login.WarmUpQuery = p.buildWarmUpQuery(target)
			spare := d.pool.AcquireNew(key, target.affinity)
			if spare == nil || d.fillSlot(spare, &warming, func() bool { return true }) != nil {
				break
			}
			d.pool.Release(spare, false)
			d.spareCount++
		}
	}
}

// buildWarmUpQuery returns an upstream.Login.WarmUpQuery that compiles a shard's side check and loads its tables'
// catalog entries, which is over half of what a backend's first statements cost. It reads no row of those tables.
// The check fails before the cutover, and a handler keeps that out of the server's log.
func (p *Proxy) buildWarmUpQuery(target *side) string {
	statements := []string{target.checkQueries[target.shard], "SELECT count(*) FROM " + target.metadata + ".route"}
	for table, shardKey := range p.options.Group.ShardKeys {
		statements = append(statements, fmt.Sprintf("EXPLAIN SELECT * FROM ONLY %s ORDER BY %s",
			pgx.Identifier{target.schema, table}.Sanitize(), pgx.Identifier{shardKey}.Sanitize()))
	}
	block := "BEGIN SET LOCAL lock_timeout = '10ms';"
	for _, statement := range statements {
		block += " BEGIN EXECUTE " + quoteLiteral(statement) + "; EXCEPTION WHEN OTHERS THEN END;"
	}
	return "DO " + quoteLiteral(block+" END") +
		"; SELECT WHERE pg_catalog.to_regnamespace(" + quoteLiteral(target.metadata) + ") IS NULL"
}

// listIdentities returns the login of one open session for each key.
func (p *Proxy) listIdentities() map[pool.Key]*identity {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	identities := map[pool.Key]*identity{}
	for _, open := range p.sessions {
		identities[open.identity.key] = open.identity
	}
	return identities
}
