package nemesis

import (
	"context"
	"math"
	"math/rand/v2"
	"time"

	"github.com/tablesplit/tablesplit/internal/config"
	"github.com/tablesplit/tablesplit/internal/wait"
	"github.com/tablesplit/tablesplit/internal/workload"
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
	return fault, time.Duration(source.Int64N(2 * int64(rules.MeanGap)))
}

// pickOne returns an element of values or, if that is empty, of defaults.
func pickOne[T any](source *rand.Rand, values, defaults []T) T {
	if len(values) == 0 {
		values = defaults
	}
	return values[source.IntN(len(values))]
}
