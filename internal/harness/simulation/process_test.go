package simulation

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/split/backfill"
	"github.com/tablesplit/tablesplit/internal/split/handoff"
	"github.com/tablesplit/tablesplit/internal/split/stream"
	"github.com/tablesplit/tablesplit/internal/split/verify"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const (
	// rangeBytes is about three rows.
	rangeBytes = 24
	// staleLifetime is how long a replaced process runs after it wakes, before it notices that its lease has ended.
	staleLifetime = time.Second
)

// process is one incarnation of a service, or a client. While running is closed, it sends and receives nothing.
type process struct {
	name    string
	running gate
	crash   context.CancelFunc
}

// service is a role that fails over, with a higher term each time.
type service struct {
	world *world
	name  string
	run   func(ctx context.Context, topology *change.Topology, term uint64)

	mutex   sync.Mutex
	term    uint64
	current *process
}

func (w *world) startService(name string, run func(context.Context, *change.Topology, uint64)) *service {
	s := &service{world: w, name: name, run: run}
	s.startSuccessor(0)
	return s
}

// startSuccessor starts a process after delay, and returns the one that it replaces.
func (s *service) startSuccessor(delay time.Duration) *process {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.term++
	ctx, cancel := context.WithCancel(s.world.context)
	previous, next, term := s.current, &process{name: fmt.Sprintf("%s#%d", s.name, s.term), crash: cancel}, s.term
	s.current = next
	s.world.goroutines.Go(func() {
		defer cancel()
		if wait.Sleep(ctx, delay) {
			s.run(ctx, s.world.newTopology(next), term)
		}
	})
	return previous
}

func (s *service) crash(downtime time.Duration) { s.startSuccessor(downtime).crash() }

// freeze suspends the current process for duration. Its successor starts halfway, so the two overlap when it wakes.
func (s *service) freeze(duration time.Duration) {
	stale := s.startSuccessor(duration / 2)
	stale.running.closeFor(duration)
	time.AfterFunc(duration+staleLifetime, stale.crash)
}

func (w *world) isPaused(name string) bool {
	for _, n := range w.nodes {
		if n.name == name {
			return n.unpaused.getRemaining() > 0
		}
	}
	return false
}

func (w *world) startSplit() {
	for log := change.TotalLog; int(log) < w.profile.shardCount; log++ {
		w.readers = append(w.readers, w.startSplitService("reader of "+log.String(), func(ctx context.Context, topology *change.Topology, term uint64) {
			// Run returns only when the process has crashed or is superseded.
			_ = stream.NewReader(stream.Options{
				Topology: topology, Log: log, Term: term, IsPaused: w.isPaused, DisableOriginFilter: w.profile.disablesOriginFilter,
				SpoolDirectory: w.spoolDirectory, MemoryBytes: w.profile.memoryBytes, SpoolBytes: w.profile.spoolBytes,
			}).Run(ctx)
		}))
	}
	w.copier = w.startSplitService("copier", func(ctx context.Context, topology *change.Topology, _ uint64) {
		_ = backfill.NewCoordinator(backfill.Options{
			Topology: topology, IsPaused: w.isPaused, RangeBytes: rangeBytes, GetParallelism: func() int { return 3 }, Logger: slog.New(slog.DiscardHandler),
		}).Run(ctx)
	})
	w.resolver = w.startSplitService("resolver", func(ctx context.Context, topology *change.Topology, _ uint64) { handoff.RunResolver(ctx, topology) })
}

// startOperator requests handoffs and verifies at random until the faults end.
func (w *world) startOperator() {
	w.driver = &service{world: w, name: "driver", run: func(ctx context.Context, topology *change.Topology, term uint64) {
		random := w.newRandom(fmt.Sprint("driver", term))
		for wait.Sleep(ctx, drawDuration(random, choose(random, 20*time.Millisecond, time.Second))) && !w.isHealed.Load() {
			w.requestHandoff(ctx, topology, random)
		}
	}}
	w.driver.startSuccessor(0)
	w.startSplitService("verifier", func(ctx context.Context, topology *change.Topology, _ uint64) {
		random := w.newRandom("verifier")
		for wait.Sleep(ctx, drawDuration(random, faultDuration)) && !w.isHealed.Load() {
			report, err := verify.Run(ctx, verify.Options{Topology: topology, Repair: random.IntN(2) == 0, RangeBytes: 4 * rangeBytes, Timeout: time.Second})
			if report.DifferenceCount > 0 && !w.hasLosses() {
				w.reportViolation("verify found differences that nothing planted: %+v", report.Differences)
			} else if err == nil {
				w.count("verify under faults")
			}
		}
	})
}

func (w *world) requestHandoff(ctx context.Context, topology *change.Topology, random *rand.Rand) {
	split := w.controller.getSplit()
	if !split.IsStarted {
		return
	}
	request := handoff.Request{ToShards: random.IntN(2) == 0, CommandGeneration: split.LastGeneration}
	if random.IntN(2) == 0 {
		request.Shards = []int{random.IntN(w.profile.shardCount)}
	}
	// A refusal is a normal outcome under faults.
	result, _ := handoff.Run(ctx, topology.WithGeneration(split.SplitGeneration), request)
	for _, shard := range result.Shards {
		if shard.IsMoved {
			w.count(map[bool]string{true: "cutover", false: "rollback"}[request.ToShards])
		}
		if shard.AttemptCount > 1 {
			w.count("retried handoff")
		}
	}
}
