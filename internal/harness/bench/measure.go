package bench

import (
	"slices"
	"sort"
	"time"

	"github.com/tablesplit/tablesplit/internal/harness/history"
	"github.com/tablesplit/tablesplit/internal/harness/workload"
	"github.com/tablesplit/tablesplit/internal/system/histogram"
)

// requestClass is a kind of offered request.
type requestClass int

const (
	writeClass requestClass = iota
	readClass
	searchClass
	classCount
)

var classNames = [classCount]string{"write", "read", "search"}

// bulkSteps are the steps that copy or compare rows.
var bulkSteps = []workload.StepName{
	workload.StepStart, workload.StepCopy, workload.StepCatchUp,
	workload.StepVerify, workload.StepRepair, workload.StepRebuild,
}

// latencies has a histogram for each requestClass.
type latencies [classCount]histogram.Histogram

// maximumSeries has the longest duration of each second of a run, in milliseconds.
type maximumSeries []float64

func (s *maximumSeries) add(span interval) {
	index := int(max(span.start, 0) / time.Second)
	if index >= len(*s) {
		*s = append(*s, make([]float64, index+1-len(*s))...)
	}
	(*s)[index] = max((*s)[index], toMilliseconds(span.end-span.start))
}

// timeline is what measure needs to know of a run.
type timeline struct {
	steps       []stepRecord
	loadEnd     time.Duration
	exemptions  []interval
	suspensions []suspension
}

// findReady returns the indexes of the first step that starts the split and of the first verify after it, or -1.
func (t *timeline) findReady() (first, last int) {
	first = slices.IndexFunc(t.steps, func(s stepRecord) bool { return s.step.Name == workload.StepCopy || s.step.Name == workload.StepStart })
	last = slices.IndexFunc(t.steps, func(s stepRecord) bool { return s.step.Name == workload.StepVerify })
	if first < 0 || last < first {
		return first, -1
	}
	return first, last
}

// periodUntilReady is the first copy and verify.
const periodUntilReady = "from start to ready"

// listBulkPeriods names, for each step, the period of bulk work in which its p99 is judged, or "" if it has none.
// The later kinds of step are judged apart, so that a long and light one does not hide a short and heavy one.
func (t *timeline) listBulkPeriods() []string {
	periods := make([]string, len(t.steps))
	_, readyStep := t.findReady()
	// isCopying is set from a start step, after which the copy runs beside the steps, until one that waits for it.
	isCopying := false
	for index, record := range t.steps {
		name := record.step.Name
		isBulk := slices.Contains(bulkSteps, name)
		switch {
		case !isBulk && !isCopying:
		case readyStep < 0 || index <= readyStep:
			periods[index] = periodUntilReady
		default:
			periods[index] = "in later " + string(name) + " steps"
		}
		isCopying = name == workload.StepStart || isCopying && !isBulk && name != workload.StepAbort
	}
	return periods
}

// findStep returns the index of the last step that started by instant, or -1.
func (t *timeline) findStep(instant time.Duration) int {
	return sort.Search(len(t.steps), func(index int) bool { return t.steps[index].start > instant }) - 1
}

// isExemptSink reports whether a fault or the operator lifts the bounds of a sink during span.
func (t *timeline) isExemptSink(sink history.Copy, shard int, span interval) bool {
	return isExempt(t.exemptions, span) || slices.ContainsFunc(t.suspensions, func(s suspension) bool { return s.covers(sink, shard) && s.overlaps(span) })
}

// measurements holds the latencies from the scheduled send times, and the lag.
type measurements struct {
	all    latencies
	byStep []latencies
	// untilReady has the first copy and verify, with or without faults.
	untilReady                                  latencies
	accountSearches, globalSearches             histogram.Histogram
	accountSearchesByStep, globalSearchesByStep []histogram.Histogram
	maxHandoffStall                             time.Duration
	servedWriteCount                            int64
	servedWriteCountByStep                      []int64
	writeSeries, lagSeries                      maximumSeries

	lag             histogram.Histogram
	lagByStep       []histogram.Histogram
	lagBySink       map[history.Copy]*histogram.Histogram
	maxSinkRecovery time.Duration

	// The remaining fields leave out whatever overlaps an exemption.
	judged, judgedTail latencies
	judgedByBulkPeriod map[string]*latencies
	unservedCounts     [classCount]int64
	worstWrite         history.Operation
	worstLag           workload.LagSample
}

