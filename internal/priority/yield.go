package priority

import (
	"bytes"
	"os"
	"strconv"
	"sync/atomic"
	"time"
)

// Once most cores are busy, the kernel stops looking for an idle one, and queues the write side's threads behind each other
// whatever their priority. So bulk work pauses while the machine has too many runnable threads. See journal/priority.md.
const (
	maxRunnablePerCore = 1.2
	// The clock is read once per yieldRowCount rows.
	yieldRowCount = 512
	// Up to maxPauseCount pauses follow at least minWorkDuration of work, which bounds the slowdown under another program's load.
	minWorkDuration = 500 * time.Microsecond
	maxPauseCount   = 4
	pauseDuration   = time.Millisecond
)

// loadGauge reads the number of runnable threads on the machine.
type loadGauge struct {
	// file has the format of /proc/loadavg.
	file             *os.File
	maxRunnableCount int
}

// machineLoad is nil while bulk work does not yield.
var machineLoad atomic.Pointer[loadGauge]

// EnableYielding makes bulk work pause while the machine is overloaded. It has an effect only on Linux.
func EnableYielding() {
	// The count is for the whole machine, so the cores are not those that runtime.NumCPU allows.
	statistics, _ := os.ReadFile("/proc/stat")
	coreCount := bytes.Count(statistics, []byte("\ncpu"))
	if file, err := os.Open("/proc/loadavg"); err == nil {
		machineLoad.Store(&loadGauge{file: file, maxRunnableCount: int(maxRunnablePerCore * float64(coreCount))})
	}
}

// isOverloaded reports false if the count cannot be read.
func (g *loadGauge) isOverloaded() bool {
	var buffer [64]byte
	length, _ := g.file.ReadAt(buffer[:], 0)
	// The fourth field is RUNNABLE/TOTAL.
	text, _, _ := bytes.Cut(buffer[:length], []byte("/"))
	runnableCount, _ := strconv.Atoi(string(text[bytes.LastIndexByte(text, ' ')+1:]))
	return runnableCount > g.maxRunnableCount
}

func yieldToMachine() {
	gauge := machineLoad.Load()
	for pauseCount := 0; gauge != nil && pauseCount < maxPauseCount && gauge.isOverloaded(); pauseCount++ {
		time.Sleep(pauseDuration)
	}
}

// Yielder lets one goroutine's long bulk work pause. The zero value is ready for use.
type Yielder struct {
	rowCount  int
	resumedAt time.Time
}

// AddRow is called for each row, with no mutex held that a request needs.
func (y *Yielder) AddRow() {
	if y.rowCount++; y.rowCount%yieldRowCount == 0 && time.Since(y.resumedAt) >= minWorkDuration {
		yieldToMachine()
		y.resumedAt = time.Now()
	}
}
