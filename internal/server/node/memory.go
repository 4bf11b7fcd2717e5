package node

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/tablesplit/tablesplit/internal/backend/search"
	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/system/process/residency"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

// The division of a node's budget. journal/memory-budget.md has the measurements.
const (
	// baseHeapBytes is the part of config.BaseMemory for the Go heap. The rest is for the executable and thread stacks.
	baseHeapBytes = 64 << 20
	// The row store, the index and the splitter each get an equal share of the remainder, and use these parts of it.
	rowStoreEnginePercent = 66
	rowStoreHeapPercent   = 22
	indexHeapPercent      = 30
	splitterHeapPercent   = 80
	// pebbleHeapPercent is the part of the row store's share that moves to the Go heap in a build without cgo.
	pebbleHeapPercent = 30
	// The Raft log's cache and the proposals that are not applied yet are limited to these fractions of the budget.
	raftCacheDivisor, raftPendingDivisor = 32, 8
	maxRaftCacheBytes                    = 64 << 20
	maxRaftPendingBytes                  = 256 << 20
)

const (
	heapLimitInterval = 500 * time.Millisecond
	// minHeapGrowthBytes is the least that the heap may grow between two collections.
	minHeapGrowthBytes = 16 << 20
	gcPercent          = 400
	// The C allocator is trimmed at most every trimInterval, while RSS is above trimPercent of the budget.
	trimInterval = 500 * time.Millisecond
	trimPercent  = 88
)

// memoryBudget is the division of a node's `memory`, in bytes.
type memoryBudget struct {
	total config.ByteSize
	// roleBytes is the share of each of the node's row store, index and splitter.
	roleBytes int64
	// rowStoreBytes is the part of the row store's share for its caches and memtables.
	rowStoreBytes int64
	// heapBytes is the limit of the Go runtime. It leaves room for what the storage engines allocate outside it.
	heapBytes                        int64
	raftCacheBytes, raftPendingBytes int64
}

func divideMemory(memory config.ByteSize, self *config.Node, usesCgo bool) memoryBudget {
	roleBytes := int64(memory-config.BaseMemory) / int64(max(self.CountMemoryShares(), 1))
	heapPercent := int64(0)
	if hasRowStore(self) {
		if heapPercent += rowStoreHeapPercent; !usesCgo {
			heapPercent += pebbleHeapPercent
		}
	}
	if self.HasRole(config.RoleSearch) {
		heapPercent += indexHeapPercent + search.CachePercent
	}
	if self.HasRole(config.RoleSplitter) || heapPercent == 0 {
		heapPercent += splitterHeapPercent
	}
	return memoryBudget{
		total:     memory,
		roleBytes: roleBytes, rowStoreBytes: roleBytes * rowStoreEnginePercent / 100, heapBytes: baseHeapBytes + roleBytes*heapPercent/100,
		raftCacheBytes: min(int64(memory)/raftCacheDivisor, maxRaftCacheBytes), raftPendingBytes: min(int64(memory)/raftPendingDivisor, maxRaftPendingBytes),
	}
}

func hasRowStore(self *config.Node) bool {
	return self.HasRole(config.RoleSource) || self.HasRole(config.RoleShard)
}

// limitHeap holds the heap at its share of the budget, unless the live objects alone come close to that.
// The collector would then run without pause, and slow the node just when it has a backlog to work off.
// GOGC and GOMEMLIMIT take precedence.
func (n *node) limitHeap(ctx context.Context) {
	// A proxy's memory is its clients' stacks and buffers, whose size the garbage should not multiply.
	if os.Getenv("GOGC") == "" && !isProxyOnly(n.self) {
		debug.SetGCPercent(gcPercent)
	}
	for os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(max(n.memory.heapBytes, computeMinHeapLimit()))
		if !wait.Sleep(ctx, heapLimitInterval) {
			return
		}
	}
}

// limitAllocator trims the C allocator while the node is near its budget. Pebble allocates its blocks on whichever thread
// runs a goroutine, and glibc keeps each thread's arena at its peak size, so together they grow to several times the block cache.
// Fewer arenas would prevent that, but their locks halve the speed of a verify on 32 cores.
func (n *node) limitAllocator(ctx context.Context) {
	configureAllocator()
	for hasRowStore(n.self) && wait.Sleep(ctx, trimInterval) {
		if residency.ReadBytes() > int64(n.memory.total)*trimPercent/100 {
			trimAllocator()
		}
	}
}

// computeMinHeapLimit returns the limit that lets the live objects grow by half before the next collection.
func computeMinHeapLimit() int64 {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/objects:bytes"},
		{Name: "/memory/classes/heap/free:bytes"}, {Name: "/memory/classes/heap/released:bytes"},
	}
	metrics.Read(samples)
	liveBytes, overheadBytes := int64(samples[0].Value.Uint64()), int64(samples[1].Value.Uint64())
	// What remains is stacks, metadata and fragmentation, which count toward the limit too.
	for _, sample := range samples[2:] {
		overheadBytes -= int64(sample.Value.Uint64())
	}
	return overheadBytes + liveBytes + max(liveBytes/2, minHeapGrowthBytes)
}
