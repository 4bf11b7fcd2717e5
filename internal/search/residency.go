package search

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tablesplit/tablesplit/internal/residency"
	"github.com/tablesplit/tablesplit/internal/wait"
)

// Every page of a mapped segment that a query or a scan touches stays in the process's resident set, which would so grow
// with the rows. Dropping a mapping's pages leaves them in the page cache, where the kernel can reclaim them.
const (
	// The resident set is measured at busyResidencyInterval while it is above half of its share. Queries can map 15 GB/s.
	residencyInterval, busyResidencyInterval = 100 * time.Millisecond, 10 * time.Millisecond
	// residentPercent is the share of Options.MemoryBytes for mapped pages.
	residentPercent = 25
	// Above overrunPercent, queries map pages faster than one goroutine drops them, and so they drop their own.
	overrunPercent = 35
)

// limitResidentPages drops the pages of one file after another, while the process has more mapped than its budget.
func (e *Engine) limitResidentPages(ctx context.Context) {
	limit, interval := e.options.MemoryBytes*residentPercent/100, residencyInterval
	measureBytes := func() int64 {
		residentBytes := getResidentFileBytes()
		e.mappings.isOverrun.Store(residentBytes > e.options.MemoryBytes*overrunPercent/100)
		return residentBytes
	}
	for limit > 0 && wait.Sleep(ctx, interval) {
		residentBytes := measureBytes()
		if interval = residencyInterval; residentBytes > limit/2 {
			interval = busyResidencyInterval
		}
		if residentBytes > limit {
			e.mappings.dropPages(int(limit/8), func() bool { return measureBytes() > limit*3/4 })
		}
	}
}

func getResidentFileBytes() int64 {
	_, fileBytes := residency.ReadBytes()
	return fileBytes
}

// mappingSet is the mapped segment files of a node.
type mappingSet struct {
	// mutex is held while a mapping's pages are dropped, so that its addresses are not reused meanwhile.
	mutex sync.Mutex
	files map[*segmentFile]struct{}
	// isOverrun is whether the last measurement was above overrunPercent.
	isOverrun atomic.Bool
}

func (s *mappingSet) add(file *segmentFile) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.files[file] = struct{}{}
}

func (s *mappingSet) remove(file *segmentFile) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.files, file)
}

// finishRead is called by a query that holds a reference to file, after it has read a segment of it.
func (s *mappingSet) finishRead(file *segmentFile) {
	if s.isOverrun.Load() {
		file.dropPages()
	}
}

// dropPages removes the pages of a mapped file from the resident set. The same call would erase a file that is on the heap.
func (f *segmentFile) dropPages() {
	if f.isMapped {
		_ = unix.Madvise(f.data, unix.MADV_DONTNEED) // After a failure the pages only stay.
	}
}

// dropPages visits the files in random order, for as long as isNeeded holds.
// That costs more than dropping a small file, so it is called once per stepBytes of files.
func (s *mappingSet) dropPages(stepBytes int, isNeeded func() bool) {
	s.mutex.Lock()
	files := slices.Collect(maps.Keys(s.files))
	s.mutex.Unlock()
	visitedBytes := 0
	for _, file := range files {
		if visitedBytes >= stepBytes {
			if visitedBytes = 0; !isNeeded() {
				return
			}
		}
		visitedBytes += len(file.data)
		s.mutex.Lock()
		if _, isMapped := s.files[file]; isMapped {
			file.dropPages()
		}
		s.mutex.Unlock()
	}
}
