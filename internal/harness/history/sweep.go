package history

import (
	"slices"
	"time"
)

// The sweeps of one key may take baseStepCount steps, and stepsPerOperation more for each operation.
// A step compares two candidates, or a state with a waiting operation.
const (
	baseStepCount     = 10_000_000
	stepsPerOperation = 20_000
	widthFactor       = 4
)

// sweep linearizes one key's selected operations in time order.
//
// Versions fix the order of the applied writes. The sweep applies each one as late as
// possible, which loses no solution, because a later state can still be reached from an
// earlier one at any later time. So only ambiguous writes make it branch.
type sweep struct {
	applied   []*Operation
	ambiguous *ambiguousWrites // nil if there are none
	// width limits the candidates that differ only in the writes that they have used, and isTruncated is set when it drops one.
	width       int
	isTruncated bool
	// reusesWrites lets an interchangeable write take effect any number of times.
	reusesWrites       bool
	remainingStepCount int64

	// candidates is ordered by appliedCount. Those in level have the same one, and those in nextLevel the next.
	candidates, previous, level, nextLevel []candidate
}

// sweepVersionOrder linearizes c.selected, and returns an operation that it cannot
// linearize, or nil. isDecided is false if it gave up at that operation.
//
// Any sweep that succeeds has found a linearization, so the first is narrow. A failure
// is a proof only if the sweep dropped no candidate, as one that reuses writes never does.
func (c *keyChecker) sweepVersionOrder() (culprit *Operation, isDecided bool) {
	s, events := &c.sweep, c.sortEvents(c.selected)
	s.applied, s.ambiguous, s.width, s.reusesWrites = c.applied, c.groupAmbiguousWrites(), 1, false
	s.remainingStepCount = baseStepCount + stepsPerOperation*int64(len(c.selected))
	culprit = s.run(c.initial, c.selected, events)
	for culprit != nil && s.isTruncated && s.remainingStepCount >= 0 {
		if s.reusesWrites = s.width == 1; s.reusesWrites {
			if other := s.run(c.initial, c.selected, events); other != nil {
				return other, s.remainingStepCount >= 0
			}
		}
		s.width, s.reusesWrites = s.width*widthFactor, false
		culprit = s.run(c.initial, c.selected, events)
	}
	return culprit, culprit == nil || s.remainingStepCount >= 0
}

// run returns the operation at which no candidate or no step is left, or nil. operations starts with s.applied.
func (s *sweep) run(initial register, operations []*Operation, events []event) *Operation {
	s.candidates, s.isTruncated = append(s.candidates[:0], candidate{state: initial}), false
	if s.ambiguous != nil {
		s.ambiguous.forgetCalls()
	}
	for _, event := range events {
		index := int(event.index)
		switch operation := operations[index]; {
		case operation.isAmbiguous():
			if !event.isReturn {
				s.ambiguous.addCall(operation)
			}
		case !event.isReturn && index >= len(s.applied):
			s.addWaiting(operation)
		case event.isReturn:
			s.extendCandidates(event.time, func(a *candidate) bool {
				return index < a.appliedCount || index >= len(s.applied) && !slices.Contains(a.waiting, operation)
			})
		}
		if len(s.candidates) == 0 || s.remainingStepCount < 0 {
			return operations[index]
		}
	}
	return nil
}

// addWaiting handles the call of an operation that changes nothing.
func (s *sweep) addWaiting(operation *Operation) {
	kept := s.candidates[:0]
	for _, current := range s.candidates {
		if !current.state.explains(operation) {
			if current.state.hasPassed(operation) {
				continue
			}
			current.waiting = append(slices.Clip(current.waiting), operation)
		}
		s.countSteps(1 + len(current.waiting))
		kept = append(kept, current)
	}
	s.candidates = kept
}

// countSteps counts nothing for a key without ambiguous writes, whose sweep does not branch.
func (s *sweep) countSteps(count int) {
	if s.ambiguous != nil {
		s.remainingStepCount -= int64(count)
	}
}

