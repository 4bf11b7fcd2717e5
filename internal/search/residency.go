package search

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tablesplit/tablesplit/internal/residency"
)

// Every page of a mapped segment that a query or a scan touches stays in the process's resident set, which would so grow
// with the rows. Dropping a mapping's pages leaves them in the page cache, where the kernel can reclaim them.
const (
	residencyInterval = 100 * time.Millisecond
	// residentPercent is the share of Options.MemoryBytes for mapped pages.
	residentPercent = 25
)

// limitResidentPages drops the pages of one file after another, while the process has more mapped than its budget.
func (e *Engine) limitResidentPages(ctx context.Context) {
	ticker := time.NewTicker(residencyInterval)
	defer ticker.Stop()
	for limit := e.options.MemoryBytes * residentPercent / 100; limit > 0; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		if getResidentFileBytes() > limit {
			e.mappings.dropPages(int(limit/8), func() bool { return getResidentFileBytes() > limit*3/4 })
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
	// files has the function that ends the watch of each file.
	files map[*segmentFile]func()
	watch modificationWatch
}

func (s *mappingSet) add(file *segmentFile) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.files[file] = s.watch.watchFile(file.directory.getSegmentPath(file.number))
}

func (s *mappingSet) remove(file *segmentFile) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.files[file]()
	delete(s.files, file)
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
			_ = unix.Madvise(file.data, unix.MADV_DONTNEED) // After a failure the pages only stay.
		}
		s.mutex.Unlock()
	}
}
