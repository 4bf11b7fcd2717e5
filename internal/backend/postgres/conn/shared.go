package conn

import (
	"context"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgconn/ctxwatch"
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

// poolKind is the field of ConnectionPools that a pool is for.
type poolKind int

const (
	kindApplication poolKind = iota
	kindSink
	kindReader
)

const (
	// maxSharerCount limits the stores of one pool. A session plans each store's statements anew, which takes it 20 to
	// 150 ms, so the cost of a pool's growth is proportional to its stores.
	maxSharerCount = 8
	// A pool of kindReader does not grow past readerConnectionLimit, of which no store can take all.
	maxReaderSharerCount, readerConnectionLimit = 16, 3
	// cancelDelay lets a statement of a shared pool finish after its context has ended, because an interruption closes
	// the session. Under overload, callers get a connection only just before their timeouts.
	cancelDelay = 200 * time.Millisecond
)

// ComputeMaxSchemaCount returns how many shards of tableCount tables one session should serve. Each table costs the
// session milliseconds at its first use, and cached plans, all of which it scans at each invalidation, as by ANALYZE.
func ComputeMaxSchemaCount(tableCount int) int {
	const tablesPerSession, minSchemaCount = 128, 4
	return max(minSchemaCount, tablesPerSession/max(tableCount, 1))
}

type poolKey struct {
	url  string
	kind poolKind
	// partition tells apart the pools of a database whose stores exceed the limit of their kind.
	partition int
}

// sharedPool has the connections of one poolKey. It can grow to the sum of its stores' limits, so a store whose
// sessions wait for a lock, or build an index, delays another store only until the pool has grown.
type sharedPool struct {
	set    *PoolSet
	key    poolKey
	config *pgxpool.Config
	// released passes the news of an idle connection to one waiting caller.
	released chan struct{}
	// growthPermit has an element while a caller is about to open a connection.
	growthPermit chan struct{}

	// The set's mutex guards these. pool is nil until its first use, when the number of its stores is known.
	storeCount int
	pool       *pgxpool.Pool
}

// join adds a store to the pool of key. config applies if it is the first.
func (s *PoolSet) join(key poolKey, config *pgxpool.Config, maxStoreCount int) *sharedPool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.pools == nil {
		s.pools = map[poolKey]*sharedPool{}
	}
	for s.pools[key] != nil && s.pools[key].storeCount >= maxStoreCount {
		key.partition++
	}
	if s.pools[key] == nil {
		s.pools[key] = &sharedPool{set: s, key: key, config: config, released: make(chan struct{}),
			growthPermit: make(chan struct{}, 1)}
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
		if p.config.MaxConns *= int32(p.storeCount); p.key.kind == kindReader {
			p.config.MaxConns = readerConnectionLimit
		}
		p.config.ConnConfig.StatementCacheCapacity *= p.storeCount
		if p.storeCount > 1 {
			p.config.ConnConfig.BuildContextWatcherHandler = func(session *pgconn.PgConn) ctxwatch.Handler {
				return &pgconn.DeadlineContextWatcherHandler{Conn: session.Conn(), DeadlineDelay: cancelDelay}
			}
		}
		p.pool, _ = pgxpool.NewWithConfig(context.Background(), p.config) // It fails only for a MaxConns below 1.
	}
	return p.pool, p.storeCount > 1
}

// acquire opens one connection at a time. On a saturated server every caller waits for growthDelay, and their new
// sessions together would slow it down until the callers' timeouts close those again.
func (p *sharedPool) acquire(ctx context.Context) (*pgxpool.Conn, error) {
	pool, mustWait := p.getPool()
	growthPermit := p.growthPermit
	var growth <-chan time.Time
	for mustWait {
		if status := pool.Stat(); status.IdleConns() > 0 || status.TotalConns() < minSharedCount {
			break
		}
		select {
		case <-p.released:
		case growthPermit <- struct{}{}:
			growthPermit, growth = nil, time.After(growthDelay)
		case <-growth:
			mustWait = false
		case <-ctx.Done():
			mustWait = false
		}
	}
	if growthPermit == nil {
		defer func() { <-p.growthPermit }()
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
