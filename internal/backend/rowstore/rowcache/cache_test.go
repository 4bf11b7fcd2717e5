package rowcache

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
)

func newCache(t *testing.T, byteCount int) *Cache {
	cache, err := New(byteCount)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = cache.Close() })
	return cache
}

// A cache may forget a value, but must never return an old one, also across evictions and oversized values.
func TestGetReturnsTheLatestValueOrNothing(t *testing.T) {
	cache, random := newCache(t, 256<<10), rand.New(rand.NewPCG(1, 2))
	latest, hitCount := map[string][]byte{}, 0
	const stepCount = 300_000
	for step := range stepCount {
		namespace, key := random.Uint64N(2), fmt.Appendf(nil, "key %d", random.IntN(1000))
		name := fmt.Sprint(namespace, string(key))
		value, found := cache.Get([]byte("prefix"), namespace, key)
		if expected, isKnown := latest[name]; found && (!isKnown || !bytes.Equal(value, append([]byte("prefix"), expected...))) {
			t.Fatalf("step %d: got %.40q, expected %.40q", step, value, expected)
		}
		if found {
			hitCount++
		}
		size := random.IntN(30)
		if random.IntN(50) == 0 {
			size = random.IntN(4000)
		}
		latest[name] = bytes.Repeat(fmt.Append(nil, step), size)
		if step%3 == 0 {
			cache.Put(namespace, key, latest[name])
		} else {
			cache.Offer(namespace, key, latest[name])
		}
	}
	if hitCount < stepCount/10 || hitCount > stepCount*9/10 {
		t.Fatalf("%d of %d lookups hit, so the test did not cover both hits and evictions", hitCount, stepCount)
	}
}

func TestRewritingOneKeyEvictsNoOther(t *testing.T) {
	cache, value := newCache(t, 4<<20), make([]byte, 500)
	for id := range 1000 {
		cache.Put(1, fmt.Append(nil, id), value)
	}
	for range 100_000 {
		cache.Put(1, []byte("hot"), value)
	}
	for id := range 1000 {
		if _, found := cache.Get(nil, 1, fmt.Append(nil, id)); !found {
			t.Fatalf("key %d was evicted", id)
		}
	}
}

func TestReusedKeysOutlastKeysWrittenOnce(t *testing.T) {
	cache, value := newCache(t, 1<<20), make([]byte, 500)
	offeredCount, missCount := 0, 0
	for id := range 20_000 {
		cache.Put(1, fmt.Append(nil, id), value)
		cache.Offer(2, fmt.Append(nil, id), value)
		if cache.Offer(3, fmt.Append(nil, id%200), value); id < 1000 {
			continue
		}
		if _, found := cache.Get(nil, 2, fmt.Append(nil, id)); found {
			offeredCount++
		}
		if _, found := cache.Get(nil, 3, fmt.Append(nil, (id+1)%200)); !found {
			missCount++
		}
	}
	// A full bucket of the index, or two equal tags, can make an exception.
	if offeredCount > 100 || missCount > 100 {
		t.Fatalf("of 19,000 steps, %d cached a key that was offered once, and %d missed a reused key", offeredCount, missCount)
	}
}
