package search

import (
	"maps"
	"slices"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
)

// metrics is the engine's prometheus.Collector.
type metrics struct {
	engine                                      *Engine
	querySeconds                                prometheus.Histogram
	changes, rewrittenRows, stallSeconds        prometheus.Counter
	rows, tombstones, segments, runs, diskBytes *prometheus.Desc
}

func newMetrics(engine *Engine) *metrics {
	const prefix = "tablesplit_search_"
	newCounter := func(name, help string) prometheus.Counter {
		return prometheus.NewCounter(prometheus.CounterOpts{Name: prefix + name, Help: help})
	}
	newGauge := func(name, help string) *prometheus.Desc {
		return prometheus.NewDesc(prefix+name, help, []string{"partition"}, nil)
	}
	return &metrics{
		engine: engine,
		querySeconds: prometheus.NewHistogram(prometheus.HistogramOpts{
			Name: prefix + "query_seconds", Help: "Time to evaluate a query on one partition.", Buckets: prometheus.ExponentialBuckets(1e-4, 2, 15),
		}),
		changes:       newCounter("changes_total", "Streamed row changes applied."),
		rewrittenRows: newCounter("rewritten_rows_total", "Rows written to segments by flushes and merges."),
		stallSeconds:  newCounter("stall_seconds_total", "Time that Apply waited for flushes."),
		rows:          newGauge("rows", "Live rows."),
		tombstones:    newGauge("tombstones", "Tombstones that are not yet collected."),
		segments:      newGauge("segments", "Segments."),
		runs:          newGauge("runs", "Sorted runs, each of which a key lookup may probe."),
		diskBytes:     newGauge("disk_bytes", "Size of the segments."),
	}
}

func (m *metrics) Describe(descriptions chan<- *prometheus.Desc) {
	for _, description := range []*prometheus.Desc{
		m.querySeconds.Desc(), m.changes.Desc(), m.rewrittenRows.Desc(), m.stallSeconds.Desc(), m.rows, m.tombstones, m.segments, m.runs, m.diskBytes,
	} {
		descriptions <- description
	}
}

func (m *metrics) Collect(samples chan<- prometheus.Metric) {
	for _, metric := range []prometheus.Metric{m.querySeconds, m.changes, m.rewrittenRows, m.stallSeconds} {
		samples <- metric
	}
	m.engine.mutex.Lock()
	partitions := slices.Collect(maps.Values(m.engine.partitions))
	m.engine.mutex.Unlock()
	for _, p := range partitions {
		size := p.measureSize()
		for description, value := range map[*prometheus.Desc]int64{
			m.rows: size.rowCount, m.tombstones: size.tombstoneCount, m.segments: size.segmentCount, m.runs: size.runCount, m.diskBytes: size.diskBytes,
		} {
			samples <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, float64(value), strconv.Itoa(p.number))
		}
	}
}
