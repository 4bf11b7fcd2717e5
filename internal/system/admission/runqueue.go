package admission

import (
	"bytes"
	"io"
	"os"
	"strconv"
	"time"
)

const (
	// The kernel's count includes threads that have just gone to sleep, so a core is idle up to this many per core.
	maxRunnablePerCore = 1.2
	// A quantum waits for about maxWait at most, which bounds the slowdown under another program's load.
	maxWait       = 4 * time.Millisecond
	pauseDuration = time.Millisecond
)

// RunQueue reads the number of runnable threads on the machine. Once most cores are busy, the kernel stops looking for
// an idle one, and queues the threads that serve requests behind each other, whatever their priority.
// A nil RunQueue always has an idle core.
type RunQueue struct {
	// file has the format of /proc/loadavg.
	file             io.ReaderAt
	maxRunnableCount int
}

// OpenRunQueue returns nil except on Linux.
func OpenRunQueue() *RunQueue {
	// The count is for the whole machine, so the cores are not only those that the process may use.
	statistics, _ := os.ReadFile("/proc/stat")
	coreCount := bytes.Count(statistics, []byte("\ncpu"))
	file, err := os.Open("/proc/loadavg")
	if err != nil {
		return nil
	}
	return &RunQueue{file: file, maxRunnableCount: max(int(maxRunnablePerCore*float64(coreCount)), coreCount+1)}
}

// isFull reports false if the count cannot be read.
func (q *RunQueue) isFull() bool {
	var buffer [64]byte
	length, _ := q.file.ReadAt(buffer[:], 0)
	// The fourth field is RUNNABLE/TOTAL.
	text, _, _ := bytes.Cut(buffer[:length], []byte("/"))
	runnableCount, _ := strconv.Atoi(string(text[bytes.LastIndexByte(text, ' ')+1:]))
	return runnableCount > q.maxRunnableCount
}

func (q *RunQueue) waitForIdleCore() {
	for start := time.Now(); q != nil && time.Since(start) < maxWait && q.isFull(); {
		time.Sleep(pauseDuration)
	}
}