func (t *timeline) measure(log *history.Log, samples []workload.LagSample) *measurements {
	m := &measurements{byStep: make([]latencies, len(t.steps)), lagByStep: make([]histogram.Histogram, len(t.steps)), lagBySink: map[history.Copy]*histogram.Histogram{}}
	m.servedWriteCountByStep, m.judgedByBulkPeriod = make([]int64, len(t.steps)), map[string]*latencies{}
	m.accountSearchesByStep, m.globalSearchesByStep = make([]histogram.Histogram, len(t.steps)), make([]histogram.Histogram, len(t.steps))
	periods := t.listBulkPeriods()
	for _, period := range periods {
		if period != "" {
			m.judgedByBulkPeriod[period] = &latencies{}
		}
	}
	for _, operation := range log.All() {
		t.addOperation(m, operation, periods)
	}
	for _, sample := range samples {
		t.addLagSample(m, sample)
	}
	return m
}

func (t *timeline) addOperation(m *measurements, operation *history.Operation, bulkPeriods []string) {
	class := writeClass
	switch {
	case operation.Kind == history.Read:
		class = readClass
	case operation.Kind == history.Search:
		class = searchClass
	case !operation.Kind.IsWrite():
		return
	}
	span, index := interval{operation.Scheduled, operation.Returned}, t.findStep(operation.Scheduled)
	isServed := operation.Outcome != history.Unknown && operation.Outcome != history.NotApplied && operation.Outcome != history.NotReady
	isJudged := !isExempt(t.exemptions, span)
	if !isServed && isJudged {
		m.unservedCounts[class]++
	}
	if index < 0 {
		return
	}
	latency, step := span.end-span.start, &t.steps[index]
	m.all[class].Add(latency)
	if class == writeClass {
		t.addWrite(m, span, index, isServed)
	} else if class == searchClass && operation.Key == workload.AllAccounts {
		m.globalSearches.Add(latency)
		m.globalSearchesByStep[index].Add(latency)
	} else if class == searchClass {
		m.accountSearches.Add(latency)
		m.accountSearchesByStep[index].Add(latency)
	}
	var period string
	if span.start <= step.end {
		period = bulkPeriods[index]
		m.byStep[index][class].Add(latency)
	}
	if period == periodUntilReady {
		m.untilReady[class].Add(latency)
	}
	if !isJudged {
		return
	}
	if class == writeClass && latency > m.judged[class].Max {
		m.worstWrite = *operation
	}
	m.judged[class].Add(latency)
	switch {
	case period != "":
		m.judgedByBulkPeriod[period][class].Add(latency)
	case span.start >= t.loadEnd-tailDuration:
		m.judgedTail[class].Add(latency)
	}
}

func (t *timeline) addWrite(m *measurements, span interval, index int, isServed bool) {
	m.writeSeries.add(span)
	if isServed && span.end <= t.loadEnd {
		m.servedWriteCount++
	}
	if isServed && span.start <= t.steps[index].end {
		m.servedWriteCountByStep[index]++
	}
	for ; index < len(t.steps) && t.steps[index].start <= span.end; index++ {
		if step := &t.steps[index]; step.overlaps(span) && (step.step.Name == workload.StepCutover || step.step.Name == workload.StepRollback) {
			m.maxHandoffStall = max(m.maxHandoffStall, span.end-span.start)
		}
	}
}

func (t *timeline) addLagSample(m *measurements, sample workload.LagSample) {
	span := interval{sample.Acknowledged, sample.Visible}
	lag := span.end - span.start
	m.lag.Add(lag)
	m.lagSeries.add(span)
	if index := t.findStep(span.start); index >= 0 {
		m.lagByStep[index].Add(lag)
	}
	if m.lagBySink[sample.Sink] == nil {
		m.lagBySink[sample.Sink] = &histogram.Histogram{}
	}
	m.lagBySink[sample.Sink].Add(lag)
	for _, suspended := range t.suspensions {
		if lag > maxLag && suspended.resumed != 0 && suspended.covers(sample.Sink, sample.Shard) && suspended.overlaps(span) {
			m.maxSinkRecovery = max(m.maxSinkRecovery, span.end-suspended.resumed)
		}
	}
	// The bound is broken from maxLag after the acknowledgement until the write is
	// visible. An exemption must last until then, or the recovery took too long.
	if lag > m.worstLag.Visible-m.worstLag.Acknowledged && !t.isExemptSink(sample.Sink, sample.Shard, interval{span.end - min(lag, lagProbeSlack), span.end}) {
		m.worstLag = sample
	}
}
