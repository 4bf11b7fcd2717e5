package simulation

import (
	"flag"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
)

const defaultSeedCount = 2000

var (
	replayedSeed = flag.Uint64("seed", 0, "run only this seed, on one thread, and print its trace")
	firstSeed    = flag.Uint64("first-seed", 1, "the first seed to run")
	seedCount    = flag.Uint64("seed-count", defaultSeedCount, "the number of seeds to run")
)

// requiredEvents must each occur in the default schedules, besides every fault, or those would prove little.
var requiredEvents = []string{
	"write", "redirected write", "duplicated request", "cutover", "rollback", "retried handoff", "crash at a fence", "crash at a release",
	"crash at an abort", "rejoin", "patch", "tombstone collection", "batch stopped at a later epoch", "verify under faults",
	"Commit rejected as outdated", "Repair rejected as outdated", "Apply rejected as outdated",
}

func runSeed(t *testing.T, seed uint64, spoolDirectory string, printTrace func(string)) (w *world) {
	synctest.Test(t, func(*testing.T) { w = runSchedule(seed, spoolDirectory, printTrace) })
	return w
}

// runSeeds runs seeds on all cores, and passes each finished world to inspect, one at a time, until that returns false.
func runSeeds(t *testing.T, first, count uint64, inspect func(*world) bool) {
	spoolDirectory := t.TempDir()
	var startedCount atomic.Uint64
	var mutex sync.Mutex
	t.Run("workers", func(t *testing.T) {
		for worker := range runtime.GOMAXPROCS(0) {
			t.Run(fmt.Sprint(worker), func(t *testing.T) {
				t.Parallel()
				for index := startedCount.Add(1) - 1; index < count; index = startedCount.Add(1) - 1 {
					w := runSeed(t, first+index, spoolDirectory, nil)
					mutex.Lock()
					if !inspect(w) {
						startedCount.Add(count)
					}
					mutex.Unlock()
				}
			})
		}
	})
}

func describeViolations(w *world) string {
	return fmt.Sprintf("seed %d (replay it with -run 'TestSchedules$' -seed %d -v):\n%s", w.seed, w.seed, strings.Join(w.violations, "\n"))
}

func TestSchedules(t *testing.T) { checkSeeds(t, *firstSeed, *seedCount, requiredEvents) }

func checkSeeds(t *testing.T, first, count uint64, requiredEvents []string) {
	if *replayedSeed != 0 {
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
		w := runSeed(t, *replayedSeed, t.TempDir(), func(line string) { fmt.Println(line) })
		if t.Logf("%+v", w.profile); len(w.violations) > 0 {
			t.Fatal(describeViolations(w))
		}
		return
	}
	counts, failureCount := map[string]int{}, 0
	runSeeds(t, first, count, func(w *world) bool {
		for event, count := range w.counts {
			counts[event] += count
		}
		if len(w.violations) > 0 {
			t.Error(describeViolations(w))
			failureCount++
		}
		return failureCount < 5
	})
	for _, event := range slices.Sorted(maps.Keys(counts)) {
		t.Logf("%9d %s", counts[event], event)
	}
	events := slices.Clone(requiredEvents)
	for _, fault := range allFaults {
		events = append(events, fault.name)
	}
	for _, event := range events {
		if counts[event] == 0 && *seedCount >= defaultSeedCount && count > 1 && !t.Failed() {
			t.Errorf("no schedule had the event %q", event)
		}
	}
}
