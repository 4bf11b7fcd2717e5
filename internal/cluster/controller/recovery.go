package controller

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"slices"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// EncodeRestart returns the first command of a controller that may have lost its last ones (R13). It makes the revision
// jump, so that nodes take the State although they have seen later ones, and no lease term is used twice.
func EncodeRestart(isForced bool) ([]byte, error) {
	command := Command{ID: rand.Text(), StartGeneration: isForced}
	command.SkipRevisions = change.MinJump + change.NewRestart(isForced).Nonce
	if isForced {
		command.Event = NewEvent("controller", "recover", "the controller may have lost its last commands")
	}
	return json.Marshal(command)
}

// hasLost reports whether revision, which a node had before s was read, is from commands that the controller has lost.
func (s *State) hasLost(revision uint64) bool {
	return revision > s.Revision || s.RevisionJump.Contains(revision) ||
		slices.ContainsFunc(s.EarlierRevisionJumps, func(jump change.Jump) bool { return jump.Contains(revision) })
}

// addRevisionJump keeps the earlier jumps unless voidsVerify is set, because the controller may restart several times
// before a node reports a lost revision.
func (s *State) addRevisionJump(jump change.Jump, voidsVerify bool) {
	const maxEarlierJumpCount = 64
	var earlier []change.Jump
	if !voidsVerify && s.RevisionJump != (change.Jump{}) {
		earlier = append(slices.Clone(s.EarlierRevisionJumps), s.RevisionJump)
	}
	if len(earlier) > maxEarlierJumpCount {
		// Merging the two oldest can void a valid verify, but never keeps an outdated one.
		earlier[1].From = earlier[0].From
		earlier = earlier[1:]
	}
	s.RevisionJump, s.EarlierRevisionJumps = jump, earlier
}

// continueAbove voids the last verify if a node has seen lost commands, and moves the revision above the node's.
func (s *Service) continueAbove(ctx context.Context, revision uint64) error {
	// The local State may only be behind the log.
	description, err := s.Describe(ctx, 0)
	if err != nil || !description.State.hasLost(revision) {
		return err
	}
	return s.Submit(ctx, Command{
		StartGeneration: true, SkipRevisions: change.MinJump + revision - min(revision, description.State.Revision),
		Event: NewEvent("controller", "recover", "the controller has lost its last commands"),
	})
}
