package splitter

import (
	"context"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tablesplit/tablesplit/internal/cluster/controller"
	"github.com/tablesplit/tablesplit/internal/server/admin"
)

// statusCollector exports the cluster's Status. One splitter does so at a time: the coordinator, or before `start` the first.
type statusCollector struct{ service *Service }

// Describe sends nothing, which makes the collector unchecked: its series come and go with the lease.
func (statusCollector) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (c statusCollector) Collect(output chan<- prometheus.Metric) {
	s := c.service
	exporter := s.Controller.Router().Routes().Splitters[0].Name
	if state := s.getState(); state.IsStarted {
		exporter = state.Leases[controller.CoordinatorLease].Node
	}
	if exporter != s.NodeName {
		return
	}
	status := s.buildStatus(context.Background())
	// label is nothing, or a name and a value.
	add := func(name, help string, value float64, label ...string) {
		half := len(label) / 2
		output <- prometheus.MustNewConstMetric(prometheus.NewDesc("tablesplit_"+name, help, label[:half], nil), prometheus.GaugeValue, value, label[half:]...)
	}
	add("phase", "1 for the split's phase.", 1, "phase", string(status.Phase))
	add("problems", "Problems that status lists.", float64(len(status.Problems)))
	add("writes_per_second", "Application writes on all write sides.", status.WritesPerSecond)
	add("echoed_changes", "Changes that came back to a store; must stay 0.", float64(status.EchoedChangeCount))
	add("copy_fraction", "Copied part of the table, from 0 to 1.", status.Copy.Fraction)
	add("copy_rows_per_second", "Current rate of the copy.", status.Copy.RowsPerSecond)
	add("copy_paused", "1 while the operator has paused the copy.", convertToGaugeValue(status.Copy.IsPaused))
	add("cutover_safe", "1 if a cutover would be allowed now.", convertToGaugeValue(status.Cutover.IsSafe))
	add("rollback_safe", "1 if a rollback would be allowed now.", convertToGaugeValue(status.Rollback.IsSafe))
	add("shards_cut_over", "Shards that are their own write side.", float64(countCutOver(status)))
	if status.LastVerify != nil {
		add("verify_passed", "1 if the last verify passed.", convertToGaugeValue(status.LastVerify.HasPassed))
		add("verify_timestamp_seconds", "When the last verify ended.", float64(status.LastVerify.Time.Unix()))
	}
	for _, shard := range status.Shards {
		add("shard_cut_over", "1 if the shard is its own write side.", convertToGaugeValue(shard.WriteSide == admin.WriteSideShard), "shard", strconv.Itoa(shard.Shard))
	}
	for _, sink := range status.Sinks {
		add("sink_lag_seconds", "Age of the oldest change that the sink lacks.", sink.LagSeconds, "sink", sink.Name)
		add("sink_complete", "1 if the sink has every row.", convertToGaugeValue(sink.IsComplete), "sink", sink.Name)
		add("sink_failing", "1 if the sink is unreachable or its stream fails.", convertToGaugeValue(sink.Error != ""), "sink", sink.Name)
		add("sink_held_rows", "Rows that a constraint keeps out of the sink's table.",
			float64(sink.Statistics.HeldRowCount), "sink", sink.Name)
		add("sink_tombstones", "Tombstones that are not yet collected.", float64(sink.Statistics.TombstoneCount), "sink", sink.Name)
		add("sink_receipts", "Stored request ids.", float64(sink.Statistics.ReceiptCount), "sink", sink.Name)
		add("sink_log_bytes", "Size of the store's change log.", float64(sink.Statistics.LogBytes), "sink", sink.Name)
	}
	for _, log := range status.Logs {
		if log.RetentionMarginSeconds != nil {
			add("retention_margin_seconds", "Time until the log would drop a record that a stopped sink needs.", *log.RetentionMarginSeconds, "log", log.Name)
		}
	}
	for _, node := range status.Nodes {
		add("node_up", "1 if the controller hears from the node.", convertToGaugeValue(node.IsAlive), "node", node.Name)
	}
}

func convertToGaugeValue(value bool) float64 {
	if value {
		return 1
	}
	return 0
}
