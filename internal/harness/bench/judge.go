package bench

import (
	"time"

	"github.com/tablesplit/tablesplit/internal/harness/history"
	"github.com/tablesplit/tablesplit/internal/harness/workload"
)

// The bounds of a valid run.
const (
	maxLag        = 5 * time.Second
	maxWriteStall = 2 * time.Second
	// During bulk work, p99 may double or grow by p99Allowance, and stays under maxP99.
	p99Allowance = 10 * time.Millisecond
	maxP99       = 50 * time.Millisecond
	// maxTailMedian is the median latency in the last second above which a backlog has built up.
	maxTailMedian = 500 * time.Millisecond
	// lagProbeSlack is the time that a probe may need to notice a write that is visible.
	lagProbeSlack = time.Second
)

// judge fills in the report and decides whether the run is valid.
func (r *run) judge() {
	report := r.report
	line := &timeline{steps: r.steps, loadEnd: r.loadEnd, suspensions: r.suspensions}
	r.describeSteps(line)
	line.exemptions = listExemptions(r.listFaults(), time.Duration(report.CopySeconds*float64(time.Second)))
	measured := line.measure(r.generator.Log, r.generator.ListLagSamples())
	r.describeMeasurements(measured)
	line.describeWriteCosts(measured, report)
	r.describeCluster()

	anomalies := r.generator.Anomalies
	if report.EchoedChangeCount > 0 {
		anomalies.Add(history.Echo, "the sinks received %d changes from a log that was not their origin", report.EchoedChangeCount)
	}
	report.AnomalyCount, report.AnomalyCounts = anomalies.Count(), anomalies.CountByKind()
	report.Violations = append(report.Violations, anomalies.ListExamples()...)
	line.judgeTimeBounds(measured, report)
	judgeExpectations(r.Spec, report)
	report.IsValid = len(report.Violations) == 0
}

func (t *timeline) judgeTimeBounds(m *measurements, report *Report) {
	for class, name := range classNames {
		if count := m.unservedCounts[class]; count > 0 {
			report.addTimeViolation("%d %s requests were not served", count, name)
		}
		if median := m.judgedTail[class].GetQuantile(0.5); median > maxTailMedian {
			report.addTimeViolation("the run ends with a backlog: the median %s latency of its last second is %v", name, median)
		}
	}
	if worst := m.worstLag; worst.Visible-worst.Acknowledged > maxLag {
		report.addTimeViolation("the lag of shard %d in %v was %v for a write at %.1fs: the bound is %v",
			worst.Shard, worst.Sink, (worst.Visible - worst.Acknowledged).Round(time.Millisecond), worst.Acknowledged.Seconds(), maxLag)
	}
	if stall := m.judged[writeClass].Max; stall > maxWriteStall {
		report.addTimeViolation("a write scheduled at %.1fs took %v: the bound is %v", m.worstWrite.Scheduled.Seconds(), stall.Round(time.Millisecond), maxWriteStall)
	}
	for _, class := range []requestClass{writeClass, readClass} {
		if len(m.byStep) == 0 {
			break
		}
		baseline := m.byStep[0][class].GetQuantile(0.99)
		bound := max(2*baseline, baseline+p99Allowance)
		for period, during := range m.judgedByBulkPeriod {
			if p99 := during[class].GetQuantile(0.99); p99 > bound || p99 >= maxP99 {
				report.addTimeViolation("%s p99 %s is %v: the baseline of %v allows %v", classNames[class], period, p99, baseline, min(bound, maxP99))
			}
		}
	}
	for _, record := range t.steps {
		for _, failed := range record.failures {
			if !isExempt(t.exemptions, failed.interval) {
				report.addTimeViolation("%v at %.1fs had to be retried: %v", record.step, failed.start.Seconds(), failed.err)
				break
			}
		}
	}
}

// judgeExpectations applies the bounds of the workload's `expect` key.
func judgeExpectations(spec *workload.Spec, report *Report) {
	expect := spec.Expect
	if report.CopySeconds < expect.MinCopyDuration.Seconds() {
		report.addViolation("the copy took %.1fs: expect.min_copy_duration is %v", report.CopySeconds, expect.MinCopyDuration)
	}
	if expect.Repair && report.RejoinCount == 0 {
		report.addViolation("no sink fell behind its log: expect.repair requires one")
	}
	if share := expect.MaxRecopiedShare; share != nil && float64(report.RecopiedRowCount) > *share*float64(spec.Rows) {
		report.addViolation("%d of %d rows were transferred again: expect.max_recopied_share is %v", report.RecopiedRowCount, spec.Rows, *share)
	}
	if limit := expect.MaxSourceLogBytes; limit > 0 && report.MaxSourceLogBytes > int64(limit) {
		report.addViolation("the source's log reached %d bytes: expect.max_source_log_bytes is %v", report.MaxSourceLogBytes, limit)
	}
	if limit := expect.MaxNodeRSSBytes; limit > 0 && report.MaxNodeRSSBytes > int64(limit) {
		report.addTimeViolation("a node reached %d resident bytes: expect.max_node_rss_bytes is %v", report.MaxNodeRSSBytes, limit)
	}
	if limit := expect.MaxWriteStall; limit > 0 && report.MaxWriteStallSeconds > limit.Seconds() {
		report.addTimeViolation("a write took %.3fs: expect.max_write_stall is %v", report.MaxWriteStallSeconds, limit)
	}
}
