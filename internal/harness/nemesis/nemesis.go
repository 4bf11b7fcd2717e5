// Package nemesis injects real faults into a local cluster: signals, cut links, upgrades,
// and lost, outdated and full disks.
package nemesis

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tablesplit/tablesplit/internal/cli/localcluster"
	"github.com/tablesplit/tablesplit/internal/harness/history"
	"github.com/tablesplit/tablesplit/internal/harness/workload"
	"github.com/tablesplit/tablesplit/internal/server/admin"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const retryDelay = 20 * time.Millisecond

// Options configures a Nemesis.
type Options struct {
	Spec    *workload.Spec
	Cluster *localcluster.Cluster
	// Network is nil unless NeedsNetwork(Spec).
	Network *Network
	// GetStatus returns the most recent status that could be read.
	GetStatus func(ctx context.Context) admin.Status
	Operator  Operator
	// AbandonCommand is called when a fault interrupts a command that the controller has recorded.
	AbandonCommand func()
	// GetElapsed is the clock of Event.
	GetElapsed func() time.Duration
	Logf       func(format string, arguments ...any)
}

// Event is a fault that fired.
type Event struct {
	Fault workload.Fault
	Nodes []string
	Start time.Duration
	// End is when the fault was undone, or 0 while it is in effect.
	End time.Duration
}

// Nemesis runs the faults of a workload.
type Nemesis struct {
	options   Options
	steps     []workload.Step
	processes processControl
	running   sync.WaitGroup
	// exclusion is held exclusively by a forced recovery, and shared by every other fault.
	exclusion sync.RWMutex
	// stopRandom ends the draws of random faults.
	stopRandom context.CancelFunc

	mutex  sync.Mutex
	events []*Event
	losses []history.Loss
	err    error
}

// NeedsNetwork reports whether spec has a fault that acts on the traffic between nodes.
func NeedsNetwork(spec *workload.Spec) bool {
	return spec.UsesAction(workload.ActionPartition) ||
		spec.RandomFaults != nil && spec.RandomFaults.MaxInterruption > 0 ||
		slices.ContainsFunc(spec.Faults, func(fault workload.Fault) bool { return fault.At != "" })
}

// New returns a Nemesis that has not injected anything yet.
func New(options Options) *Nemesis {
	return &Nemesis{options: options, steps: workload.ExpandSteps(options.Spec.Steps), processes: processControl{cluster: options.Cluster}, stopRandom: func() {}}
}

// BeginStep schedules the faults of the step at index, and returns the function
// to call when the step ends. A fault that has not fired by then never does.
func (n *Nemesis) BeginStep(ctx context.Context, index int) (endStep func()) {
	stepContext, endStep := context.WithCancel(ctx)
	var starts []func()
	for number, fault := range n.options.Spec.Faults {
		if fault.FindStep(n.steps) != index {
			continue
		}
		source := rand.New(rand.NewPCG(n.options.Spec.Seed, uint64(number)))
		// A handoff is over in milliseconds, so a target that is needed soon is resolved in advance.
		var nodes []string
		if fault.After < time.Second {
			nodes = n.resolveTarget(n.options.GetStatus(ctx), fault.Target, source)
		}
		starts = append(starts, func() { n.scheduleFault(ctx, stepContext, fault, nodes, source) })
	}
	n.scheduleInterruption(ctx, stepContext, index)
	for _, start := range starts {
		start()
	}
	return endStep
}

func (n *Nemesis) scheduleFault(ctx, stepContext context.Context, fault workload.Fault, nodes []string, source *rand.Rand) {
	var reached <-chan string
	resume := func() {}
	if fault.At != "" {
		reached, resume = n.options.Network.armTrigger(fault.At, 0)
	}
	n.running.Go(func() {
		defer resume()
		isDue := fault.After == 0 || wait.Sleep(stepContext, fault.After)
		if reached != nil {
			select {
			case caller := <-reached:
				if fault.Target == workload.TargetCaller {
					nodes = []string{caller}
				}
			case <-stepContext.Done():
				isDue = false
			}
		}
		for isDue && len(nodes) == 0 {
			nodes = n.resolveTarget(n.options.GetStatus(ctx), fault.Target, source)
			isDue = len(nodes) > 0 || wait.Sleep(stepContext, retryDelay)
		}
		if !isDue {
			n.recordError(fmt.Errorf("the fault %q never fired: its step ended before it was due or had a target", fault))
			return
		}
		n.runFault(ctx, fault, nodes, resume)
	})
}

