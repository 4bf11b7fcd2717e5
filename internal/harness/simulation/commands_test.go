package simulation

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/harness/memorystore"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/split/lifecycle"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const (
	// firstCommandSeed starts the seeds in which the operator starts, aborts, rebuilds and finishes the split.
	firstCommandSeed = 1 << 31
	// maxHeartbeatInterval is how long a running process may act on an outdated state of the controller.
	maxHeartbeatInterval = 150 * time.Millisecond
)

var requiredCommandEvents = []string{
	"start completed", "abort completed", "abort failed", "rebuild completed", "rebuild failed", "finish completed",
	"finish failed", "abort superseded", "abort of an unfinished command", "abort during a fence", "cutover", "rollback",
	"crash of the coordinator", "freeze of the coordinator", "outage of the controller", "Reset rejected as outdated",
	"ReleaseLog rejected as outdated", "Join rejected as outdated", "Apply rejected as outdated", "migrate completed",
}

func TestSchedulesWithCommands(t *testing.T) {
	// Each of these schedules polls the controller, and takes several times as long.
	checkSeeds(t, firstCommandSeed+*firstSeed, *seedCount/4, requiredCommandEvents)
}

// Each seed restores a store to before an abort, or to the middle of one.
func TestSchedulesWithCommandsAndRecoveries(t *testing.T) {
	for _, seed := range []uint64{6442450947, 6442451117, 6442451161, 6442452275, 6442452744, 6442452758} {
		checkSeeds(t, seed, 1, nil)
	}
}

// controller keeps the commands. Its node has no rows, and exists so that the network can delay and drop its messages.
type controller struct {
	node  *node
	mutex sync.Mutex
	split lifecycle.Split
}

func newController(isStarted bool) *controller {
	store := memorystore.New(memorystore.Options{Self: change.NoLog, ComputeShard: func([]byte) int { return 0 }})
	return &controller{
		node:  &node{name: "controller", target: change.Target{Log: change.NoLog}, store: store},
		split: lifecycle.Split{IsStarted: isStarted},
	}
}

func (c *controller) getSplit() *lifecycle.Split {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return new(c.split)
}

func (c *controller) commit(modify func(*lifecycle.Split) (bool, error)) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_, err := modify(&c.split)
	return err
}

func (w *world) linkToController(topology *change.Topology) *link {
	return w.newLink(topology.Targets[len(topology.Targets)-1].Sink.(*link).process, w.controller.node)
}

// followController runs a job for each key that getKey derives from the process's view of the controller, except "".
func (w *world) followController(
	ctx context.Context, l *link, getKey func(*lifecycle.Split) string, run func(context.Context, *lifecycle.Split),
) {
	random, currentKey, stopJob := w.newRandom("heartbeats of "+l.process.name), "", func() {}
	defer func() { stopJob() }()
	read := func(context.Context) (*lifecycle.Split, error) { return w.controller.getSplit(), nil }
	for wait.Sleep(ctx, drawDuration(random, maxHeartbeatInterval)) {
		split, err := sendRead(ctx, l, "Heartbeat", nil, read)
		if err != nil || getKey(split) == currentKey {
			continue
		}
		stopJob()
		if currentKey = getKey(split); currentKey != "" {
			jobContext, cancel := context.WithCancel(ctx)
			var job sync.WaitGroup
			job.Go(func() { run(jobContext, split) })
			stopJob = func() { cancel(); job.Wait() }
		}
	}
}

// startSplitService is startService for a role that works while a split is started.
func (w *world) startSplitService(name string, run func(context.Context, *change.Topology, uint64)) *service {
	if !w.profile.hasCommands {
		return w.startService(name, run)
	}
	getKey := func(split *lifecycle.Split) string {
		return map[bool]string{true: fmt.Sprint(split.SplitGeneration)}[split.IsStarted]
	}
	return w.startService(name, func(ctx context.Context, topology *change.Topology, term uint64) {
		w.followController(ctx, w.linkToController(topology), getKey, func(ctx context.Context, split *lifecycle.Split) {
			run(ctx, topology.WithGeneration(split.SplitGeneration), term)
		})
	})
}

func (w *world) runCoordinator(ctx context.Context, topology *change.Topology, _ uint64) {
	l := w.linkToController(topology)
	getKey := func(split *lifecycle.Split) string {
		if active := split.GetOperation(); active != nil {
			return fmt.Sprint(active.Generation, active.IsDecided)
		}
		return ""
	}
	w.followController(ctx, l, getKey, func(ctx context.Context, split *lifecycle.Split) {
		operation := *split.GetOperation()
		submit := func(ctx context.Context, report lifecycle.Report) error {
			return sendCommand(ctx, l, "Submit", []byte(report.Outcome), func(context.Context) error {
				err := w.controller.commit(func(split *lifecycle.Split) (bool, error) { return split.Advance(&report) })
				if err == nil {
					w.count(string(operation.Kind) + " " + string(report.Outcome))
				}
				return err
			})
		}
		(&lifecycle.Driver{Topology: topology, Submit: submit}).RunStep(ctx, operation)
	})
}

func (w *world) beginOperation(operation lifecycle.Operation) error {
	operation.ID, operation.Generation = time.Since(w.start).String(), w.controller.getSplit().LastGeneration
	return w.controller.commit(func(split *lifecycle.Split) (bool, error) { return split.Begin(operation, 0) })
}

