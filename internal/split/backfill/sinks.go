package backfill

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/split/rangejob"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const (
	// pollTimeout exceeds a leader failover. A sink that does not answer within it is left out of new tasks.
	pollTimeout = 2 * time.Second
	// A sink that failed a task is left out for minBackoff, which doubles up to maxBackoff while it keeps failing.
	minBackoff, maxBackoff = 100 * time.Millisecond, 10 * time.Second
	commitTimeoutFactor    = 3
)

// sinkTable is the coordinator's view of the sinks, from which it plans tasks.
type sinkTable struct {
	isPaused func(name string) bool
	mutex    sync.Mutex
	sinks    []*sinkStatus
	byName   map[string]*sinkStatus
	// epochs is the higher of each shard's two tables' epochs. It falls if both have lost a handoff.
	epochs []uint32
}

type sinkStatus struct {
	target *change.Target
	// state is from the poll that started at polledAt, or nil before the first answer.
	state       *change.State
	polledAt    time.Time
	isReachable bool
	backoff     wait.Backoff
	retryAt     time.Time
	// exceededTimeout is the longest commit timeout that the sink has exceeded since its last success.
	exceededTimeout time.Duration
	// mustPass is the owners' checkpoints when the sink last failed. Its stream has stalled until it passes them.
	mustPass []change.ShardVersion
}

func newSinkTable(topology *change.Topology, isPaused func(string) bool) *sinkTable {
	table := &sinkTable{isPaused: isPaused, byName: map[string]*sinkStatus{}, epochs: make([]uint32, len(topology.Shards))}
	for i := range topology.Targets {
		sink := &sinkStatus{target: &topology.Targets[i], backoff: wait.Backoff{MinDelay: minBackoff, MaxDelay: maxBackoff}}
		table.sinks, table.byName[sink.target.Name] = append(table.sinks, sink), sink
	}
	for shard := range table.epochs {
		table.epochs[shard] = change.InitialEpoch
	}
	return table
}

// poll reads the state of every sink.
func (t *sinkTable) poll(ctx context.Context) { t.pollWith(ctx, true) }

// pollWith is poll. Without needsHeads, the Head of a table's state may be old.
func (t *sinkTable) pollWith(ctx context.Context, needsHeads bool) {
	start := time.Now()
	pollContext, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	var polls sync.WaitGroup
	for _, sink := range t.sinks {
		polls.Go(func() {
			readState := sink.target.Sink.GetState
			polled, isPolled := sink.target.Sink.(change.PolledSink)
			if isPolled && !needsHeads && sink.target.Log != change.NoLog {
				readState = polled.PollState
			}
			state, err := readState(pollContext)
			t.mutex.Lock()
			defer t.mutex.Unlock()
			if start.Before(sink.polledAt) || err != nil && ctx.Err() != nil {
				return
			}
			if sink.polledAt, sink.isReachable = start, err == nil; err == nil {
				sink.state = state
				for i := range state.Shards {
					t.updateEpoch(state.Shards[i].Shard)
				}
			}
		})
	}
	polls.Wait()
}

func (t *sinkTable) updateEpoch(shard int) {
	epoch := change.InitialEpoch
	for _, log := range []change.LogID{change.TotalLog, change.LogID(shard)} {
		if state := t.byName[log.String()].state; state != nil {
			epoch = max(epoch, state.FindShard(shard).Epoch)
		}
	}
	if epoch < t.epochs[shard] {
		for _, sink := range t.sinks {
			sink.mustPass = nil
		}
	}
	t.epochs[shard] = epoch
}

func (t *sinkTable) getOwner(shard int) *sinkStatus {
	return t.byName[change.OwnerLog(shard, t.epochs[shard]).String()]
}

func (t *sinkTable) listOwners() []change.LogID {
	owners := make([]change.LogID, len(t.epochs))
	for shard, epoch := range t.epochs {
		owners[shard] = change.OwnerLog(shard, epoch)
	}
	return owners
}

// listReadyShards returns the sink's incomplete shards that a task can fill now. The sink must have joined the
// owner's log, because a Join refuses whatever was read before it.
func (t *sinkTable) listReadyShards(sink *sinkStatus) []*change.ShardState {
	if !sink.isReachable || time.Now().Before(sink.retryAt) || !sink.state.HasPassed(sink.mustPass...) {
		return nil
	}
	var ready []*change.ShardState
	for i := range sink.state.Shards {
		shard := &sink.state.Shards[i]
		if owner := t.getOwner(shard.Shard); !shard.IsComplete() && owner != sink && owner.isReachable && sink.state.FindCursor(owner.target.Log) != nil {
			ready = append(ready, shard)
		}
	}
	if len(ready) > 0 && t.isPaused(sink.target.Name) {
		return nil
	}
	return ready
}

// countIncomplete returns how many incomplete sinks can be filled now, and how many cannot.
func (t *sinkTable) countIncomplete() (readyCount, waitingCount int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, sink := range t.sinks {
		switch {
		case sink.state != nil && sink.state.IsComplete():
		case len(t.listReadyShards(sink)) > 0:
			readyCount++
		default:
			waitingCount++
		}
	}
	return readyCount, waitingCount
}

