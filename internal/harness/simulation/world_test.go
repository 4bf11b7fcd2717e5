package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/tablesplit/tablesplit/internal/harness/memorystore"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// profile is the size of one schedule and the faults that it may use. Each seed enables only some faults,
// because a schedule with all of them seldom gets as far as a handoff.
type profile struct {
	shardCount, partitionCount, keyCount, clientCount int
	writeInterval                                     time.Duration
	memoryBytes, spoolBytes                           int64
	hasExclusiveLogs, logsReplicatedChanges           bool
	disablesOriginFilter                              bool

	delayProbability, lateChunkProbability float64
	lossProbability, duplicateProbability  float64
	// handoffCrashProbability is how often a handoff step is followed at once by the death of its driver and the reader.
	handoffCrashProbability    float64
	faults                     []fault
	hasRecoveries, hasCommands bool
}

func choose[T any](random *rand.Rand, options ...T) T { return options[random.IntN(len(options))] }

func drawProfile(random *rand.Rand) profile {
	p := profile{
		shardCount: choose(random, 1, 2, 2, 3), keyCount: choose(random, 3, 8, 16), clientCount: choose(random, 1, 2, 3),
		writeInterval: choose[time.Duration](random, 40, 150, 150, 1500) * time.Millisecond,
		memoryBytes:   choose[int64](random, 256, 2048, 1<<20), spoolBytes: choose[int64](random, 0, 1024, 1<<20),
		hasExclusiveLogs: random.IntN(4) == 0, logsReplicatedChanges: random.IntN(3) == 0,
		lateChunkProbability: choose(random, 0, 0.2, 0.6), handoffCrashProbability: choose(random, 0, 0, 0.3),
	}
	p.partitionCount = 1 + random.IntN(min(p.shardCount, 2))
	p.disablesOriginFilter = p.logsReplicatedChanges && random.IntN(2) == 0
	if random.IntN(4) > 0 {
		p.delayProbability, p.lossProbability, p.duplicateProbability = choose(random, 0, 0.01, 0.08), choose(random, 0, 0.01, 0.05), choose(random, 0, 0.05, 0.3)
	}
	for _, fault := range allFaults {
		if random.IntN(2) == 0 {
			p.faults = append(p.faults, fault)
		}
	}
	return p
}

// node is one store. It stands for a whole Raft group, so it loses commits only in a forced recovery.
type node struct {
	name      string
	target    change.Target
	store     *memorystore.Store
	reachable gate
	// unpaused is the operator's pause of the sink.
	unpaused gate
	// shown has, for each key, the successive answers of the store to a read. The world's mutex guards it.
	shown [][]observation
	// replaced has what the store held before each restore. The world's mutex guards it.
	replaced []image
}

// world is one schedule.
type world struct {
	seed           uint64
	profile        profile
	spoolDirectory string
	start          time.Time
	context        context.Context
	goroutines     sync.WaitGroup
	cluster        *memorystore.Cluster
	nodes          []*node
	controller     *controller
	keys           [][]byte
	// isHealed ends all faults.
	isHealed atomic.Bool
	// evaluationCount is the last execution.sequence.
	evaluationCount atomic.Int64
	// readers is indexed by LogID + 1.
	readers           []*service
	confirmers        []*service
	copier, resolver  *service
	driver            *service
	printTrace        func(line string)
	hasDelayedClients atomic.Bool

	mutex      sync.Mutex
	writes     []*writeRecord
	executions []execution
	losses     []loss
	violations []string
	counts     map[string]int
}

func newWorld(ctx context.Context, seed uint64, profile profile, spoolDirectory string) *world {
	w := &world{seed: seed, profile: profile, spoolDirectory: spoolDirectory, start: time.Now(), context: ctx, counts: map[string]int{}}
	w.cluster = memorystore.NewCluster(profile.shardCount, profile.partitionCount, memorystore.Options{
		ComputeShard:          func(key []byte) int { return int(key[0]-'a') % profile.shardCount },
		AppendProjection:      func(dst, value []byte) []byte { return append(dst, project(value)...) },
		ReplicaCount:          2,
		LogsReplicatedChanges: profile.logsReplicatedChanges,
	})
	w.controller = newController(!profile.hasCommands)
	for i := range profile.keyCount {
		w.keys = append(w.keys, []byte{'a' + byte(i)})
	}
	for i, store := range w.cluster.ListStores() {
		target := w.cluster.Topology.Targets[i]
		w.nodes = append(w.nodes, &node{name: target.Name, target: target, store: store, shown: make([][]observation, len(w.keys))})
	}
	w.hasDelayedClients.Store(profile.delayProbability+profile.lossProbability+profile.duplicateProbability > 0 ||
		profile.hasRecoveries)
	return w
}

// project drops the last byte, which stands for the columns that are not indexed.
func project(value []byte) []byte { return value[:len(value)-1] }

// newRandom returns a generator for one goroutine.
func (w *world) newRandom(name string) *rand.Rand {
	return rand.New(rand.NewPCG(w.seed, xxh3.HashString(name)))
}

func (w *world) getNode(log change.LogID) *node { return w.nodes[log+1] }

func (w *world) trace(describe func() string) {
	if w.printTrace != nil {
		w.printTrace(fmt.Sprintf("%14.9f %s", time.Since(w.start).Seconds(), describe()))
	}
}

// count records that an event occurred, so that the test can show what the schedules covered.
func (w *world) count(event string) {
	w.trace(func() string { return event })
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.counts[event]++
}

func (w *world) reportViolation(format string, args ...any) {
	w.trace(func() string { return "VIOLATION: " + fmt.Sprintf(format, args...) })
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.violations = append(w.violations, fmt.Sprintf(format, args...))
}

func (w *world) hasLosses() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return len(w.losses) > 0
}