// issueCommands begins commands, without the splitter's early refusals, and interrupts them until the faults end.
func (w *world) issueCommands() {
	coordinator, random := w.startService("coordinator", w.runCoordinator), w.newRandom("commands")
	for !w.isHealed.Load() && w.context.Err() == nil {
		operation, split := lifecycle.Operation{Kind: lifecycle.KindStart}, w.controller.getSplit()
		if split.IsStarted || random.IntN(8) == 0 {
			operation.Kind = choose(random,
				lifecycle.KindAbort, lifecycle.KindAbort, lifecycle.KindRebuild, lifecycle.KindFinish, lifecycle.KindMigrate)
			operation.SchemaRevision = split.SchemaRevision + 1
			operation.Targets = []string{choose(random, w.nodes...).name}
			w.waitForFenceAtRandom(random, w.getNode(change.LogID(random.IntN(2)-1)))
		}
		if !w.isHealed.Load() && w.beginOperation(operation) == nil {
			w.countCircumstances(operation)
			wait.Sleep(w.context, drawDuration(random, 2*maxHeartbeatInterval))
			switch length := drawDuration(random, maxFaultLength); random.IntN(6) {
			case 0:
				w.count("crash of the coordinator")
				coordinator.crash(length / 8)
			case 1, 2:
				w.count("freeze of the coordinator")
				stale := coordinator.startSuccessor(0)
				stale.running.closeFor(length)
				time.AfterFunc(length+staleLifetime, stale.crash)
			case 3:
				w.count("outage of the controller")
				w.controller.node.reachable.closeFor(length / 4)
			}
		}
		wait.Sleep(w.context, drawDuration(random, choose(random, 100*time.Millisecond, time.Second)))
	}
}

func (w *world) countCircumstances(operation lifecycle.Operation) {
	if len(w.controller.getSplit().Operations) > 1 {
		w.count("abort of an unfinished command")
	}
	if slices.ContainsFunc(w.listStates()[0].Shards, func(shard change.ShardState) bool { return shard.Fence != 0 }) {
		w.count(string(operation.Kind) + " during a fence")
	}
}

// completeCommands waits for the last command, leaves the stores time to break a rule while idle, and starts the split.
func (w *world) completeCommands() {
	for deadline := time.Now().Add(recoveryTimeout); wait.Sleep(w.context, maxHeartbeatInterval); {
		split := w.controller.getSplit()
		for _, n := range w.nodes {
			w.observe(n)
		}
		switch {
		case time.Now().After(deadline):
			w.reportViolation("promise 3: a command is not complete %s after the faults: %+v", recoveryTimeout, split)
			return
		case split.GetOperation() != nil, w.profile.hasRecoveries && w.repeatLostCommand(split):
		case split.IsStarted:
			return
		default:
			_ = w.beginOperation(lifecycle.Operation{Kind: lifecycle.KindStart}) // The next round sees a refusal.
		}
	}
}

// repeatLostCommand does what a splitter does periodically, and reports whether the stores disagreed with split.
func (w *world) repeatLostCommand(split *lifecycle.Split) bool {
	states := w.listStates()
	if slices.ContainsFunc(states[:1+w.profile.shardCount], (*change.State).HasUnconfirmedShard) {
		return true
	}
	kind := split.FindLostCommand(states, w.profile.shardCount)
	if kind != "" {
		w.count("repeated " + string(kind))
		_ = w.beginOperation(lifecycle.Operation{Kind: kind}) // The next round sees a refusal.
		return true
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, n := range w.nodes {
		w.checkLifecycle(n)
	}
	return false
}

// wasRestored reports whether n may have lost the commands by which it would reject a delayed one.
func (w *world) wasRestored(n *node) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return len(n.replaced) > 0
}

// checkResetIsCurrent is called after a store has applied reset. Only a command that is not complete may do that.
func (w *world) checkResetIsCurrent(n *node, reset *change.Reset) {
	kind, isDestructive := map[change.Action]lifecycle.Kind{
		change.ActionRefill: lifecycle.KindRebuild, change.ActionStop: lifecycle.KindAbort, change.ActionFinish: lifecycle.KindFinish,
	}[reset.Action]
	isPending := func(operation lifecycle.Operation) bool {
		// An abort that has replaced a rebuild empties the store anyway.
		isReplaced := kind == lifecycle.KindRebuild && operation.Kind == lifecycle.KindAbort && operation.IsDecided
		return operation.Kind == kind || isReplaced
	}
	if isDestructive && reset.Generation != 0 && !w.wasRestored(n) &&
		!slices.ContainsFunc(w.controller.getSplit().Operations, isPending) {
		w.reportViolation("promise 1: %s applied %+v after its command had ended", n.name, *reset)
	}
}

// checkLifecycle compares a store with the controller. The caller holds the world's mutex.
func (w *world) checkLifecycle(n *node) {
	split := w.controller.getSplit()
	state, err := n.store.GetState(w.context)
	hasRows, isRetained := len(n.store.ListRows(0)) > 0, n.store.IsLogRetained()
	if later := w.controller.getSplit(); err != nil || later.LastGeneration != split.LastGeneration ||
		later.IsStarted != split.IsStarted {
		return
	}
	isIdle := !split.IsStarted && split.GetOperation() == nil
	isFinal := split.IsFinished && !w.profile.hasRecoveries // A recovery can return a shard to the total table.
	for _, shard := range state.Shards {
		isOnTotal := change.OwnerLog(shard.Shard, shard.Epoch) == change.TotalLog
		for violation, hasOccurred := range map[string]bool{
			"promise 1: %s shows a write side without a reverse stream": state.Self == change.TotalLog && !isOnTotal && !split.IsStarted,
			"promise 4: %s took a shard back after the finish":          state.Self == change.TotalLog && isOnTotal && isFinal,
			"promise 3: %s answers although no stream feeds it":         isIdle && !state.Owns(&shard) && (hasRows || len(shard.Copied) > 0),
			"promise 3: the log of %s is held after the abort":          isIdle && isRetained,
		} {
			if hasOccurred {
				w.violations = append(w.violations, fmt.Sprintf(violation, n.name))
			}
		}
	}
}
