package route

import (
	"hash/maphash"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
)

const (
	cachePartitionCount = 16
	// maxTextBytes keeps the offsets within 32 bits. PostgreSQL's own limit is the same.
	maxTextBytes = 1 << 30
	// maxPooledBytes is the largest shape whose buffers are kept.
	maxPooledBytes = 1 << 16
	// largeTextBytes is the length from which texts are parsed one at a time. A tree takes up to 100 times its text.
	largeTextBytes = 1 << 18
)

// Planner plans texts, and caches the plans of the latest Catalog by shape. It is safe for concurrent use.
type Planner struct {
	seed               maphash.Seed
	maxGenerationBytes int
	cache              atomic.Pointer[planCache]
	buffers            sync.Pool
	largeTextMutex     sync.Mutex
}

type planCache struct {
	catalog    *Catalog
	partitions [cachePartitionCount]cachePartition
}

// cachePartition approximates LRU by two generations. A hit in previous moves the entry to current.
type cachePartition struct {
	mutex             sync.Mutex
	current, previous map[uint64]*cacheEntry
	currentBytes      int
}

type cacheEntry struct {
	// key is the shape, followed by the search path.
	key   string
	plans []*Plan
}

type scanBuffers struct {
	key   []byte
	holes []token
}

// NewPlanner returns a Planner whose cache holds at most maxBytes.
func NewPlanner(maxBytes int) *Planner {
	p := &Planner{seed: maphash.MakeSeed(), maxGenerationBytes: maxBytes / cachePartitionCount / 2}
	p.buffers.New = func() any { return &scanBuffers{} }
	p.cache.Store(&planCache{})
	return p
}

// PlanText plans the text of a Query or Parse message.
func (p *Planner) PlanText(catalog *Catalog, environment Environment, text string) *Query {
	if strings.HasPrefix(text, wrappedInsertPrefix) {
		if query := p.planWrappedInsert(catalog, environment, text); query != nil {
			return query
		}
	}
	query := &Query{Text: text, lexedText: maskTrailingBytes(text, environment.Encoding), catalog: catalog, environment: environment}
	query.Statements = query.firstStatement[:0]
	for _, plan := range p.findPlans(query) {
		query.Statements = append(query.Statements, Statement{Plan: plan, query: query})
	}
	return query
}

// findPlans also sets query.holes.
func (p *Planner) findPlans(query *Query) []*Plan {
	if len(query.Text) > maxTextBytes || strings.IndexByte(query.Text, 0) >= 0 {
		return []*Plan{{Kind: Refused, Refusal: errTooLarge}}
	}
	buffers := p.buffers.Get().(*scanBuffers)
	key, holes := scanShape(query.newLexer(), buffers.key[:0], buffers.holes[:0])
	query.holes = append(query.firstHoles[:0], holes...)
	key = append(append(key, 0, 0), query.environment.SearchPath...)
	key = append(append(key, 0), query.environment.User...)
	key = append(append(key, 0), query.environment.TemporaryNames...)
	key = append(append(key, 0), query.environment.TextSearchConfiguration...)
	if query.environment.TransformsNullEquals {
		key = append(key, 1)
	}
	if mayHaveOneEqualsZero(query.Text) {
		key = append(key, 0)
	}
	if len(key) <= maxPooledBytes {
		buffers.key, buffers.holes = key, holes
		defer p.buffers.Put(buffers)
	}

	hash := maphash.Bytes(p.seed, key)
	partition := &p.getCache(query.catalog).partitions[hash%cachePartitionCount]
	partition.mutex.Lock()
	entry, isCurrent := partition.current[hash]
	if !isCurrent {
		entry = partition.previous[hash]
	}
	partition.mutex.Unlock()
	if entry == nil || entry.key != string(key) {
		if len(query.Text) >= largeTextBytes {
			p.largeTextMutex.Lock()
			defer p.largeTextMutex.Unlock()
		}
		entry, isCurrent = &cacheEntry{key: string(key), plans: buildPlans(query)}, false
	}
	if !isCurrent && !slices.ContainsFunc(entry.plans, func(plan *Plan) bool { return plan.dependsOnHoles }) {
		partition.store(hash, entry, p.maxGenerationBytes)
	}
	return entry.plans
}

func (p *Planner) getCache(catalog *Catalog) *planCache {
	cache := p.cache.Load()
	if cache.catalog != catalog {
		cache = &planCache{catalog: catalog}
		p.cache.Store(cache)
	}
	return cache
}

func (p *cachePartition) store(hash uint64, entry *cacheEntry, maxBytes int) {
	size := len(entry.key)
	for _, plan := range entry.plans {
		size += plan.getSize()
	}
	if size > maxBytes {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.current == nil || p.currentBytes+size > maxBytes {
		p.current, p.previous, p.currentBytes = map[uint64]*cacheEntry{}, p.current, 0
	}
	p.current[hash] = entry
	p.currentBytes += size
}

// getSize estimates the bytes that the plan keeps allocated.
func (p *Plan) getSize() int {
	const fixedSize, entrySize = 512, 64
	entryCount := cap(p.keys) + cap(p.assignedKeys) + cap(p.arguments) + cap(p.rewrites)
	for _, lookup := range slices.Concat(p.lookups, p.writtenValues) {
		for _, values := range lookup.values {
			entryCount += 2 + cap(values)
		}
	}
	size := fixedSize + len(p.Shape) + entrySize*entryCount
	if p.prepared != nil {
		size += p.prepared.getSize()
	}
	return size
}
