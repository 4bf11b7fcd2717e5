package history

import (
	"slices"
	"time"
)

// maxCandidates bounds the linearizations that a sweep keeps apart.
const maxCandidates = 2000

// candidate is a linearization of a prefix of one key's history. Its slices are never modified in place.
type candidate struct {
	state        register
	appliedCount int
	// waiting has the called operations that change nothing and that no state has explained yet.
	waiting []*Operation
	// available has the called ambiguous writes that have not taken effect.
	available []*Operation
}

// dominates reports whether every completion of other also completes a.
func (a *candidate) dominates(other *candidate) bool {
	return a.state == other.state && a.appliedCount == other.appliedCount && isSubset(a.waiting, other.waiting) && isSubset(other.available, a.available)
}

func isSubset(part, whole []*Operation) bool {
	return len(part) <= len(whole) && !slices.ContainsFunc(part, func(operation *Operation) bool { return !slices.Contains(whole, operation) })
}

func (a *candidate) setState(state register) {
	a.state = state
	if slices.ContainsFunc(a.waiting, state.explains) {
		a.waiting = slices.DeleteFunc(slices.Clone(a.waiting), state.explains)
	}
}

// sweepVersionOrder linearizes c.selected, and returns an operation that it cannot
// linearize, or nil. isDecided is false if it gave up at that operation.
//
// Versions fix the order of the applied writes. The sweep applies each one as late as
// possible, which loses no solution, because a later state can still be reached from an
// earlier one at any later time. So only ambiguous writes make it branch.
func (c *keyChecker) sweepVersionOrder() (culprit *Operation, isDecided bool) {
	c.candidates = append(c.candidates[:0], candidate{state: c.initial})
	firstAmbiguous := len(c.selected) - len(c.ambiguous)
	for _, event := range c.sortEvents(c.selected) {
		index := int(event.index)
		operation := c.selected[index]
		if event.isReturn && index < firstAmbiguous {
			c.candidates, c.previous = c.previous[:0], c.candidates
			for _, previous := range c.previous {
				c.extendCandidate(previous, index, event.time)
			}
			if len(c.candidates) == 0 || len(c.candidates) > maxCandidates {
				return operation, len(c.candidates) == 0
			}
		}
		for position := 0; !event.isReturn && position < len(c.candidates); position++ {
			if next := &c.candidates[position]; index >= firstAmbiguous {
				next.available = append(slices.Clip(next.available), operation)
			} else if index >= len(c.applied) && !next.state.explains(operation) {
				next.waiting = append(slices.Clip(next.waiting), operation)
			}
		}
	}
	return nil, true
}

// extendCandidate adds each shortest extension of current that linearizes c.selected[index] by now.
func (c *keyChecker) extendCandidate(current candidate, index int, now time.Duration) {
	if len(c.candidates) > maxCandidates {
		return
	}
	if index < current.appliedCount || index >= len(c.applied) && !slices.Contains(current.waiting, c.selected[index]) {
		if !slices.ContainsFunc(c.candidates, func(other candidate) bool { return other.dominates(&current) }) {
			c.candidates = append(slices.DeleteFunc(c.candidates, func(other candidate) bool { return current.dominates(&other) }), current)
		}
		return
	}
	var blocked *Operation // the next applied write, if it needs another state
	if current.appliedCount < len(c.applied) && c.applied[current.appliedCount].Called <= now {
		write := c.applied[current.appliedCount]
		if state, ok := current.state.step(write); ok {
			next := current
			next.appliedCount++
			next.setState(state)
			c.extendCandidate(next, index, now)
		} else {
			blocked = write
		}
	}
	for position, write := range current.available {
		if c.isWorthApplying(&current, position, blocked) {
			next := current
			next.available = slices.Delete(slices.Clone(current.available), position, position+1)
			next.setState(current.state.apply(write))
			c.extendCandidate(next, index, now)
		}
	}
}

// isWorthApplying reports whether the ambiguous write current.available[position] can
// help to explain a response, and is the first of those that are interchangeable with it.
func (c *keyChecker) isWorthApplying(current *candidate, position int, blocked *Operation) bool {
	write := current.available[position]
	if !current.state.accepts(write) {
		return false
	}
	if c.isObservedBase(write) {
		return true
	}
	if slices.ContainsFunc(current.available[:position], func(other *Operation) bool {
		return other.Kind == write.Kind && other.Condition == write.Condition && !c.isObservedBase(other)
	}) {
		return false
	}
	state := current.state.apply(write)
	enablesObservedInsert := write.Kind == Delete && slices.ContainsFunc(current.available, func(other *Operation) bool {
		return other.Kind == Insert && c.isObservedBase(other)
	})
	return enablesObservedInsert || blocked != nil && state.accepts(blocked) || slices.ContainsFunc(current.waiting, state.explains)
}

// isObservedBase reports whether a read showed a patch over the row that the ambiguous write stored.
func (c *keyChecker) isObservedBase(write *Operation) bool {
	return slices.Contains(c.observedBases, write.Value.Last)
}
