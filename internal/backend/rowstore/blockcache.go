package rowstore

import (
	_ "unsafe" // For go:linkname.

	"github.com/cockroachdb/pebble/v2"
)

const (
	// Pebble's own limits: a shard must hold a filter block, and fewer shards per processor contend.
	minCacheShardBytes      = 4 << 20
	minCacheShardCount      = 4
	cacheShardsPerProcessor = 4
	// GOMAXPROCS may be at its minimum when the engine opens, and all hint workers use the cache at once.
	hintCacheShardCount = 2 * hintWorkerCount
)

// newBlockCache is pebble.NewCache with as many shards as the lookups need and byteCount allows. Each miss locks its
// shard exclusively. pebble.NewCache falls back to 4 shards if byteCount is too small for 4 per processor, and the
// hint workers then mostly wait for those locks: see journal/write-cost.md.
func newBlockCache(byteCount int64, processorCount int) *pebble.Cache {
	neededCount := max(cacheShardsPerProcessor*processorCount, hintCacheShardCount)
	return newCacheWithShards(byteCount, max(min(neededCount, int(byteCount/minCacheShardBytes)), minCacheShardCount))
}

// Pebble exports this constructor only from an internal package.
//
//go:linkname newCacheWithShards github.com/cockroachdb/pebble/v2/internal/cache.NewWithShards
func newCacheWithShards(byteCount int64, shardCount int) *pebble.Cache