// runFault injects fault, calls onInjected, and undoes it after its duration or at the end of ctx.
func (n *Nemesis) runFault(ctx context.Context, fault workload.Fault, nodes []string, onInjected func()) {
	event := &Event{Fault: fault, Nodes: nodes, Start: n.options.GetElapsed()}
	n.mutex.Lock()
	n.events = append(n.events, event)
	n.mutex.Unlock()
	n.options.Logf("fault: %v: %v", fault, nodes)

	defer onInjected()
	var err error
	if fault.Action == workload.ActionRecover {
		err = n.recoverFromSurvivor(ctx, fault, nodes[0], onInjected)
	} else {
		err = n.injectAndUndo(ctx, fault, nodes, onInjected)
	}
	if err != nil {
		n.recordError(fmt.Errorf("fault %q on %v: %w", fault, nodes, err))
	}
	n.mutex.Lock()
	event.End = n.options.GetElapsed()
	n.mutex.Unlock()
	n.options.Logf("fault ended: %s %v", fault.Action, nodes)
}

func (n *Nemesis) injectAndUndo(
	ctx context.Context, fault workload.Fault, nodes []string, onInjected func(),
) (err error) {
	n.exclusion.RLock()
	defer n.exclusion.RUnlock()
	if fault.At.FollowsCommand() {
		n.options.AbandonCommand()
	}
	source := rand.New(rand.NewPCG(n.options.Spec.Seed, uint64(len(n.ListEvents()))))
	undo := func() error { return nil }
	switch fault.Action {
	case workload.ActionKill:
		undo, err = n.processes.killNodes(nodes)
	case workload.ActionPause:
		if fault.Target == workload.TargetCaller {
			// The held request stays held, as if the caller had been paused just before it sent that.
			defer n.options.Network.Cut(nodes, workload.DirectionOutbound)()
		}
		undo, err = n.processes.pauseNodes(nodes)
	case workload.ActionPowerLoss:
		undo, err = n.processes.cutPower(nodes, source)
	case workload.ActionWipe:
		undo, err = n.processes.wipeNodes(nodes)
	case workload.ActionRestore:
		undo, err = n.processes.restoreNodes(ctx, nodes, onInjected)
	case workload.ActionFullDisk:
		undo, err = n.processes.fillDisks(nodes, source.IntN(2) == 0)
	case workload.ActionPartition:
		defer n.options.Network.Cut(nodes, fault.Direction)()
	case workload.ActionUpgrade:
		onInjected()
		return n.upgradeNodes(ctx, fault.Duration, source)
	}
	onInjected()
	if err == nil {
		wait.Sleep(ctx, fault.Duration)
	}
	return errors.Join(err, undo())
}

func (n *Nemesis) recordError(err error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.err = errors.Join(n.err, err)
}

// ListEvents returns the faults that have fired, in order.
func (n *Nemesis) ListEvents() []Event {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	events := make([]Event, len(n.events))
	for index, event := range n.events {
		events[index] = *event
	}
	return events
}

// CheckNodes returns an error if a node has exited without being killed.
func (n *Nemesis) CheckNodes() error { return n.processes.checkNodes() }

// Finish stops the random faults and waits until every fault has been undone.
// It returns an error if a fault never fired or could not be injected.
func (n *Nemesis) Finish() error {
	n.stopRandom()
	n.running.Wait()
	rules := n.options.Spec.RandomFaults
	hasInterruption := slices.ContainsFunc(n.events, func(event *Event) bool { return event.Fault.At != "" })
	switch {
	case rules != nil && len(n.events) == 0:
		return errors.Join(n.err, errors.New("no random fault fired before the steps ended"))
	case rules != nil && rules.MaxInterruption > 0 && !hasInterruption:
		return errors.Join(n.err, errors.New("no command was interrupted, although random_faults.max_interruption is set"))
	}
	return n.err
}
