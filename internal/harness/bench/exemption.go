package bench

import (
	"math"
	"slices"
	"time"

	"github.com/tablesplit/tablesplit/internal/harness/history"
	"github.com/tablesplit/tablesplit/internal/harness/nemesis"
	"github.com/tablesplit/tablesplit/internal/harness/workload"
)

const (
	// minRecovery is the least time that the system gets to recover from a fault, and the time for a resumed sink.
	minRecovery = 30 * time.Second
	forever     = time.Duration(math.MaxInt64)
)

// interval is a span of time on the generator's clock.
type interval struct{ start, end time.Duration }

func (i interval) getSeconds() float64 { return (i.end - i.start).Seconds() }

func (i interval) overlaps(other interval) bool { return i.start <= other.end && other.start <= i.end }

func (r *run) listFaults() []nemesis.Event {
	if r.nemesis == nil {
		return nil
	}
	return r.nemesis.ListEvents()
}

// listExemptions returns each fault with its recovery, in which no time bound applies.
func listExemptions(faults []nemesis.Event, copyTime time.Duration) []interval {
	var exemptions []interval
	for _, event := range faults {
		recovery := max(event.End-event.Start, minRecovery)
		if event.Fault.Action.LosesDisk() {
			recovery += copyTime
		}
		exemptions = append(exemptions, interval{event.Start, event.End + recovery})
	}
	return exemptions
}

func isExempt(exemptions []interval, span interval) bool {
	return slices.ContainsFunc(exemptions, span.overlaps)
}

// suspension exempts the lag of one sink, while the other sinks keep their bound.
type suspension struct {
	target string
	interval
	// resumed is when the sink was released, or 0.
	resumed time.Duration
}

func (s suspension) covers(sink history.Copy, shard int) bool {
	if number, isShard := workload.ParseShardTarget(s.target); isShard {
		return sink == history.Shards && shard == number
	}
	return s.target == sink.String()
}

func (r *run) beginSuspension(target string) {
	r.suspensions = append(r.suspensions, suspension{target: target, interval: interval{r.generator.GetElapsed(), forever}})
}

func (r *run) endSuspension(target string, recovery time.Duration) {
	for index := range r.suspensions {
		if open := &r.suspensions[index]; open.target == target && open.resumed == 0 {
			open.resumed = r.generator.GetElapsed()
			open.end = open.resumed + recovery
		}
	}
}
