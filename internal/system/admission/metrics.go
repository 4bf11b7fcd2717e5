package admission

import "github.com/prometheus/client_golang/prometheus"

func describeMetric(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc("tablesplit_admission_"+name, help, labels, nil)
}

var (
	rateDescription      = describeMetric("rate_limit", "What background work may use per second.", "resource")
	useDescription       = describeMetric("admitted_total", "What background work has used.", "resource")
	delayDescription     = describeMetric("delay_seconds", "The p99 of a delay in the last 50 ms.", "signal")
	targetDescription    = describeMetric("target_seconds", "The delay above which background work slows.", "signal")
	congestedDescription = describeMetric("congested_seconds_total", "Time in which a delay was above its target.")
)

// Describe implements prometheus.Collector.
func (c *Controller) Describe(output chan<- *prometheus.Desc) {
	prometheus.DescribeByCollect(c, output)
}

// Collect implements prometheus.Collector.
func (c *Controller) Collect(output chan<- prometheus.Metric) {
	for _, metric := range c.listMetrics() {
		output <- metric
	}
}

func (c *Controller) listMetrics() (metrics []prometheus.Metric) {
	add := func(description *prometheus.Desc, kind prometheus.ValueType, value float64, labels ...string) {
		metrics = append(metrics, prometheus.MustNewConstMetric(description, kind, value, labels...))
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	add(congestedDescription, prometheus.CounterValue, c.congestedTime.Seconds())
	for kind, name := range signalNames {
		add(delayDescription, prometheus.GaugeValue, c.signals[kind].delay.Seconds(), name)
		add(targetDescription, prometheus.GaugeValue, c.signals[kind].target.Seconds(), name)
	}
	for limited, name := range resourceNames {
		limiter := c.limiters[limited]
		limiter.mutex.Lock()
		add(rateDescription, prometheus.GaugeValue, limiter.rate, name)
		add(useDescription, prometheus.CounterValue, limiter.totalUse, name)
		limiter.mutex.Unlock()
	}
	return metrics
}
