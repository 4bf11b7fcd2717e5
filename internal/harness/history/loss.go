package history

import (
	"slices"
	"time"
)

// Loss is a forced recovery, and bounds the writes that it may lose. It has no effect on any other key.
type Loss struct {
	// Side is Total or Shards.
	Side Copy
	// The surviving replica held every write that was acknowledged before From. The recovery began after Until.
	From, Until time.Duration
	// Repaired is when the sinks had been corrected, and no longer showed a lost write.
	Repaired time.Duration
}

// concerns reports whether the lost part of the log can have an attempt of write.
func (l Loss) concerns(write *Operation) bool {
	return write.Called <= l.Until && getLatestEffect(write) >= l.From &&
		(write.Outcome != OK || write.GetWriteSide() == l.Side || write.Returned > l.Until)
}

// IsInDoubt reports whether operation is a write whose response, if any, does not settle its effect.
func (t *Table) IsInDoubt(operation *Operation) bool {
	isConcerned := func(loss Loss) bool { return loss.concerns(operation) }
	return operation.Kind.IsWrite() && (operation.Outcome == Unknown || slices.ContainsFunc(t.Losses, isConcerned))
}

// forgetLostResponses rewrites the history of a key that a Loss concerns, and reports whether there is one.
// The writes that were answered in its interval get an unknown outcome, and the reads that could show them are dropped.
// Every copy must still agree on one outcome afterwards.
func (c *keyChecker) forgetLostResponses() (isConcerned bool) {
	var losses []Loss
	for _, loss := range c.table.Losses {
		if slices.ContainsFunc(c.writes, loss.concerns) {
			losses = append(losses, loss)
		}
	}
	for _, loss := range losses {
		for index := range c.operations {
			if operation := &c.operations[index]; operation.Returned >= loss.From {
				c.forgetLostResponse(loss, operation)
			}
		}
	}
	return len(losses) > 0
}

func (c *keyChecker) forgetLostResponse(loss Loss, operation *Operation) {
	switch {
	case operation.Kind == Resend:
		// Without its receipt, the resend is another attempt of the write.
		if outcome := c.findWrite(operation.Value.Last).Outcome; outcome == Unknown || outcome == NotApplied {
			operation.Outcome = NotApplied
		}
	case operation.Kind.isObservation():
		if operation.Called <= loss.Until || operation.Copy != Owner && operation.Called <= loss.Repaired {
			operation.Outcome = NotApplied
		}
	case operation.Returned <= loss.Until && loss.concerns(operation):
		operation.Outcome, operation.Version = Unknown, 0
	case operation.Outcome == PreconditionFailed && operation.Condition != 0:
		operation.Outcome = NotApplied
	}
	// A repair restores a row at a new version, so a condition no longer names a state.
	operation.Condition = 0
}

// mayUndo reports whether the surviving replica can have missed handoff. Either side may then own its shards.
func (l Loss) mayUndo(handoff Handoff) bool {
	return handoff.Called <= l.Until && handoff.Returned >= l.From
}
