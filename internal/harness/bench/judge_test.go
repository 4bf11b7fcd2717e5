package bench

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/harness/history"
	"github.com/tablesplit/tablesplit/internal/harness/nemesis"
	"github.com/tablesplit/tablesplit/internal/harness/workload"
)

const second, millisecond = time.Second, time.Millisecond

// scenario is a run of 100 s with a write and a read every 10 ms, each of 2 ms.
type scenario struct {
	timeline
	log     history.Log
	samples []workload.LagSample
}

func newScenario() *scenario {
	s := &scenario{timeline: timeline{loadEnd: 100 * second, steps: []stepRecord{
		{step: workload.Step{Name: stepBaseline}, interval: interval{0, 5 * second}},
		{step: workload.Step{Name: workload.StepCopy}, interval: interval{5 * second, 10 * second}},
		{step: workload.Step{Name: workload.StepVerify}, interval: interval{10 * second, 15 * second}},
		{step: workload.Step{Name: workload.StepWait}, interval: interval{15 * second, 90 * second}},
		{step: workload.Step{Name: workload.StepVerify}, interval: interval{90 * second, 99 * second}},
	}}}
	for scheduled := time.Duration(0); scheduled < s.loadEnd; scheduled += 10 * millisecond {
		for _, kind := range []history.Kind{history.Put, history.Read} {
			_, operation := s.log.Append()
			*operation = history.Operation{Kind: kind, Scheduled: scheduled, Returned: scheduled + 2*millisecond, Outcome: history.OK}
		}
	}
	return s
}

func (s *scenario) setResponses(kind history.Kind, start, end, latency time.Duration, outcome history.Outcome) {
	for _, operation := range s.log.All() {
		if operation.Kind == kind && operation.Scheduled >= start && operation.Scheduled < end {
			operation.Returned, operation.Outcome = operation.Scheduled+latency, outcome
		}
	}
}

func (s *scenario) addFault(action workload.Action, start, end time.Duration) {
	s.exemptions = listExemptions([]nemesis.Event{{Fault: workload.Fault{Action: action}, Start: start, End: end}}, 5*second)
}

func (s *scenario) addLag(sink history.Copy, shard int, acknowledged, visible time.Duration) {
	s.samples = append(s.samples, workload.LagSample{Sink: sink, Shard: shard, Acknowledged: acknowledged, Visible: visible})
}

