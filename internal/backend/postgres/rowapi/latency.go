package rowapi

import (
	"sync"
	"time"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/stats"
	"github.com/tablesplit/tablesplit/internal/system/histogram"
)

// latencyWindow collects the longest wait in each write group. The splitter reads their percentile from the database.
type latencyWindow struct {
	mutex     sync.Mutex
	start     time.Time
	latencies histogram.Histogram
}

func (w *latencyWindow) add(latency time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.latencies.Add(latency)
}

// takeReport returns the 99th percentile and starts a new window, unless the present one is too short.
func (w *latencyWindow) takeReport() (latency time.Duration, isDue bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.latencies.Count == 0 || time.Since(w.start) < stats.RateInterval/2 {
		return 0, false
	}
	latency, w.start = w.latencies.GetQuantile(0.99), time.Now()
	w.latencies.Reset()
	return latency, true
}
