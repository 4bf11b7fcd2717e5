package bench

import (
	"time"

	"github.com/tablesplit/tablesplit/internal/system/histogram"
)

func summarizeLatency(h *histogram.Histogram) Latency {
	return Latency{
		Count: h.Count, P50: toMilliseconds(h.GetQuantile(0.5)), P99: toMilliseconds(h.GetQuantile(0.99)),
		P999: toMilliseconds(h.GetQuantile(0.999)), Max: toMilliseconds(h.Max),
	}
}

func toMilliseconds(duration time.Duration) float64 { return float64(duration.Microseconds()) / 1000 }
