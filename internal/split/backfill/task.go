package backfill

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/split/rangejob"
	"github.com/tablesplit/tablesplit/internal/split/verify"
)

const (
	// More destinations have smaller chunks, so a task makes more calls at a time for the same bytes in flight.
	minConcurrentCalls  = 2
	destinationsPerCall = 32
	slowCallTime        = time.Second
	sampleInterval      = 8 << 10
)

// TaskKind says what a Task transfers.
type TaskKind string

// The kinds of task.
const (
	// TaskCopy scans a range once, and commits a chunk to each target.
	TaskCopy TaskKind = "copy"
	// TaskReconcile patches the rows of a range that differ in targets that missed changes.
	TaskReconcile TaskKind = "reconcile"
	// TaskReceipts copies the request receipts.
	TaskReceipts TaskKind = "receipts"
)

// Task is a unit of work that runs on any node.
type Task struct {
	// Generation is the coordinator's change.Topology.Generation.
	Generation uint64          `json:"generation,omitempty"`
	Kind       TaskKind        `json:"kind"`
	Range      change.KeyRange `json:"range"`
	// Owners is the write side of each shard.
	Owners []change.LogID `json:"owners"`
	// Targets maps the name of each target to fill to its sorted shards.
	Targets map[string][]int `json:"targets"`
	// IsRefill makes TaskCopy confirm its scan with two replicas of each owner.
	IsRefill bool `json:"is_refill,omitempty"`
	// MaxBytes bounds what TaskCopy reads from each owner. An owner without an entry is not bounded.
	MaxBytes map[change.LogID]int `json:"max_bytes,omitempty"`
	// CommitTimeout is how long the task waits for one target to commit. Zero means rangejob.CallTimeout.
	// TaskCopy waits up to maxCommitTimeoutCount times as long for a target that is only slow.
	CommitTimeout time.Duration `json:"commit_timeout,omitempty"`
}

// Result is the outcome of a Task whose owners could be read.
type Result struct {
	// RowCount and ByteCount are what was read from the owners, once for all targets.
	RowCount  int64 `json:"row_count"`
	ByteCount int64 `json:"byte_count"`
	// ShardRowCounts is TaskCopy's RowCount by shard.
	ShardRowCounts []int64 `json:"shard_row_counts,omitempty"`
	// SampleKeys has every sampleInterval-th key that TaskCopy read.
	SampleKeys [][]byte `json:"sample_keys,omitempty"`
	// Remaining is the parts of the task's range that did not fit in memory, in key order.
	Remaining []change.KeyRange `json:"remaining,omitempty"`
	// Failures maps the name of each target that did not take its rows to the error.
	Failures map[string]*failure.Error `json:"failures,omitempty"`
}

// destination is a target of a running task. Once err is set, the task continues without it.
type destination struct {
	target *change.Target
	shards []int
	err    error
}

// RunTask runs a Task. It is idempotent. It returns an error if an owner fails; a target's failure is in the Result.
func RunTask(ctx context.Context, topology *change.Topology, task Task) (Result, error) {
	topology = topology.WithGeneration(task.Generation)
	destinations, err := resolveTargets(topology, task)
	if err != nil {
		return Result{}, err
	}
	task.CommitTimeout = cmp.Or(task.CommitTimeout, rangejob.CallTimeout)
	var result Result
	switch task.Kind {
	case TaskCopy:
		result, err = copyRange(ctx, topology, task, destinations)
	case TaskReconcile:
		result, err = reconcileRange(ctx, topology, task, destinations)
	case TaskReceipts:
		err = copyReceipts(ctx, topology, task, destinations)
	default:
		err = failure.New(failure.Invalid, "unknown task kind %q", task.Kind)
	}
	result.Failures = map[string]*failure.Error{}
	for _, d := range destinations {
		if d.err != nil {
			result.Failures[d.target.Name] = failure.From(d.err)
		}
	}
	return result, err
}

func resolveTargets(topology *change.Topology, task Task) ([]*destination, error) {
	shardCount := len(topology.Shards)
	isUnknownOwner := func(owner change.LogID) bool { return owner < change.TotalLog || int(owner) >= shardCount }
	if len(task.Owners) != shardCount || slices.ContainsFunc(task.Owners, isUnknownOwner) {
		return nil, failure.New(failure.Invalid, "the task's owners %v do not match the %d shards", task.Owners, shardCount)
	}
	var destinations []*destination
	for i := range topology.Targets {
		target := &topology.Targets[i]
		shards, isListed := task.Targets[target.Name]
		if isListed && len(shards) > 0 && !slices.ContainsFunc(shards, func(shard int) bool { return !target.Holds(shard) }) {
			destinations = append(destinations, &destination{target: target, shards: shards})
		}
	}
	if len(destinations) == 0 || len(destinations) != len(task.Targets) {
		return nil, failure.New(failure.Invalid, "the task's targets %v do not match the topology", task.Targets)
	}
	return destinations, nil
}

// listShards returns the sorted shards that any target of the task needs.
func (t *Task) listShards() []int {
	var shards []int
	for _, own := range t.Targets {
		shards = append(shards, own...)
	}
	slices.Sort(shards)
	return slices.Compact(shards)
}

// forEachDestination calls apply for each destination that has not failed, and records its error.
// It bounds the concurrent calls, because each is an fsync on three nodes and a burst of them delays the
// application's. A call that takes over slowCallTime no longer counts, so a dead sink does not hold up the others.
func forEachDestination(destinations []*destination, apply func(index int, d *destination) error) {
	var calls sync.WaitGroup
	slots := make(chan struct{}, max(minConcurrentCalls, len(destinations)/destinationsPerCall))
	// The last targets hold the most shards, and so take the longest.
	for i, d := range slices.Backward(destinations) {
		if d.err != nil {
			continue
		}
		slots <- struct{}{}
		calls.Go(func() {
			release := sync.OnceFunc(func() { <-slots })
			defer time.AfterFunc(slowCallTime, release).Stop()
			defer release()
			d.err = apply(i, d)
		})
	}
	calls.Wait()
}

func reconcileRange(ctx context.Context, topology *change.Topology, task Task, destinations []*destination) (Result, error) {
	targets := make([]verify.StaleTarget, len(destinations))
	for i, d := range destinations {
		targets[i] = verify.StaleTarget{Target: d.target, Shards: d.shards}
	}
	outcome, err := verify.Reconcile(ctx, topology, task.Owners, task.Range, targets, task.CommitTimeout)
	for _, d := range destinations {
		d.err = outcome.Failures[d.target]
	}
	return Result{RowCount: outcome.RowCount, ByteCount: outcome.ByteCount, Remaining: outcome.Remaining}, err
}
