package simulation

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/split/handoff"
	"github.com/tablesplit/tablesplit/internal/split/verify"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const (
	// drainDuration outlasts every fault, delayed message, stale process and fence from before the faults ended.
	drainDuration = maxFaultLength + maxFaultDelay + change.FenceTimeout
	// recoveryTimeout is the requirements' allowance for recovery after a fault.
	recoveryTimeout = 30 * time.Second
	// maxLag is promise 3's bound.
	maxLag = 5 * time.Second
)

// runSchedule runs one seed inside a synctest bubble: writes and handoffs under faults, recovery, and then the checks.
func runSchedule(seed uint64, spoolDirectory string, printTrace func(string)) *world {
	ctx, cancel := context.WithCancel(context.Background())
	profile := drawProfile(rand.New(rand.NewPCG(seed, 0)))
	profile.hasRecoveries = seed >= firstRecoverySeed
	profile.hasCommands = seed&firstCommandSeed != 0
	w := newWorld(ctx, seed, profile, spoolDirectory)
	w.printTrace = printTrace
	loader := w.newClient(0)
	for keyIndex := range w.keys {
		if loader.random.IntN(4) > 0 {
			loader.write(ctx, keyIndex, change.OperationPut, false)
		}
	}
	w.startSplit()
	w.startOperator()
	if profile.hasCommands {
		w.goroutines.Go(w.issueCommands)
	}
	w.goroutines.Go(w.collectTombstones)
	if profile.hasRecoveries {
		w.startRecoveryServices()
		w.goroutines.Go(w.injectRecoveries)
	}
	clientContext, cancelClients := context.WithTimeout(ctx, faultDuration+recoveryTimeout)
	defer cancelClients()
	var clients sync.WaitGroup
	for index := range w.profile.clientCount {
		client := w.newClient(index + 1)
		clients.Go(func() {
			for wait.Sleep(clientContext, drawDuration(client.random, 2*w.profile.writeInterval)) && !w.isHealed.Load() {
				client.writeAtRandom(clientContext)
			}
		})
	}
	w.injectFaults()
	w.count("end of the faults")
	w.isHealed.Store(true)
	clients.Wait()
	wait.Sleep(ctx, drainDuration)
	if profile.hasCommands {
		w.completeCommands()
	}

	isSettled := w.waitUntilSettled(recoveryTimeout, "recovery") && w.checkHealthyOperation(loader)
	cancel()
	w.goroutines.Wait()
	w.checkHistory(isSettled)
	return w
}

func (w *world) listStates() []*change.State {
	states := make([]*change.State, len(w.nodes))
	for i, n := range w.nodes {
		// The call fails only when the schedule has ended.
		states[i], _ = n.store.GetState(w.context)
	}
	return states
}

// isSettled reports whether every sink is complete, unfenced and at the head of each log that it follows.
func (w *world) isSettled() bool {
	states := w.listStates()
	for i, state := range states {
		if !state.IsComplete() || slices.ContainsFunc(state.Shards, func(shard change.ShardState) bool { return shard.Fence != 0 }) {
			return false
		}
		// A start can precede this call by less than the supervisor's poll interval.
		if w.profile.hasCommands && slices.ContainsFunc(state.Shards, func(shard change.ShardState) bool { return shard.Recovery.VoidsVerify }) {
			return false
		}
		for _, source := range states[:w.profile.shardCount+1] {
			isFollower := source != state && (source.Self == change.TotalLog || w.nodes[i].target.Holds(int(source.Self)))
			if cursor := state.FindCursor(source.Self); isFollower && (cursor == nil || cursor.Position < source.Head) {
				return false
			}
		}
	}
	return true
}

func (w *world) waitUntilSettled(timeout time.Duration, phase string) bool {
	for deadline := time.Now().Add(timeout); !w.isSettled(); wait.Sleep(w.context, 50*time.Millisecond) {
		if time.Now().After(deadline) {
			w.reportViolation("promise 3: the sinks are not complete and current %s after %s", timeout, phase)
			for _, state := range w.listStates() {
				w.reportViolation("state: %+v", *state)
			}
			return false
		}
	}
	return true
}

// checkHealthyOperation checks that after recovery a handoff succeeds, retries are recognized, writes reach every sink in time,
// verify repairs exactly the planted row, and the logs are quiet.
func (w *world) checkHealthyOperation(c *client) bool {
	ctx, cancel := context.WithTimeout(w.context, recoveryTimeout)
	defer cancel()
	split := w.controller.getSplit()
	topology := w.newTopology(c.process).WithGeneration(split.SplitGeneration)
	request := handoff.Request{ToShards: c.random.IntN(2) == 0, CommandGeneration: split.LastGeneration}
	if _, err := handoff.Run(ctx, topology, request); (err != nil) != (split.IsFinished && !request.ToShards) {
		w.reportViolation("the handoff after recovery returned %v, with IsFinished = %t", err, split.IsFinished)
	}
	w.resendLastWrites(ctx)
	for range 3 {
		c.writeAtRandom(ctx)
	}
	if !w.waitUntilSettled(maxLag, "healthy writes") {
		return false
	}
	settled := w.listStates()

	// The second replica answers no reads, so the planted row is never shown.
	keyIndex := c.random.IntN(len(w.keys))
	partition := w.cluster.SearchPartitions[w.cluster.ComputeShard(w.keys[keyIndex])%w.profile.partitionCount]
	partition.PlantRow(1, change.Row{Key: w.keys[keyIndex], Value: []byte("planted"), Version: change.Version{Epoch: 1, Position: 1}})
	report, err := verify.Run(ctx, verify.Options{Topology: topology, Repair: true})
	if err != nil || report.DifferenceCount != 1 || !report.HasPassed() {
		w.reportViolation("verify did not repair exactly the planted row: %+v, error %v", report.Findings, err)
	}
	for i, state := range w.listStates() {
		if state.Head != settled[i].Head {
			w.reportViolation("R6: the log of %s grew from %d to %d without writes", w.nodes[i].name, settled[i].Head, state.Head)
		}
		if state.EchoedChangeCount > 0 && !w.profile.disablesOriginFilter {
			w.reportViolation("R6: %d changes were echoed to %s", state.EchoedChangeCount, w.nodes[i].name)
		}
	}
	return true
}

// resendLastWrites repeats each session's last write to each shard, which must get its first result (R10).
func (w *world) resendLastWrites(ctx context.Context) {
	w.mutex.Lock()
	writes, mayBeLost := slices.Clone(w.writes), map[*writeRecord]bool{}
	for _, e := range w.executions {
		mayBeLost[e.write] = mayBeLost[e.write] || w.mayBeLost(&e, time.Since(w.start))
	}
	w.mutex.Unlock()
	isResent := map[[2]int]bool{}
	for _, write := range slices.Backward(writes) {
		if key := [2]int{int(write.Request.Session[0]), w.cluster.ComputeShard(write.Key)}; !isResent[key] {
			if isResent[key] = true; mayBeLost[write] {
				continue
			}
			if result, err := w.cluster.Write(ctx, &write.Write); err != nil || result != write.result {
				w.reportViolation("promise 1: the retry of write %s of key %s got %v, expected %v; error %v", write.Value, write.Key, result, write.result, err)
			}
		}
	}
}
