package history

import (
	"time"

	"github.com/anishathalye/porcupine"
)

const (
	// maxPorcupineOperations bounds the histories that Porcupine checks. Its search is
	// exponential in the concurrency, which is large for a hot row during an outage.
	maxPorcupineOperations = 16
	porcupineTimeout       = time.Minute
)

// checkLinearizability checks the key's writes and Owner reads. The sweep checks every
// history, and Porcupine repeats that for the short ones with concurrent or unknown operations.
func (c *keyChecker) checkLinearizability() {
	c.selectOwnerOperations()
	culprit, isDecided := c.sweepVersionOrder()
	if culprit == nil && len(c.selected) <= maxPorcupineOperations && c.hasConcurrentEvents() {
		if result := c.runPorcupine(); result != porcupine.Ok {
			culprit, isDecided = c.selected[0], result == porcupine.Illegal
		}
	}
	switch {
	case culprit == nil:
	case isDecided:
		c.report(NotLinearizable, culprit, "no order of %d operations, %d of them ambiguous, explains %v", len(c.selected), len(c.ambiguous), culprit)
	default:
		c.report(Undecided, culprit, "%d ambiguous writes allow too many orders at %v", len(c.ambiguous), culprit)
	}
}

// selectOwnerOperations sets c.selected to c.applied, then the write side's answers that changed nothing, then c.ambiguous.
func (c *keyChecker) selectOwnerOperations() {
	c.selected = append(c.selected[:0], c.applied...)
	for index := range c.operations {
		operation := &c.operations[index]
		refused := operation.Kind.IsWrite() && (operation.Outcome == NotFound || operation.Outcome == PreconditionFailed)
		if refused || isAnsweredRead(operation, Owner) {
			c.selected = append(c.selected, operation)
		}
	}
	c.selected = append(c.selected, c.ambiguous...)
}

// hasConcurrentEvents reports whether two operations overlap in the last result of sortEvents.
func (c *keyChecker) hasConcurrentEvents() bool {
	for index := 1; index < len(c.events); index += 2 {
		if !c.events[index].isReturn {
			return true
		}
	}
	return false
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
