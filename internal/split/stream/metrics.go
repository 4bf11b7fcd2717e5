package stream

import "github.com/prometheus/client_golang/prometheus"

// metric is one figure derived from a T.
type metric[T any] struct {
	name, help string
	valueType  prometheus.ValueType
	getValue   func(*T) float64
}

var logMetrics = []metric[Status]{
	{"head_position", "Highest position of the log that the reader knows of.", prometheus.GaugeValue, func(s *Status) float64 { return float64(s.Head) }},
	{"memory_bytes", "Bytes of records queued in memory.", prometheus.GaugeValue, func(s *Status) float64 { return float64(s.MemoryBytes) }},
	{"spool_bytes", "Bytes of the spool in use.", prometheus.GaugeValue, func(s *Status) float64 { return float64(s.SpoolBytes) }},
	{"tailed_records_total", "Records read from the log.", prometheus.CounterValue, func(s *Status) float64 { return float64(s.TailedCount) }},
}

var sinkMetrics = []metric[SinkStatus]{
	{"lag_seconds", "Age of the oldest position that the sink has not applied.", prometheus.GaugeValue, func(s *SinkStatus) float64 { return s.Lag.Seconds() }},
	{"applied_records_total", "Records that the sink has passed.", prometheus.CounterValue, func(s *SinkStatus) float64 { return float64(s.AppliedCount) }},
	{"coalesced_records_total", "Superseded records that were not sent.", prometheus.CounterValue, func(s *SinkStatus) float64 { return float64(s.CoalescedCount) }},
	{"overflows_total", "Times that the sink fell behind the spool.", prometheus.CounterValue, func(s *SinkStatus) float64 { return float64(s.OverflowCount) }},
	{"rejoins_total", "Times that the sink fell behind the log and needed a repair.", prometheus.CounterValue, func(s *SinkStatus) float64 { return float64(s.RejoinCount) }},
}

// collector exports a Reader's Status at each scrape, so metrics cost nothing per record.
type collector struct {
	reader                            *Reader
	logDescriptions, sinkDescriptions []*prometheus.Desc
}

func describeMetrics[T any](metrics []metric[T], log string, labels ...string) []*prometheus.Desc {
	var descriptions []*prometheus.Desc
	for _, metric := range metrics {
		descriptions = append(descriptions, prometheus.NewDesc("tablesplit_stream_"+metric.name, metric.help, labels, prometheus.Labels{"log": log}))
	}
	return descriptions
}

// registerMetrics returns the function that undoes it.
func (r *Reader) registerMetrics() (unregister func()) {
	if r.options.Metrics == nil {
		return func() {}
	}
	log := r.options.Log.String()
	c := &collector{r, describeMetrics(logMetrics, log), describeMetrics(sinkMetrics, log, "sink")}
	if err := r.options.Metrics.Register(c); err != nil {
		r.logger.Warn("cannot register the reader's metrics", "error", err)
		return func() {}
	}
	return func() { r.options.Metrics.Unregister(c) }
}

// Describe implements prometheus.Collector.
func (c *collector) Describe(descriptions chan<- *prometheus.Desc) {
	for _, description := range c.logDescriptions {
		descriptions <- description
	}
	for _, description := range c.sinkDescriptions {
		descriptions <- description
	}
}

// Collect implements prometheus.Collector.
func (c *collector) Collect(metrics chan<- prometheus.Metric) {
	status := c.reader.GetStatus()
	for i, metric := range logMetrics {
		metrics <- prometheus.MustNewConstMetric(c.logDescriptions[i], metric.valueType, metric.getValue(&status))
	}
	for _, sink := range status.Sinks {
		for i, metric := range sinkMetrics {
			metrics <- prometheus.MustNewConstMetric(c.sinkDescriptions[i], metric.valueType, metric.getValue(&sink), sink.Name)
		}
	}
}
