package rowstore

import (
	"reflect"
	"testing"
)

func TestBlockCacheHasEnoughShardsForConcurrentLookups(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		byteCount                          int64
		processorCount, expectedShardCount int
	}{{4 << 20, 4, 4}, {63 << 20, 4, 15}, {316 << 20, 2, 32}, {316 << 20, 12, 48}, {316 << 20, 36, 79}} {
		cache := newBlockCache(test.byteCount, test.processorCount)
		shardCount := reflect.ValueOf(cache).Elem().FieldByName("shards").Len()
		if shardCount != test.expectedShardCount || cache.MaxSize() != test.byteCount {
			t.Errorf("the cache for %+v has %d shards and %d bytes", test, shardCount, cache.MaxSize())
		}
		cache.Unref()
	}
}