// listNeededOwners returns the owner of each shard that a sink is ready for.
func (t *sinkTable) listNeededOwners() []change.LogID {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var owners []change.LogID
	for _, sink := range t.sinks {
		for _, shard := range t.listReadyShards(sink) {
			owners = append(owners, t.getOwner(shard.Shard).target.Log)
		}
	}
	return owners
}

// hasCompleteCopy reports whether the first copy is over: some sink has all of a shard that it does not own.
// That copy replaces no row and is verified before any use, so it does not pay for confirming its scans.
func (t *sinkTable) hasCompleteCopy() bool {
	return slices.ContainsFunc(t.sinks, func(sink *sinkStatus) bool {
		return sink.state != nil && slices.ContainsFunc(sink.state.Shards, func(shard change.ShardState) bool {
			return shard.IsComplete() && !sink.state.Owns(&shard)
		})
	})
}

// planRange returns the longest subrange at the start of keyRange that each ready shard either has or lacks
// as a whole, and the tasks that fill it.
func (t *sinkTable) planRange(keyRange change.KeyRange) (change.KeyRange, []Task) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	tasks := []Task{{Kind: TaskCopy, Targets: map[string][]int{}}, {Kind: TaskReconcile, Targets: map[string][]int{}}}
	for _, sink := range t.sinks {
		for _, shard := range t.listReadyShards(sink) {
			missing := shard.Copied.FindMissing(keyRange)
			switch {
			case len(missing) == 0:
			case shard.NeedsReceipts:
				// A recovery may make any table with all rows the write side, so the receipts come first.
			case !bytes.Equal(missing[0].Start, keyRange.Start):
				keyRange.End = missing[0].Start
			default:
				keyRange.End = missing[0].End
				targets := tasks[0].Targets
				if shard.Stale {
					targets = tasks[1].Targets
				}
				targets[sink.target.Name] = append(targets[sink.target.Name], shard.Shard)
			}
		}
	}
	tasks[0].IsRefill = t.hasCompleteCopy()
	for i := range tasks {
		tasks[i].Range, tasks[i].Owners = keyRange, t.listOwners()
	}
	return keyRange, slices.DeleteFunc(tasks, func(task Task) bool { return len(task.Targets) == 0 })
}

// isCopiedEverywhere reports whether every sink holds done, after task has copied it with result.
func (t *sinkTable) isCopiedEverywhere(done change.KeyRange, task Task, result Result) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(result.Failures) == 0 && !slices.ContainsFunc(t.sinks, func(sink *sinkStatus) bool {
		return sink.state == nil || slices.ContainsFunc(sink.state.Shards, func(shard change.ShardState) bool {
			_, isFilled := slices.BinarySearch(task.Targets[sink.target.Name], shard.Shard)
			return !isFilled && !shard.Copied.Covers(done)
		})
	})
}

func (t *sinkTable) planReceipts() Task {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	task := Task{Kind: TaskReceipts, Owners: t.listOwners(), Targets: map[string][]int{}}
	for _, sink := range t.sinks {
		for _, shard := range t.listReadyShards(sink) {
			if shard.NeedsReceipts {
				task.Targets[sink.target.Name] = append(task.Targets[sink.target.Name], shard.Shard)
			}
		}
	}
	return task
}

// recordFailure leaves a sink out of new tasks until its backoff has elapsed and its stream has caught up.
func (t *sinkTable) recordFailure(name string, err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	sink := t.byName[name]
	if time.Now().Before(sink.retryAt) {
		return
	}
	sink.retryAt, sink.mustPass = time.Now().Add(sink.backoff.NextDelay()), nil
	if failure.Is(err, failure.BelowFloor) || failure.Is(err, failure.NeedsRepair) {
		return
	}
	for i := range sink.state.Shards {
		shard := &sink.state.Shards[i]
		if owner := t.getOwner(shard.Shard).state; owner != nil && !shard.IsComplete() {
			sink.mustPass = append(sink.mustPass, change.ShardVersion{Shard: shard.Shard, Version: owner.GetCheckpoint(owner.FindShard(shard.Shard))})
		}
	}
}

func (t *sinkTable) recordSuccess(name string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	sink := t.byName[name]
	sink.backoff.Reset()
	sink.exceededTimeout = 0
}

func (t *sinkTable) recordTimeout(name string, timeout time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.byName[name].exceededTimeout = timeout
}

// getCommitTimeout grows while a target of task keeps timing out. A commit can be long by design:
// a database builds its secondary indexes with the last chunk.
func (t *sinkTable) getCommitTimeout(task Task) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	timeout := rangejob.CallTimeout
	for name := range task.Targets {
		timeout = max(timeout, commitTimeoutFactor*t.byName[name].exceededTimeout)
	}
	return timeout
}

// listStates returns the last known state of each target, which is nil if it has never answered.
func (t *sinkTable) listStates() []*change.State {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	states := make([]*change.State, len(t.sinks))
	for i, sink := range t.sinks {
		states[i] = sink.state
	}
	return states
}