func TestTimeBounds(t *testing.T) {
	pausedShard := []suspension{{target: "shard/3", interval: interval{20 * second, 60 * second}, resumed: 30 * second}}
	for _, test := range []struct {
		name, expected string
		change         func(s *scenario)
	}{
		{"a steady run", "", func(*scenario) {}},
		{"p99 within 10 ms more", "", func(s *scenario) { s.setResponses(history.Put, 6*second, 7*second, 11*millisecond, history.OK) }},
		{"write p99 in the copy", "write p99 from start to ready", func(s *scenario) { s.setResponses(history.Put, 6*second, 7*second, 13*millisecond, history.OK) }},
		{"read p99 in a later verify", "read p99 in later", func(s *scenario) { s.setResponses(history.Read, 91*second, 92*second, 13*millisecond, history.OK) }},
		{"p99 within double", "", func(s *scenario) {
			s.setResponses(history.Put, 0, 5*second, 20*millisecond, history.OK)
			s.setResponses(history.Put, 5*second, 15*second, 39*millisecond, history.OK)
		}},
		{"p99 within double but over 50 ms", "write p99", func(s *scenario) { s.setResponses(history.Put, 0, 15*second, 51*millisecond, history.OK) }},
		{"a stall", "took 2.1s", func(s *scenario) { s.setResponses(history.Put, 20*second, 20*second+1, 2100*millisecond, history.OK) }},
		{"a refused write", "1 write requests were not served", func(s *scenario) { s.setResponses(history.Put, 20*second, 20*second+1, 0, history.NotApplied) }},
		{"a backlog", "backlog", func(s *scenario) { s.setResponses(history.Read, 99*second+1, 100*second, second, history.OK) }},
		{"a stall in a recovery", "", func(s *scenario) {
			s.addFault(workload.ActionKill, 20*second, 25*second)
			s.setResponses(history.Put, 20*second, 54*second, 3*second, history.Unknown)
		}},
		{"a stall after a recovery", "took 3s", func(s *scenario) {
			s.addFault(workload.ActionKill, 20*second, 25*second)
			s.setResponses(history.Put, 56*second, 57*second, 3*second, history.OK)
		}},
		{"a lost disk adds a copy time", "", func(s *scenario) {
			s.addFault(workload.ActionWipe, 20*second, 25*second)
			s.setResponses(history.Put, 56*second, 57*second, 3*second, history.OK)
		}},
		{"lag", "lag of shard 2 in search was 5.1s", func(s *scenario) { s.addLag(history.SearchIndex, 2, 20*second, 25100*millisecond) }},
		{"lag that outlasts a recovery", "lag of shard 2", func(s *scenario) {
			s.addFault(workload.ActionKill, 20*second, 25*second)
			s.addLag(history.Shards, 2, 21*second, 60*second)
		}},
		{"lag of a paused sink", "", func(s *scenario) {
			s.suspensions = pausedShard
			s.addLag(history.Shards, 3, 21*second, 50*second)
		}},
		{"lag beside a paused sink", "lag of shard 4", func(s *scenario) {
			s.suspensions = pausedShard
			s.addLag(history.Shards, 4, 21*second, 50*second)
		}},
		{"a refused command", "had to be retried", func(s *scenario) {
			s.steps[2].failures = []commandFailure{{interval{10 * second, 11 * second}, errors.New("refused")}}
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			s, report := newScenario(), &Report{AreTimeBoundsJudged: true}
			test.change(s)
			s.judgeTimeBounds(s.measure(&s.log, s.samples), report)
			if len(report.Violations) != min(len(test.expected), 1) || !strings.Contains(strings.Join(report.Violations, ""), test.expected) {
				t.Fatalf("the violations are %q: expected %q", report.Violations, test.expected)
			}
		})
	}
}

func TestP99IsJudgedInEveryStepWithBulkWork(t *testing.T) {
	// The writes are slow in the scenario's fourth step.
	for steps, expected := range map[string]string{
		"copy verify start wait":     "in later start steps",
		"copy verify catch-up wait":  "in later catch-up steps",
		"copy verify repair wait":    "in later repair steps",
		"copy verify rebuild verify": "in later rebuild steps",
		"wait start catch-up verify": periodUntilReady,
		"start throttle wait verify": periodUntilReady,
		"start catch-up wait verify": "",
		"start abort wait wait":      "",
	} {
		s, report := newScenario(), &Report{AreTimeBoundsJudged: true}
		for index, name := range strings.Fields(steps) {
			s.steps[1+index].step.Name = workload.StepName(name)
		}
		s.setResponses(history.Put, 20*second, 25*second, 13*millisecond, history.OK)
		s.judgeTimeBounds(s.measure(&s.log, nil), report)
		violations := report.Violations
		if len(violations) != min(len(expected), 1) || !strings.Contains(strings.Join(violations, ""), expected) {
			t.Errorf("%s: the violations are %q: expected %q", steps, violations, expected)
		}
	}
}

func TestWriteCostCoversTheNodesInTheWaitSteps(t *testing.T) {
	s := newScenario()
	// Of the 7,500 writes of the wait step, 5,000 are served.
	s.setResponses(history.Put, 20*second, 45*second, 0, history.NotApplied)
	s.steps[1].usageAfter = usageSample{map[string]float64{"source": 100}, 1e9}
	s.steps[3].usageBefore = s.steps[1].usageAfter
	s.steps[3].usageAfter = usageSample{map[string]float64{"source": 101, "shard": 0.5, generatorRole: 7}, 1e9 + 20e6}
	report := &Report{Steps: make([]StepReport, len(s.steps))}
	s.describeWriteCosts(s.measure(&s.log, nil), report)
	if expected := (WriteCost{CPUMicrosecondsPerWrite: 300, DiskBytesPerWrite: 4000}); report.WriteCost != expected {
		t.Fatalf("the cost is %+v: expected %+v", report.WriteCost, expected)
	}
}
