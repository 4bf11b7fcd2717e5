package proxy

import (
	"context"
	"math"
	"time"

	"github.com/tablesplit/tablesplit/internal/server/proxy/pool"
)

const (
	// hotKeyShare is the part of the load that one shard key is assumed to add to any database.
	hotKeyShare = 0.125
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
			spare := d.pool.AcquireNew(key, 0)
			if spare == nil || d.fillSlot(spare, owner, func() bool { return true }) != nil {
				break
			}
			d.pool.Release(spare, false)
		}
	}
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
