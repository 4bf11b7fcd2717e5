package background

import (
	"runtime"
	"sync"
	"time"
)

// shrinkInterval is how long a processor stays reserved without work. Each change stops the world for an instant.
const shrinkInterval = 2 * time.Second

// reservation keeps GOMAXPROCS above its foreground value by the number of running calls of Run. A thread that the kernel
// has preempted keeps its processor, and foreground goroutines must not wait for that. The processors are not kept
// for good, because the scheduler wakes a thread for each idle one, which costs a busy node a third more CPU.
type reservation struct {
	mutex sync.Mutex
	// foregroundCount is 0 if GOMAXPROCS is left alone.
	foregroundCount int
	// peakCount is the highest runningCount since the last shrink.
	reservedCount, runningCount, peakCount int
}

var processors reservation

// Configure lets slotCount calls of Run execute at a time, each on a processor of its own. Call it once, before any Run.
func Configure(slotCount int) {
	slots = make(chan struct{}, slotCount)
	processors.foregroundCount = runtime.GOMAXPROCS(0)
}

func (r *reservation) add(delta int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.runningCount += delta
	r.peakCount = max(r.peakCount, r.runningCount)
	if r.foregroundCount > 0 && r.runningCount > r.reservedCount {
		if r.reservedCount == 0 {
			time.AfterFunc(shrinkInterval, r.shrink)
		}
		r.setReserved(r.runningCount)
	}
}

func (r *reservation) shrink() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.setReserved(r.peakCount)
	if r.peakCount = r.runningCount; r.reservedCount > 0 {
		time.AfterFunc(shrinkInterval, r.shrink)
	}
}

func (r *reservation) setReserved(count int) {
	r.reservedCount = count
	runtime.GOMAXPROCS(r.foregroundCount + count)
}
