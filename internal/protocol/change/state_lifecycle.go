package change

import (
	"slices"

	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/protocol/mutation"
)

// Mode says whether a store takes part in a split.
type Mode uint8

const (
	// ModeRunning is also the mode of a store that no command has reached.
	ModeRunning Mode = iota
	// ModeStopped follows an abort. The store takes no stream, copy, handoff or hold on its log.
	ModeStopped
	// ModeFinished follows a finish. The streams continue, and no rollback is possible.
	ModeFinished
)

// Lifecycle is what a store knows of the operator's commands (R14). The controller gives each command a higher
// generation than the last, so a store can reject whatever a paused process or a delayed message still sends for an
// earlier one. A command sets the Lifecycle of all the store's shards at once. Each shard has a copy, because a store
// may load only some of its shards for a commit.
type Lifecycle struct {
	Mode Mode
	// SplitGeneration is the generation of the last start, migration or abort.
	SplitGeneration uint64
	// CommandGeneration is the generation of the last command, which may have been cancelled.
	CommandGeneration uint64
}

// Action is what a Reset does.
type Action uint8

const (
	// ActionRefill makes a sink copy the shards that it does not own again. Its streams continue.
	ActionRefill Action = iota
	// ActionStart admits the effects of the split with Reset.Generation, and rejects those of earlier splits.
	ActionStart
	// ActionStop ends the split. The total table commits it first, and only while it owns every shard without a fence,
	// so its log decides between an abort and a cutover. Every other store discards its rows with it.
	ActionStop
	// ActionFinish ends rollbacks. The total table commits it first, and only while it neither owns a shard nor has
	// confirmed a fence, so its log decides between a finish and a rollback.
	ActionFinish
	// ActionCancel makes a refusal final: the store rejects Reset.Generation from now on, unless it has applied it.
	ActionCancel
)

// Reset is the effect of an operator's command on one store.
type Reset struct {
	// Discard deletes the rows first, so that chunks refill the sink. Otherwise they stay, and patches correct them.
	Discard bool
	Action  Action
	// Generation is the command's. It is 0 for a refill that a store orders itself, which no generation rejects.
	Generation uint64
	// Owners, for ActionStop, is the ownership with which the total table stopped.
	Owners []Ownership
	// Migrations, for ActionStart, are those of the schema in which the generation projects its rows.
	Migrations []byte
}

// GetLifecycle returns the Lifecycle of the store's shards.
func (s *State) GetLifecycle() Lifecycle {
	if len(s.Shards) == 0 {
		return Lifecycle{}
	}
	return s.Shards[0].Lifecycle
}

// CheckGeneration returns an error unless the store takes the effects of the split that started in generation.
func (s *State) CheckGeneration(generation uint64) error {
	switch lifecycle := s.GetLifecycle(); {
	case mutation.Enabled(mutation.Generation):
		return nil
	case generation < lifecycle.SplitGeneration:
		return failure.New(failure.Superseded, "generation %d of the split has ended: the store is in generation %d",
			generation, lifecycle.SplitGeneration)
	case generation > lifecycle.SplitGeneration || lifecycle.Mode == ModeStopped:
		return failure.New(failure.Gap, "the store has not joined the split of generation %d", generation)
	}
	return nil
}

// CheckRetain returns an error unless the store's log may be held. A hold after an abort would never end.
func (s *State) CheckRetain() error {
	if s.GetLifecycle().Mode == ModeStopped && !mutation.Enabled(mutation.Generation) {
		return failure.New(failure.Refused, "log %s cannot be held, because its store is in no split", s.Self)
	}
	return nil
}

// CheckReleaseLog returns Superseded if a split that started after the last abort needs the hold on the store's log.
func (s *State) CheckReleaseLog() error {
	lifecycle := s.GetLifecycle()
	if lifecycle.Mode != ModeStopped && lifecycle.SplitGeneration != 0 && !mutation.Enabled(mutation.Generation) {
		return failure.New(failure.Superseded, "the split of generation %d holds log %s", lifecycle.SplitGeneration, s.Self)
	}
	return nil
}

