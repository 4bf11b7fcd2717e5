package nemesis

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/harness/workload"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

// StartRandomFaults draws the workload's random faults, if it has any, until Finish.
// The seed fixes each draw; the node that it hits depends on who holds the role then.
func (n *Nemesis) StartRandomFaults(ctx context.Context) {
	rules := n.options.Spec.RandomFaults
	if rules == nil {
		return
	}
	drawContext, stop := context.WithCancel(ctx)
	n.stopRandom = stop
	n.running.Go(func() {
		source := rand.New(rand.NewPCG(n.options.Spec.Seed, math.MaxUint64))
		// Only one node of a role ever loses its disk, because two lost replicas may lose acknowledged writes.
		diskVictims := map[config.Role][]string{}
		for count := 0; rules.MaxCount == 0 || count < rules.MaxCount; count++ {
			fault, gap := drawFault(rules, source)
			if !wait.Sleep(drawContext, gap) {
				return
			}
			nodes := n.resolveTarget(n.options.GetStatus(ctx), fault.Target, rand.New(rand.NewPCG(source.Uint64(), 0)))
			if fault.Action == workload.ActionRecover && len(nodes) > 0 {
				// The next faults would only queue up behind it.
				forced := make(chan struct{})
				n.running.Go(func() { n.runFault(ctx, fault, nodes, sync.OnceFunc(func() { close(forced) })) })
				<-forced
				continue
			}
			if role := roleByTarget[fault.Target]; fault.Action.LosesDisk() && role != config.RoleSplitter {
				if len(nodes) > 1 {
					fault.Action = workload.ActionKill
				} else if diskVictims[role] == nil {
					diskVictims[role] = nodes
				} else {
					nodes = diskVictims[role]
				}
			}
			if len(nodes) > 0 {
				n.running.Go(func() { n.runFault(ctx, fault, nodes, func() {}) })
			}
		}
	})
}

func drawFault(rules *workload.RandomFaults, source *rand.Rand) (fault workload.Fault, gap time.Duration) {
	fault = workload.Fault{
		Action:   pickOne(source, rules.Actions, workload.Actions),
		Target:   pickOne(source, rules.Targets, workload.SingleNodeTargets),
		Duration: time.Duration(source.Int64N(int64(rules.MaxDuration))).Round(time.Millisecond),
	}
	if fault.Action == workload.ActionPartition {
		fault.Direction = pickOne(source, nil, workload.Directions)
	}
	if fault.Action == workload.ActionRecover && !slices.Contains(workload.ReplicaTargets, fault.Target) {
		fault.Target = pickOne(source, nil, workload.ReplicaTargets)
	}
	return fault, time.Duration(source.Int64N(2 * int64(rules.MeanGap)))
}

// maxSkippedResetCount lets an interruption fall after some of a command's stores have been reset.
const maxSkippedResetCount = 3

var interruptingActions = []workload.Action{workload.ActionKill, workload.ActionPause, workload.ActionPartition}

// scheduleInterruption draws a fault for the splitter that runs the command of the step at index, if it has one.
func (n *Nemesis) scheduleInterruption(ctx, stepContext context.Context, index int) {
	rules, step := n.options.Spec.RandomFaults, n.steps[index].Name
	if rules == nil || rules.MaxInterruption <= 0 || !slices.Contains(workload.CommandSteps, step) {
		return
	}
	source := rand.New(rand.NewPCG(n.options.Spec.Seed, math.MaxUint32+uint64(index)))
	fault := workload.Fault{
		During: step, At: pickOne(source, nil, workload.CommandPhases), Target: workload.TargetCaller,
		Action:   pickOne(source, nil, interruptingActions),
		Duration: time.Duration(source.Int64N(int64(rules.MaxInterruption))).Round(time.Millisecond),
	}
	if fault.Action == workload.ActionKill {
		// A killed splitter has no stale command to come back with.
		fault.Duration %= rules.MaxDuration
	}
	skipCount := 0
	if step != workload.StepRebuild && (fault.At == workload.PhaseBeforeReset || fault.At == workload.PhaseAfterReset) {
		skipCount = source.IntN(maxSkippedResetCount + 1)
	}
	reached, resume := n.options.Network.armTrigger(fault.At, skipCount)
	n.running.Go(func() {
		defer resume()
		select {
		case caller := <-reached:
			n.runFault(ctx, fault, []string{caller}, resume)
		case <-stepContext.Done():
		}
	})
}

// pickOne returns an element of values or, if that is empty, of defaults.
func pickOne[T any](source *rand.Rand, values, defaults []T) T {
	if len(values) == 0 {
		values = defaults
	}
	return values[source.IntN(len(values))]
}
