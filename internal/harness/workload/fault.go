package workload

import (
	"fmt"
	"slices"
	"time"
)

// Action is what a Fault does to its target.
type Action string

// The actions. Each is undone after Fault.Duration.
const (
	ActionKill      Action = "kill"      // SIGKILL, then a restart
	ActionPause     Action = "pause"     // SIGSTOP, then SIGCONT
	ActionPartition Action = "partition" // drops the node's traffic
	ActionWipe      Action = "wipe"      // kill, with a restart on an empty disk
	ActionRestore   Action = "restore"   // kill, with a restart on an older disk
	// ActionPowerLoss is kill with the loss of unsynced writes. It needs nodes that are built with -tags mutation.
	ActionPowerLoss Action = "power-loss"
	// ActionFullDisk fails every write to a file. Half of these faults also restart the node.
	ActionFullDisk Action = "full-disk"
	// ActionRecover kills the target, and after Fault.Duration wipes its peers and runs `cluster recover`.
	ActionRecover Action = "recover"
	// ActionUpgrade moves every node from the old binary to the current one, and is spread over Fault.Duration.
	ActionUpgrade Action = "upgrade"
)

// Actions lists the default actions of random faults, which work on every build and cluster.
var Actions = []Action{ActionKill, ActionPause, ActionPartition, ActionWipe, ActionRestore}

var allActions = append([]Action{ActionPowerLoss, ActionFullDisk, ActionRecover, ActionUpgrade}, Actions...)

// LosesDisk reports whether the node returns without some of its data.
func (a Action) LosesDisk() bool { return a == ActionWipe || a == ActionRestore || a == ActionRecover }

// Target selects the node of a Fault when it fires.
type Target string

// The targets.
const (
	TargetSourceLeader   Target = "source-leader"
	TargetSourceFollower Target = "source-follower"
	TargetShardNode      Target = "shard-node"  // the leader of a seeded random shard
	TargetSearchNode     Target = "search-node" // the leader of a seeded random search partition
	TargetReader         Target = "reader"      // the node that tails a write side's log
	TargetCopier         Target = "copier"
	TargetCaller         Target = "caller"     // the node whose call Fault.At holds
	TargetController     Target = "controller" // its leader
	TargetAllSplitters   Target = "all-splitters"
	TargetAllSearchNodes Target = "all-search-nodes"
	TargetAllShardNodes  Target = "all-shard-nodes"
	TargetAll            Target = "all"
)

// SingleNodeTargets lists the targets that select one node.
var SingleNodeTargets = []Target{
	TargetSourceLeader, TargetSourceFollower, TargetShardNode, TargetSearchNode, TargetReader, TargetCopier, TargetController,
}

// ReplicaTargets lists the targets that select one replica of a group.
var ReplicaTargets = []Target{
	TargetSourceLeader, TargetSourceFollower, TargetShardNode, TargetSearchNode, TargetController,
}

var multiNodeTargets = []Target{TargetAllSplitters, TargetAllSearchNodes, TargetAllShardNodes, TargetAll}

// Direction says which traffic of its target a partition drops.
type Direction string

// The directions.
const (
	DirectionBoth     Direction = "both"     // everything, client traffic included; the default
	DirectionInbound  Direction = "inbound"  // what other nodes and clients send to the target
	DirectionOutbound Direction = "outbound" // what the target sends
	DirectionPeers    Direction = "peers"    // both ways between nodes, while clients still reach the target
	DirectionChunks   Direction = "chunks"   // only the copy's chunks on their way to the target, which then arrive late
)

// Directions lists every Direction.
var Directions = []Direction{DirectionBoth, DirectionInbound, DirectionOutbound, DirectionPeers, DirectionChunks}

// Phase is a point in a handoff or a command at which a Fault fires.
type Phase string

// The phases. The message that defines a phase is held until the fault is in effect.
const (
	PhaseBeforeFence   Phase = "before-fence"
	PhaseAfterFence    Phase = "after-fence"
	PhaseBeforeRelease Phase = "before-release"
	PhaseAfterRelease  Phase = "after-release"

	// A splitter has the controller record a command, and then resets the stores.
	PhaseBeforeCommand Phase = "before-command"
	PhaseAfterCommand  Phase = "after-command"
	PhaseBeforeReset   Phase = "before-reset"
	PhaseAfterReset    Phase = "after-reset"
)

// The phases in protocol order, and the steps that have CommandPhases.
var (
	HandoffPhases = []Phase{PhaseBeforeFence, PhaseAfterFence, PhaseBeforeRelease, PhaseAfterRelease}
	CommandPhases = []Phase{PhaseBeforeCommand, PhaseAfterCommand, PhaseBeforeReset, PhaseAfterReset}
	CommandSteps  = []StepName{StepStart, StepCopy, StepAbort, StepRebuild}
)

// FollowsCommand reports whether the controller has recorded a command by p.
func (p Phase) FollowsCommand() bool { return slices.Index(CommandPhases, p) > 0 }

// Fault is one scheduled failure.
type Fault struct {
	// During and Occurrence select the step: by default the first of that name.
	During     StepName `yaml:"during"`
	Occurrence int      `yaml:"occurrence"`
	// After is the delay from the start of the step. At replaces it in a handoff or a command.
	After     time.Duration `yaml:"after"`
	At        Phase         `yaml:"at"`
	Action    Action        `yaml:"action"`
	Target    Target        `yaml:"target"`
	Duration  time.Duration `yaml:"duration"`
	Direction Direction     `yaml:"direction"`
}

func (f Fault) String() string {
	text := fmt.Sprintf("%s %s for %v", f.Action, f.Target, f.Duration)
	if f.Direction != "" {
		text += fmt.Sprintf(" (%s)", f.Direction)
	}
	if f.At != "" {
		text += fmt.Sprintf(" at %s", f.At)
	}
	if f.During != "" {
		text += fmt.Sprintf(" during %s", f.During)
	}
	return text
}

// FindStep returns the index in expanded of the fault's step, or -1.
func (f Fault) FindStep(expanded []Step) int {
	remaining := max(f.Occurrence, 1)
	for index, step := range expanded {
		if step.Name == f.During {
			if remaining--; remaining == 0 {
				return index
			}
		}
	}
	return -1
}

// RandomFaults draws faults from Spec.Seed for as long as the steps run.
type RandomFaults struct {
	// MeanGap is the mean time between the starts of two faults, so faults can overlap.
	MeanGap     time.Duration `yaml:"mean_gap"`
	MaxDuration time.Duration `yaml:"max_duration"`
	// MaxCount ends the draws, so that the steps can finish. Zero means no limit.
	MaxCount int `yaml:"max_count"`
	// Actions defaults to all actions, and Targets to all single-node targets.
	Actions []Action `yaml:"actions"`
	Targets []Target `yaml:"targets"`
	// MaxInterruption, if set, kills, pauses or cuts off the splitter at a random phase of each of the CommandSteps,
	// for up to this long.
	MaxInterruption time.Duration `yaml:"max_interruption"`
}

// UsesAction reports whether a scheduled or a random fault can have action.
func (s *Spec) UsesAction(action Action) bool {
	if random := s.RandomFaults; random != nil &&
		(slices.Contains(random.Actions, action) || len(random.Actions) == 0 && slices.Contains(Actions, action)) {
		return true
	}
	return slices.ContainsFunc(s.Faults, func(fault Fault) bool { return fault.Action == action })
}
