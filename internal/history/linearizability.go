package history

import (
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

const (
	// maxPorcupineOperations bounds the concurrent histories that Porcupine
	// checks in addition to the sweep. Its search is exponential in the
	// concurrency, which a hot row makes large.
	maxPorcupineOperations = 16
	porcupineTimeout       = time.Minute
)

// checkLinearizability checks the key's writes and Owner reads.
//
// Versions fix the order of the applied writes, so a linear sweep decides most
// keys. Porcupine searches all orders where an ambiguous write is needed to
// explain the responses, and repeats the check for short concurrent histories.
func (c *keyChecker) checkLinearizability() {
	c.selectOwnerOperations()
	culprit, concurrent := c.sweepVersionOrder()
	hasAmbiguous := len(c.ambiguous) > 0
	if culprit != nil && !hasAmbiguous {
		c.report(NotLinearizable, culprit, "no state explains %v", culprit)
		return
	}
	c.selected = append(c.selected, c.ambiguous...)
	isShort := len(c.selected) <= maxPorcupineOperations
	if culprit == nil && (!isShort || (!concurrent && !hasAmbiguous)) {
		return
	}
	if culprit == nil {
		culprit = c.selected[0]
	}
	switch c.runPorcupine() {
	case porcupine.Ok:
	case porcupine.Illegal:
		c.report(NotLinearizable, culprit, "no order of %d operations, %d of them ambiguous, explains %v", len(c.selected), len(c.ambiguous), culprit)
	case porcupine.Unknown:
		c.report(Undecided, culprit, "Porcupine did not decide %d operations within %v", len(c.selected), porcupineTimeout)
	}
}

// selectOwnerOperations sets c.selected to c.applied, followed by the write side's answers that changed nothing.
func (c *keyChecker) selectOwnerOperations() {
	c.selected = append(c.selected[:0], c.applied...)
	for index := range c.operations {
		operation := &c.operations[index]
		refused := operation.Kind.IsWrite() && (operation.Outcome == NotFound || operation.Outcome == PreconditionFailed)
		if refused || isAnsweredRead(operation, Owner) {
			c.selected = append(c.selected, operation)
		}
	}
}

// sweepVersionOrder linearizes c.selected, which starts with c.applied, and
// returns an operation that it cannot place, or nil. It applies each write as
// late as possible. That loses no solution, because a later state can still be
// reached from an earlier one at any later time.
func (c *keyChecker) sweepVersionOrder() (culprit *Operation, concurrent bool) {
	state, appliedCount, activeCount := c.initial, 0, 0
	c.waiting = c.waiting[:0] // called, read-only and not explained by a state so far
	isExplained := func(operation *Operation) bool {
		_, ok := state.step(operation)
		return ok
	}
	for _, event := range c.sortEvents(c.selected) {
		operation, isWrite := c.selected[event.index], int(event.index) < len(c.applied)
		if !event.isReturn {
			activeCount++
			concurrent = concurrent || activeCount > 1
			if !isWrite && !isExplained(operation) {
				c.waiting = append(c.waiting, operation)
			}
			continue
		}
		activeCount--
		for (isWrite && appliedCount <= int(event.index)) || (!isWrite && slices.Contains(c.waiting, operation)) {
			if appliedCount == len(c.applied) || c.applied[appliedCount].Called > event.time {
				return operation, concurrent
			}
			var ok bool
			if state, ok = state.step(c.applied[appliedCount]); !ok {
				return c.applied[appliedCount], concurrent
			}
			appliedCount++
			c.waiting = slices.DeleteFunc(c.waiting, isExplained)
		}
	}
	return nil, concurrent
}

// runPorcupine checks c.selected. An ambiguous write that never took effect is
// linearized after everything else.
func (c *keyChecker) runPorcupine() porcupine.CheckResult {
	c.statistics.PorcupineKeyCount++
	operations := make([]porcupine.Operation, len(c.selected))
	for index, operation := range c.selected {
		// A copy, because Porcupine's goroutine outlives a timeout.
		operations[index] = porcupine.Operation{Input: new(*operation), Call: int64(operation.Called), Return: int64(getLatestEffect(operation))}
	}
	initial := c.initial
	return porcupine.CheckOperationsTimeout(porcupine.Model{
		Init: func() any { return initial },
		Step: func(state, input, _ any) (bool, any) {
			next, ok := state.(register).step(input.(*Operation))
			return ok, next
		},
	}, operations, porcupineTimeout)
}
