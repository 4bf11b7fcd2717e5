package conn

import (
	"context"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"
)

const (
	// A pool that has minSharedCount busy connections waits growthDelay for one of them before it opens another. A new
	// session costs the server about that long, and stores tend to poll at the same instant.
	minSharedCount = 2
	growthDelay    = 10 * time.Millisecond
)

// PoolSet lets the stores of one database share their connections (R21). The zero value is ready for use.
type PoolSet struct {
	mutex sync.Mutex
	pools map[poolKey]*sharedPool
}

type poolKey struct {
	url    string
	isSink bool
	// partition tells apart the pools of a database whose stores exceed PoolOptions.MaxSinkSharerCount.
	partition int
}

// sharedPool has the connections of one poolKey. It can grow to the sum of its stores' limits, so a store whose
// sessions wait for a lock, or build an index, keeps no other store waiting for longer than growthDelay.
type sharedPool struct {
	set    *PoolSet
	key    poolKey
	config *pgxpool.Config
	// released passes the news of an idle connection to one waiting caller.
	released chan struct{}

	// The set's mutex guards these. pool is nil until its first use, when the number of its stores is known.
	storeCount int
	pool       *pgxpool.Pool
}

// join adds a store to the pool of key. config applies if it is the first. maxStoreCount is 0 for no limit.
func (s *PoolSet) join(key poolKey, config *pgxpool.Config, maxStoreCount int) *sharedPool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.pools == nil {
		s.pools = map[poolKey]*sharedPool{}
	}
	for maxStoreCount > 0 && s.pools[key] != nil && s.pools[key].storeCount >= maxStoreCount {
		key.partition++
	}
	if s.pools[key] == nil {
		s.pools[key] = &sharedPool{set: s, key: key, config: config, released: make(chan struct{})}
	}
	s.pools[key].storeCount++
	return s.pools[key]
}

// leave ends the connections once the last store has left.
func (p *sharedPool) leave() {
	pool, _ := p.getPool()
	p.set.mutex.Lock()
	p.storeCount--
	isLast := p.storeCount == 0
	if isLast {
		delete(p.set.pools, p.key)
	}
	p.set.mutex.Unlock()
	if isLast {
		pool.Close()
	}
}

func (p *sharedPool) getPool() (pool *pgxpool.Pool, isShared bool) {
	p.set.mutex.Lock()
	defer p.set.mutex.Unlock()
	if p.pool == nil {
		p.config.MaxConns *= int32(p.storeCount)
		p.config.ConnConfig.StatementCacheCapacity *= p.storeCount
		p.pool, _ = pgxpool.NewWithConfig(context.Background(), p.config) // It fails only for a MaxConns below 1.
	}
	return p.pool, p.storeCount > 1
}

func (p *sharedPool) acquire(ctx context.Context) (*pgxpool.Conn, error) {
	pool, isShared := p.getPool()
	if status := pool.Stat(); isShared && status.IdleConns() == 0 && status.TotalConns() >= minSharedCount {
		select {
		case <-p.released:
		case <-time.After(growthDelay):
		case <-ctx.Done():
		}
	}
	return pool.Acquire(ctx)
}

func (p *sharedPool) release(connection *pgxpool.Conn) {
	connection.Release()
	select {
	case p.released <- struct{}{}:
	default:
	}
}
