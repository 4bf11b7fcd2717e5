package bench

import (
	"math"

	"github.com/tablesplit/tablesplit/internal/harness/workload"
)

func subtractCPU(after, before usageSample) map[string]float64 {
	difference := map[string]float64{}
	for role, seconds := range after.cpuSecondsByRole {
		difference[role] = math.Round((seconds-before.cpuSecondsByRole[role])*100) / 100
	}
	return difference
}

// describeSteps fills in the figures that follow from the steps' times.
func (r *run) describeSteps(line *timeline) {
	report := r.report
	first, last := line.findReady()
	for _, record := range r.steps {
		report.Steps = append(report.Steps, StepReport{
			Name: record.step.String(), StartSeconds: record.start.Seconds(), Seconds: record.getSeconds(),
			RetryCount: len(record.failures), CPUSeconds: subtractCPU(record.usageAfter, record.usageBefore),
		})
		if record.step.Name == workload.StepCopy && report.CopySeconds == 0 {
			report.CopySeconds = (record.end - r.steps[first].start).Seconds()
		}
	}
	if last < 0 || r.steps[last].hasFailed || r.Spec.Rows == 0 {
		return
	}
	report.VerifySeconds = r.steps[last].getSeconds()
	report.ReadyRowsPerSecond = float64(r.Spec.Rows) / (r.steps[last].end - r.steps[first].start).Seconds()
	usage := r.steps[last].usageAfter.sumNodesSince(r.steps[first].usageBefore)
	report.CPUSecondsPerMillionRows = usage.cpuSeconds * 1e6 / float64(r.Spec.Rows)
}

// describeWriteCosts needs report.Steps to have an element for each step.
func (t *timeline) describeWriteCosts(m *measurements, report *Report) {
	var waitUsage nodeUsage
	var waitWriteCount int64
	for index, record := range t.steps {
		usage, writeCount := record.usageAfter.sumNodesSince(record.usageBefore), m.servedWriteCountByStep[index]
		report.Steps[index].WriteCost = usage.divideByWrites(writeCount)
		if record.step.Name == workload.StepWait {
			waitUsage, waitWriteCount = waitUsage.add(usage), waitWriteCount+writeCount
		}
	}
	report.WriteCost = waitUsage.divideByWrites(waitWriteCount)
}

func (r *run) describeMeasurements(m *measurements) {
	report := r.report
	for index := range report.Steps {
		step, during := &report.Steps[index], &m.byStep[index]
		step.Writes, step.Reads, step.Searches = summarizeLatency(&during[writeClass]), summarizeLatency(&during[readClass]), summarizeLatency(&during[searchClass])
		step.AccountSearches = summarizeLatency(&m.accountSearchesByStep[index])
		step.GlobalSearches = summarizeLatency(&m.globalSearchesByStep[index])
		step.Lag = summarizeLatency(&m.lagByStep[index])
	}
	if len(r.steps) > 0 {
		report.BaselineWriteP99, report.BaselineReadP99 = report.Steps[0].Writes.P99, report.Steps[0].Reads.P99
		report.AchievedWritesPerSecond = float64(m.servedWriteCount) / (r.loadEnd - r.steps[0].start).Seconds()
	}
	report.CopyWriteP99, report.CopyReadP99 = summarizeLatency(&m.untilReady[writeClass]).P99, summarizeLatency(&m.untilReady[readClass]).P99
	report.Writes, report.Reads, report.Lag = summarizeLatency(&m.all[writeClass]), summarizeLatency(&m.all[readClass]), summarizeLatency(&m.lag)
	report.AccountSearches, report.GlobalSearches = summarizeLatency(&m.accountSearches), summarizeLatency(&m.globalSearches)
	report.SearchP99 = summarizeLatency(&m.all[searchClass]).P99
	report.MaxLagSeconds, report.MaxWriteStallSeconds = m.lag.Max.Seconds(), m.all[writeClass].Max.Seconds()
	report.MaxHandoffStallSeconds, report.MaxSinkRecoverySeconds = m.maxHandoffStall.Seconds(), m.maxSinkRecovery.Seconds()
	report.MaxWriteBySecond, report.MaxLagBySecond = m.writeSeries, m.lagSeries
	report.LagBySink = map[string]Latency{}
	for sink, lag := range m.lagBySink {
		report.LagBySink[sink.String()] = summarizeLatency(lag)
	}
	report.OperationCount, report.ErrorCounts = r.generator.Log.Len(), r.generator.CountErrors()
}

func (r *run) describeCluster() {
	report, totals := r.report, r.monitor.getTotals()
	report.EchoedChangeCount, report.RecopiedRowCount, report.RejoinCount = totals.echoedChangeCount, totals.recopiedRowCount, totals.rejoinCount
	report.MaxSourceLogBytes, report.MaxSpoolBytes = totals.maxSourceLogBytes, totals.maxSpoolBytes
	report.PeakRSSBytes = r.monitor.getPeakRSS()
	for role, peak := range report.PeakRSSBytes {
		if role != generatorRole {
			report.MaxNodeRSSBytes = max(report.MaxNodeRSSBytes, peak)
		}
	}
	report.Faults = []FaultReport{}
	for _, event := range r.listFaults() {
		report.Faults = append(report.Faults, FaultReport{Description: event.Fault.String(), Nodes: event.Nodes, StartSeconds: event.Start.Seconds(), EndSeconds: event.End.Seconds()})
	}
}
