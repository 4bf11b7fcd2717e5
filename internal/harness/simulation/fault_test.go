package simulation

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const (
	faultDuration  = 4 * time.Second
	maxFaultLength = 2500 * time.Millisecond
)

// fault is an event that the scheduler may inject. length is how long it lasts, if it has a duration.
type fault struct {
	name   string
	inject func(w *world, random *rand.Rand, length time.Duration)
}

var allFaults = []fault{
	{"crash of a reader", func(w *world, random *rand.Rand, length time.Duration) { choose(random, w.readers...).crash(length) }},
	{"freeze of a reader", func(w *world, random *rand.Rand, length time.Duration) { choose(random, w.readers...).freeze(length) }},
	{"crash of the copier", func(w *world, _ *rand.Rand, length time.Duration) { w.copier.crash(length / 4) }},
	{"freeze of the copier", func(w *world, _ *rand.Rand, length time.Duration) { w.copier.freeze(length) }},
	{"crash of the driver", func(w *world, _ *rand.Rand, length time.Duration) { w.driver.crash(length / 4) }},
	{"freeze of the driver", func(w *world, _ *rand.Rand, length time.Duration) { w.driver.freeze(length) }},
	{"pause of a sink", func(w *world, random *rand.Rand, length time.Duration) {
		choose(random, w.nodes...).unpaused.closeFor(length)
	}},
	{"outage of a store", func(w *world, random *rand.Rand, length time.Duration) {
		w.hasDelayedClients.Store(true)
		choose(random, w.nodes...).reachable.closeFor(length)
	}},
	{"truncation of all logs", func(w *world, _ *rand.Rand, _ time.Duration) {
		for _, n := range w.nodes {
			n.store.TruncateLog()
		}
	}},
	{"expiry of all logs", func(w *world, _ *rand.Rand, _ time.Duration) {
		for _, n := range w.nodes {
			n.store.ExpireLog()
		}
	}},
	{"rebuild", func(w *world, random *rand.Rand, _ time.Duration) {
		link, reset := w.newLink(&process{name: "operator"}, choose(random, w.nodes...)), &change.Reset{Discard: random.IntN(2) == 0}
		// A write side refuses the rebuild, which is a normal outcome.
		w.goroutines.Go(func() { _ = link.Reset(w.context, reset) })
	}},
}

// injectFaults returns after faultDuration.
func (w *world) injectFaults() {
	random := w.newRandom("faults")
	interval := choose(random, 300*time.Millisecond, time.Second, 2*time.Second)
	end := time.Now().Add(faultDuration)
	for wait.Sleep(w.context, min(drawDuration(random, interval), time.Until(end))) && time.Now().Before(end) {
		if len(w.profile.faults) > 0 {
			fault := choose(random, w.profile.faults...)
			w.count(fault.name)
			fault.inject(w, random, drawDuration(random, maxFaultLength))
		}
	}
}

// collectTombstones collects as early as the protocol allows, at random times, until the faults end.
func (w *world) collectTombstones() {
	random := w.newRandom("collector")
	interval := choose(random, 20*time.Millisecond, 200*time.Millisecond, faultDuration)
	for wait.Sleep(w.context, drawDuration(random, interval)) && !w.isHealed.Load() {
		if n := choose(random, w.nodes...); n.store.CollectTombstones() > 0 {
			w.count("tombstone collection")
			w.observe(n)
		}
	}
}

// interruptHandoff may kill the driver and the old owner's reader just after the driver has sent step.
func (w *world) interruptHandoff(caller *process, step change.Handoff) {
	random := w.newRandom(fmt.Sprint(caller.name, step, time.Since(w.start)))
	if !strings.HasPrefix(caller.name, "driver") || w.isHealed.Load() || random.Float64() >= w.profile.handoffCrashProbability {
		return
	}
	w.count(map[change.RecordKind]string{change.RecordFence: "crash at a fence", change.RecordRelease: "crash at a release", change.RecordAbort: "crash at an abort"}[step.Kind])
	w.goroutines.Go(func() {
		if wait.Sleep(w.context, drawDuration(random, 2*maxHealthyDelay)) {
			w.driver.crash(drawDuration(random, maxFaultLength))
			w.readers[change.OwnerLog(step.Shard, step.Epoch)+1].crash(maxFaultLength)
		}
	})
}
