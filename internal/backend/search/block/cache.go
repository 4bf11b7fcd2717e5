package block

import (
	"math/bits"
	"slices"
	"sync"
)

const (
	// wayCount makes a cacheSet fill two cache lines.
	wayCount = 7
	// A full set considers a replacement once the weights of its misses add up to replacementWeight.
	// A block that is read alone weighs more, because its miss costs a system call of its own.
	replacementWeight, singleBlockWeight, adjacentBlockWeight = 16, 4, 1
)

// Cache holds verified blocks. It is set-associative, and a read copies bytes out under the set's mutex. So no block
// is pinned, the memory of an evicted block is reused at once, and a miss leaves no garbage.
//
// A full set admits only some of the blocks that miss. A query that reads more than the cache holds therefore neither
// evicts what is used often, nor pays for copies that it would evict itself.
type Cache struct{ sets []cacheSet }

type cacheSet struct {
	mutex sync.Mutex
	// tags is 0 for an unused way.
	tags   [wayCount]uint64
	blocks [wayCount]*[Size]byte
	// referenced has a bit for each way that was read since the CLOCK hand passed it.
	referenced, hand, missWeight uint8
}

// NewCache returns a cache that allocates up to about byteCount bytes as it fills.
func NewCache(byteCount int64) *Cache {
	return &Cache{sets: make([]cacheSet, max(1, byteCount/(wayCount*Size)))}
}

// findSet gives adjacent blocks adjacent sets, which the processor prefetches.
func (c *Cache) findSet(tag uint64) *cacheSet {
	const goldenRatio, adjacentCount = 0x9e3779b97f4a7c15, 32
	first, _ := bits.Mul64(tag/adjacentCount*goldenRatio, uint64(len(c.sets)))
	return &c.sets[uint32(first+tag%adjacentCount)%uint32(len(c.sets))]
}

// copyBlock fills target from the block's bytes at offset, and reports whether the block is cached.
func (c *Cache) copyBlock(target []byte, tag uint64, offset int) bool {
	set := c.findSet(tag)
	set.mutex.Lock()
	way := slices.Index(set.tags[:], tag)
	if way >= 0 {
		copy(target, set.blocks[way][offset:])
		set.referenced |= 1 << way
	}
	set.mutex.Unlock()
	return way >= 0
}

// offerBlock may store a copy of a block that has missed.
func (c *Cache) offerBlock(tag uint64, contents []byte, weight uint8) {
	set := c.findSet(tag)
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if slices.Contains(set.tags[:], tag) {
		return
	}
	way := slices.Index(set.tags[:], 0)
	if way < 0 {
		if set.missWeight += weight; set.missWeight < replacementWeight {
			return
		}
		way = int(set.hand)
		set.missWeight, set.hand = 0, (set.hand+1)%wayCount
		if set.referenced&(1<<way) != 0 {
			set.referenced &^= 1 << way
			return
		}
	}
	if set.blocks[way] == nil {
		set.blocks[way] = new([Size]byte)
	}
	set.tags[way], set.referenced = tag, set.referenced|1<<way
	copy(set.blocks[way][:], contents)
}

func (c *Cache) removeBlock(tag uint64) {
	set := c.findSet(tag)
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if way := slices.Index(set.tags[:], tag); way >= 0 {
		set.tags[way] = 0
		set.referenced &^= 1 << way
	}
}
