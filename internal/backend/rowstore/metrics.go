package rowstore

import (
	"github.com/cockroachdb/pebble/v2"
	"github.com/prometheus/client_golang/prometheus"
)

// metrics is a prometheus.Collector of the engine's counters and of gauges that it reads on demand.
type metrics struct {
	engine *Engine

	applySeconds                            prometheus.Histogram
	cacheHits, cacheMisses                  prometheus.Counter
	ingestedRows, scannedRows, comparedRows prometheus.Counter
	collectedTombstones                     prometheus.Counter
	collectors                              []prometheus.Collector
}

func newMetrics(engine *Engine) *metrics {
	m := &metrics{engine: engine}
	addCounter := func(name, help string) prometheus.Counter {
		counter := prometheus.NewCounter(prometheus.CounterOpts{Name: "tablesplit_rowstore_" + name, Help: help})
		m.collectors = append(m.collectors, counter)
		return counter
	}
	m.cacheHits = addCounter("row_cache_hits_total", "Rows that a write found in the row cache or knew to be absent.")
	m.cacheMisses = addCounter("row_cache_misses_total", "Rows that a write looked up in the layers.")
	m.ingestedRows = addCounter("ingested_rows_total", "Rows ingested from chunks.")
	m.scannedRows = addCounter("scanned_rows_total", "Rows sent by scans and exports.")
	m.comparedRows = addCounter("compared_rows_total", "Rows read back for verification.")
	m.collectedTombstones = addCounter("collected_tombstones_total", "Tombstones deleted below the floor.")
	m.applySeconds = prometheus.NewHistogram(prometheus.HistogramOpts{
		Name: "tablesplit_rowstore_apply_seconds", Help: "Time to apply one batch of committed commands.", Buckets: prometheus.ExponentialBuckets(25e-6, 4, 9),
	})
	m.collectors = append(m.collectors, m.applySeconds)
	if engine.options.Metrics != nil {
		engine.options.Metrics.MustRegister(m)
	}
	return m
}

func (m *metrics) unregister() {
	if m.engine.options.Metrics != nil {
		m.engine.options.Metrics.Unregister(m)
	}
}

var (
	diskBytesDescription      = prometheus.NewDesc("tablesplit_rowstore_disk_bytes", "Disk space by part: live, base or log.", []string{"part"}, nil)
	writtenBytesDescription   = prometheus.NewDesc("tablesplit_rowstore_written_bytes_total", "Bytes that flushes and compactions wrote.", []string{"layer"}, nil)
	compactionDebtDescription = prometheus.NewDesc("tablesplit_rowstore_compaction_debt_bytes", "Estimated bytes left to compact.", []string{"layer"}, nil)
	readDepthDescription      = prometheus.NewDesc("tablesplit_rowstore_read_amplification", "Sorted runs that a read may consult.", []string{"layer"}, nil)
	tombstonesDescription     = prometheus.NewDesc("tablesplit_rowstore_tombstones", "Tombstones not collected yet.", nil, nil)
	receiptsDescription       = prometheus.NewDesc("tablesplit_rowstore_receipts", "Stored results of requests.", nil, nil)
)

func (m *metrics) Describe(output chan<- *prometheus.Desc) { prometheus.DescribeByCollect(m, output) }

func (m *metrics) Collect(output chan<- prometheus.Metric) {
	for _, collector := range m.collectors {
		collector.Collect(output)
	}
	for name, layer := range map[string]*pebble.DB{"live": m.engine.live, "base": m.engine.base} {
		current := layer.Metrics()
		// Pebble 2.1.7 starts the local size at 0 when it opens existing blob files. Every file is local.
		current.BlobFiles.Local.LiveSize = current.BlobFiles.LiveSize
		var writtenBytes uint64
		for i := range current.Levels {
			level := &current.Levels[i]
			writtenBytes += level.TableBytesFlushed + level.TableBytesCompacted + level.BlobBytesFlushed + level.BlobBytesCompacted
		}
		output <- prometheus.MustNewConstMetric(diskBytesDescription, prometheus.GaugeValue, float64(current.DiskSpaceUsage()), name)
		output <- prometheus.MustNewConstMetric(writtenBytesDescription, prometheus.CounterValue, float64(writtenBytes), name)
		output <- prometheus.MustNewConstMetric(compactionDebtDescription, prometheus.GaugeValue, float64(current.Compact.EstimatedDebt), name)
		output <- prometheus.MustNewConstMetric(readDepthDescription, prometheus.GaugeValue, float64(current.ReadAmp()), name)
	}
	var logBytes, tombstoneCount, receiptCount int64
	for _, t := range m.engine.listTables() {
		current := t.view.Load()
		_, byteCount := current.log.GetExtent()
		logBytes, tombstoneCount, receiptCount = logBytes+byteCount, tombstoneCount+current.tombstoneCount, receiptCount+current.countReceipts()
	}
	output <- prometheus.MustNewConstMetric(diskBytesDescription, prometheus.GaugeValue, float64(logBytes), "log")
	output <- prometheus.MustNewConstMetric(tombstonesDescription, prometheus.GaugeValue, float64(tombstoneCount))
	output <- prometheus.MustNewConstMetric(receiptsDescription, prometheus.GaugeValue, float64(receiptCount))
}
