package node

/*
#include <stdlib.h>
#ifdef __GLIBC__
#include <malloc.h>

// Pebble allocates its blocks and memtables with malloc, on whichever thread runs a goroutine. By default glibc gives each
// thread an arena, and each arena keeps its peak size, so together they grow to several times the block cache.
// The arena limit must be set before the Go runtime starts its threads. The environment takes precedence.
__attribute__((constructor)) static void configure_allocator(void) {
	if (getenv("MALLOC_ARENA_MAX") == NULL) {
		mallopt(M_ARENA_MAX, 2);
		// Fixed thresholds do not rise to the size of a freed memtable.
		mallopt(M_MMAP_THRESHOLD, 1 << 20);
		mallopt(M_TRIM_THRESHOLD, 4 << 20);
	}
}
#endif
*/
import "C"

// hasCgo reports whether Pebble's block cache and memtables are outside the Go heap.
const hasCgo = true
