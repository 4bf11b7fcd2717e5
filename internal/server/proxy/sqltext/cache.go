package sqltext

import (
	"hash/maphash"
	"sync"
	"sync/atomic"
)

const cachePartitionCount = 16

// Cache holds classifications by their text, within a limit of bytes. It is safe for concurrent use.
//
// A text is stored when it is seen for the second time, so that texts with literals, which rarely repeat, neither
// displace the others nor outlive a garbage collection.
type Cache struct {
	seed               maphash.Seed
	maxGenerationBytes int
	recentHashes       [1 << 14]atomic.Uint64
	partitions         [cachePartitionCount]cachePartition
}

// cachePartition approximates LRU by two generations. When current is full it becomes previous, and a hit in previous
// moves the entry to current.
type cachePartition struct {
	mutex             sync.Mutex
	current, previous map[uint64]*Statement
	currentBytes      int
}

// NewCache returns a Cache that holds at most maxBytes.
func NewCache(maxBytes int) *Cache {
	return &Cache{seed: maphash.MakeSeed(), maxGenerationBytes: maxBytes / cachePartitionCount / 2}
}

// Classify returns the classification of text, which it does not retain.
func (c *Cache) Classify(text []byte) *Statement {
	hash := maphash.Bytes(c.seed, text)
	partition := &c.partitions[hash%cachePartitionCount]
	partition.mutex.Lock()
	statement, isCurrent := partition.current[hash]
	if !isCurrent {
		statement = partition.previous[hash]
	}
	partition.mutex.Unlock()
	if statement == nil || statement.Text != string(text) {
		statement, isCurrent = Classify(string(text)), false
		if c.recentHashes[hash/cachePartitionCount%uint64(len(c.recentHashes))].Swap(hash) != hash {
			return statement
		}
	}
	if !isCurrent {
		partition.store(hash, statement, c.maxGenerationBytes)
	}
	return statement
}

func (p *cachePartition) store(hash uint64, statement *Statement, maxBytes int) {
	size := statement.getSize()
	if size > maxBytes {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.current == nil || p.currentBytes+size > maxBytes {
		p.current, p.previous, p.currentBytes = map[uint64]*Statement{}, p.current, 0
	}
	p.current[hash] = statement
	p.currentBytes += size
}