// extendCandidates replaces each candidate with its shortest extensions by now for which isComplete holds.
// It takes one appliedCount at a time, so that paths that meet are extended only once.
func (s *sweep) extendCandidates(now time.Duration, isComplete func(*candidate) bool) {
	if !slices.ContainsFunc(s.candidates, func(a candidate) bool { return !isComplete(&a) }) {
		return
	}
	s.candidates, s.previous, s.nextLevel = s.previous[:0], s.candidates, s.nextLevel[:0]
	for pending := s.previous; len(pending)+len(s.nextLevel) > 0 && s.remainingStepCount >= 0; {
		s.level, s.nextLevel = s.nextLevel, s.level[:0]
		for ; len(pending) > 0 && (len(s.level) == 0 || pending[0].appliedCount == s.level[0].appliedCount); pending = pending[1:] {
			s.level = s.addCandidate(s.level, pending[0])
		}
		for s.remainingStepCount >= 0 {
			index := slices.IndexFunc(s.level, func(a candidate) bool { return !a.isExtended })
			if index < 0 {
				break
			}
			if s.level[index].isExtended = true; !isComplete(&s.level[index]) {
				s.extendCandidate(s.level[index], now)
			}
		}
		for index := range s.level {
			if isComplete(&s.level[index]) {
				s.candidates = append(s.candidates, s.level[index])
			}
		}
	}
}

// addCandidate adds current to level unless it is dominated, and removes the candidates that it dominates.
func (s *sweep) addCandidate(level []candidate, current candidate) []candidate {
	s.countSteps((1 + len(level)) * (1 + len(current.waiting)))
	current.isExtended = false
	for index := range level {
		if level[index].dominates(&current) {
			return level
		}
	}
	level = append(slices.DeleteFunc(level, func(other candidate) bool { return current.dominates(&other) }), current)
	if len(level) <= s.width {
		return level
	}
	similarCount, worst := 0, len(level)-1
	for index := range level {
		if other := &level[index]; other.state == current.state && slices.Equal(other.waiting, current.waiting) {
			if similarCount++; other.computeScarcity(&s.ambiguous.calledCounts) > level[worst].computeScarcity(&s.ambiguous.calledCounts) {
				worst = index
			}
		}
	}
	if similarCount > s.width {
		level, s.isTruncated = slices.Delete(level, worst, worst+1), true
	}
	return level
}

// extendCandidate adds the candidates that follow from current by one write.
func (s *sweep) extendCandidate(current candidate, now time.Duration) {
	var blocked *Operation // the next applied write, if it needs another state
	if current.appliedCount < len(s.applied) && s.applied[current.appliedCount].Called <= now {
		next := current
		next.appliedCount++
		if state, ok := current.state.step(s.applied[current.appliedCount]); !ok {
			blocked = s.applied[current.appliedCount]
		} else if next.setState(state) {
			s.nextLevel = s.addCandidate(s.nextLevel, next)
		}
	}
	if s.ambiguous != nil {
		s.applyAmbiguousWrites(current, blocked, now)
	}
}

// applyAmbiguousWrites adds a candidate for each class of ambiguous write that can help current to explain a response.
func (s *sweep) applyAmbiguousWrites(current candidate, blocked *Operation, now time.Duration) {
	requirement := s.ambiguous.requirements[current.appliedCount]
	// No write takes effect twice, so a required base cannot return once it is replaced.
	keepsBase := requirement.isRequired && current.state.present && current.state.value.Base == requirement.base
	baseWrite := requirement.write
	if keepsBase || baseWrite != nil && baseWrite.Called > now {
		baseWrite = nil
	}
	if next := current; baseWrite != nil && current.state.accepts(baseWrite) && next.setState(current.state.apply(baseWrite)) {
		s.level = s.addCandidate(s.level, next)
	}
	for kind := Insert; kind <= Delete; kind++ {
		next, write := current, Operation{Kind: kind, Value: Value{Last: s.ambiguous.unobservedID}}
		switch {
		case keepsBase && kind != Patch:
			continue
		case current.state.present && s.ambiguous.isCalled[conditionalWrite{kind, current.state.version}]:
		case current.used[kind] == s.ambiguous.calledCounts[kind] || !current.state.accepts(&write):
			continue
		case !s.reusesWrites:
			next.used[kind]++
		}
		state := current.state.apply(&write)
		s.countSteps(1 + len(current.waiting))
		isUseful := blocked != nil && state.accepts(blocked) || baseWrite != nil && kind == Delete && baseWrite.Kind == Insert ||
			slices.ContainsFunc(current.waiting, state.explains)
		if isUseful && next.setState(state) {
			s.level = s.addCandidate(s.level, next)
		}
	}
}
