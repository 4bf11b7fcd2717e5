package node

/*
#include <stdlib.h>
#ifdef __GLIBC__
#include <malloc.h>

// By default both thresholds rise to the size of a freed memtable, and malloc_trim does not shrink the end of an arena.
static void fix_thresholds(void) {
	mallopt(M_MMAP_THRESHOLD, 1 << 20);
	mallopt(M_TRIM_THRESHOLD, 2 << 20);
}

static void trim_arenas(void) { malloc_trim(0); }
#else
static void fix_thresholds(void) {}
static void trim_arenas(void) {}
#endif
*/
import "C"

// hasCgo reports whether Pebble's block cache and memtables are outside the Go heap.
const hasCgo = true

func configureAllocator() { C.fix_thresholds() }

// trimAllocator returns the C allocator's free pages to the system. It locks one arena at a time.
func trimAllocator() { C.trim_arenas() }
