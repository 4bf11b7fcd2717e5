//go:build race

package bubble

import (
	"runtime"
	"sync"
)

var (
	mutex                         sync.Mutex
	bubbleCount, savedThreadCount int
)

// limitThreads sets GOMAXPROCS to 1 while any bubble runs. With several threads, the race detector of Go 1.26 aborts
// in a bubble with "CHECK failed: tsan_rtl.cpp". It finds races by the order of events, so it needs no second thread.
func limitThreads() (restore func()) {
	mutex.Lock()
	defer mutex.Unlock()
	if bubbleCount++; bubbleCount == 1 {
		savedThreadCount = runtime.GOMAXPROCS(1)
	}
	return func() {
		mutex.Lock()
		defer mutex.Unlock()
		if bubbleCount--; bubbleCount == 0 {
			runtime.GOMAXPROCS(savedThreadCount)
		}
	}
}