// ApplyReset applies a command. If it returns nil and reset.Discard is set, the store must delete all its rows and
// tombstones in the same commit. It keeps its receipts. The result is Superseded if the store has seen the command's
// generation or a later one, so a repeated command never discards a second time.
func (s *State) ApplyReset(reset *Reset) (err error) {
	next := s.GetLifecycle()
	seen := next.CommandGeneration
	if reset.Action == ActionStart {
		seen = next.SplitGeneration // A store that missed a start can get a later command of that split first.
	}
	isFenced := (reset.Generation != 0 || reset.Action != ActionRefill) && !mutation.Enabled(mutation.Generation)
	if isFenced && reset.Generation <= seen {
		return failure.New(failure.Superseded, "the command has generation %d, and the store has seen generation %d",
			reset.Generation, seen)
	}
	mustDiscard := reset.Action == ActionStop && s.Self != TotalLog
	if reset.Action != ActionRefill && reset.Discard != mustDiscard {
		return failure.New(failure.Invalid, "action %d at store %s needs Discard = %t", reset.Action, s.Self, mustDiscard)
	}
	switch reset.Action {
	case ActionRefill:
		err = s.refillShards(reset.Discard)
	case ActionStart:
		if next.SplitGeneration = reset.Generation; next.Mode == ModeStopped {
			next.Mode = ModeRunning
		}
	case ActionStop:
		next.Mode, next.SplitGeneration = ModeStopped, reset.Generation
		err = s.stopShards(reset.Owners)
	case ActionFinish:
		next.Mode, err = ModeFinished, s.CheckFinish()
	case ActionCancel:
	}
	if err != nil {
		return err
	}
	next.CommandGeneration = max(next.CommandGeneration, reset.Generation)
	for i := range s.Shards {
		s.Shards[i].Lifecycle = next
		if s.Self == NoLog && (reset.Action == ActionStart || reset.Action == ActionStop) {
			s.Shards[i].Recovery.IsBlank = false
		}
	}
	return nil
}

func newHandoffRefusal(shard *ShardState) error {
	return failure.New(failure.Refused, "shard %d is in a handoff", shard.Shard)
}

func newOwnerRefusal(shard *ShardState) error {
	return failure.New(failure.Refused, "store %s is the write side of shard %d",
		OwnerLog(shard.Shard, shard.Epoch), shard.Shard)
}

// refillShards makes the shards that the store does not own incomplete.
func (s *State) refillShards(discards bool) error {
	for i := range s.Shards {
		if shard := &s.Shards[i]; shard.Fence != 0 {
			return newHandoffRefusal(shard)
		} else if discards && s.Owns(shard) {
			return newOwnerRefusal(shard)
		}
	}
	s.clearPassedShown()
	for i := range s.Shards {
		// A shard that chunks are still filling stays as it is. If it became stale without a higher floor,
		// a delayed Patch could complete a range that was compared before the rows were discarded.
		shard := &s.Shards[i]
		if isFilling := !shard.Stale && !shard.isCopied(); !s.Owns(shard) && (discards || !isFilling) {
			shard.HasRows = shard.HasRows && !discards
			s.invalidate(shard)
		}
	}
	return nil
}

// DiscardProjection makes every shard of an index incomplete, also during a handoff, in which an index takes no part.
// The store must delete all its rows and tombstones in the same commit.
func (s *State) DiscardProjection() {
	for i := range s.Shards {
		s.Shards[i].HasRows = false
	}
	s.InvalidateCopy()
}

// InvalidateCopy makes every shard of a sink without a log incomplete, also one that chunks are still filling.
func (s *State) InvalidateCopy() {
	for i := range s.Shards {
		s.invalidate(&s.Shards[i])
	}
}

// stopShards empties a sink and moves it to the epochs of owners. Its streams have ended, and may never deliver the
// handoffs that it has missed.
func (s *State) stopShards(owners []Ownership) error {
	epochs := make([]uint32, len(s.Shards))
	for i := range s.Shards {
		shard := &s.Shards[i]
		epochs[i] = shard.Epoch
		if s.Self == TotalLog {
			if err := s.checkSettled(shard, TotalLog); err != nil {
				return err
			}
		} else if j := slices.IndexFunc(owners, func(o Ownership) bool { return o.Shard == shard.Shard }); j >= 0 {
			epochs[i] = max(shard.Epoch, owners[j].Epoch)
		}
		if s.Self >= 0 && OwnerLog(shard.Shard, epochs[i]) == s.Self {
			return newOwnerRefusal(shard)
		}
	}
	for i := range s.Shards {
		if shard := &s.Shards[i]; s.Self != TotalLog {
			shard.HasRows = false
			s.skipToEpoch(shard, epochs[i])
		}
	}
	return nil
}

// CheckFinish returns an error unless a table knows that every shard's store is its write side for good.
func (s *State) CheckFinish() error {
	for i := range s.Shards {
		if err := s.checkSettled(&s.Shards[i], LogID(s.Shards[i].Shard)); err != nil {
			return err
		}
	}
	return nil
}

// checkSettled returns an error unless owner is the shard's write side, and neither a handoff nor a recovery is open.
func (s *State) checkSettled(shard *ShardState, owner LogID) error {
	switch {
	case shard.Recovery.IsUnconfirmed:
		return s.CheckConfirmed(shard)
	case OwnerLog(shard.Shard, shard.Epoch) != owner:
		return newOwnerRefusal(shard)
	case shard.Fence != 0:
		return newHandoffRefusal(shard)
	}
	return nil
}

// CheckHandoff returns an error unless a cutover or a rollback of the split that started in generation may proceed.
// A finished split needs a cutover if a shard has lost all its data, and the total table has taken it back (R13).
func (s *State) CheckHandoff(generation uint64, isCutover bool) error {
	if s.GetLifecycle().Mode == ModeFinished && !isCutover {
		return failure.New(failure.Refused, "the split is finished, so the shards stay the write side")
	}
	return s.CheckGeneration(generation)
}
