package history

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
)

// keyChecker checks one key at a time and reuses its buffers between keys.
type keyChecker struct {
	table      Table
	model      *Model
	anomalies  *Anomalies
	statistics Statistics

	key        uint32
	operations []Operation  // a private copy, which resolveWrites updates
	writes     []*Operation // every write, in id order
	applied    []*Operation // the writes known to have taken effect, in version order
	ambiguous  []*Operation // the writes that may have taken effect, at an unknown version
	initial    register
	// hasOpaqueVersions is set if the copies need not agree on the versions of the key.
	hasOpaqueVersions bool

	selected []*Operation
	sweep    sweep
	events   []event
	floors   []int
}

func (c *keyChecker) checkKey(key uint32, operations []Operation) {
	c.key, c.operations = key, operations
	c.initial = register{present: key < c.table.PreloadedCount}
	c.statistics.KeyCount++
	consistent := c.resolveWrites()
	c.recordFinalState()
	if !consistent {
		return
	}
	c.checkLinearizability()
	for _, sink := range Sinks {
		c.checkSink(sink)
	}
}

// resolveWrites matches each observation and resend with its write, which gives
// an observed write of Unknown outcome its version, and then orders the writes.
// It returns false if a response contradicts the write that it names.
func (c *keyChecker) resolveWrites() bool {
	c.writes, c.applied, c.ambiguous = c.writes[:0], c.applied[:0], c.ambiguous[:0]
	for index := range c.operations {
		if operation := &c.operations[index]; operation.Kind.IsWrite() {
			c.writes = append(c.writes, operation)
			if operation.Outcome == Unknown {
				c.statistics.UnknownWriteCount++
			}
		}
	}
	if c.hasOpaqueVersions = c.forgetLostResponses() || c.table.HasOpaqueVersions; c.hasOpaqueVersions {
		c.adoptWriteVersions()
	}
	consistent := true
	for index := range c.operations {
		operation := &c.operations[index]
		if operation.Kind == Resend {
			consistent = c.matchResend(operation) && consistent
		} else if operation.showsRow() {
			consistent = c.matchObservation(operation) && consistent
		}
	}
	for _, write := range c.writes {
		if write.Version != 0 {
			c.applied = append(c.applied, write)
		} else if write.isAmbiguous() {
			c.ambiguous = append(c.ambiguous, write)
		}
	}
	slices.SortFunc(c.applied, func(a, b *Operation) int { return cmp.Compare(a.Version, b.Version) })
	return consistent
}

func (c *keyChecker) findWrite(id uint32) *Operation {
	index, found := slices.BinarySearchFunc(c.writes, id, func(write *Operation, id uint32) int {
		return cmp.Compare(write.Value.Last, id)
	})
	if !found {
		return nil
	}
	return c.writes[index]
}

func (c *keyChecker) matchResend(resend *Operation) bool {
	if resend.Outcome == Unknown || resend.Outcome == NotApplied {
		return true
	}
	c.statistics.ResendCount++
	write := c.findWrite(resend.Value.Last)
	if resend.Outcome != write.Outcome || resend.Version != write.Version {
		c.report(AppliedTwice, resend, "%v did not get the result of %v", resend, write)
		return false
	}
	return true
}

func (c *keyChecker) matchObservation(observation *Operation) bool {
	if observation.Value.Last == 0 && c.initial.present {
		if c.initial.version == 0 {
			c.initial.version = observation.Version
		}
		if c.initial.version != observation.Version {
			c.report(AppliedTwice, observation, "%v shows the preloaded row, which also has version %v", observation, c.initial.version)
			return false
		}
		return true
	}
	write := c.findWrite(observation.Value.Last)
	if write == nil || write.Kind == Delete || write.Called > observation.Returned || (write.Outcome != OK && write.Outcome != Unknown) {
		c.report(PhantomWrite, observation, "%v shows a write that was refused or not sent", observation)
		return false
	}
	if write.Version == 0 {
		write.Version = observation.Version
	}
	if write.Version != observation.Version {
		c.report(AppliedTwice, observation, "%v shows %v at another version", observation, write)
		return false
	}
	return true
}

// recordFinalState stores the key's last state in the model. If the writes leave
// it open, the last Owner read decides; checkLinearizability validates that read.
func (c *keyChecker) recordFinalState() {
	state := c.initial
	for _, write := range c.applied {
		state = state.apply(write)
	}
	if len(c.ambiguous) > 0 {
		read := c.findFinalRead()
		if read == nil {
			c.report(Undecided, c.ambiguous[0], "no read follows %v", c.ambiguous[0])
			return
		}
		state = register{present: read.Outcome == OK, value: read.Value, version: read.Version}
	}
	c.model.setRow(c.key, state, c.hasOpaqueVersions)
}

func (c *keyChecker) findFinalRead() *Operation {
	var lastReturn time.Duration
	for _, write := range c.writes {
		lastReturn = max(lastReturn, write.Returned)
	}
	for index := len(c.operations) - 1; index >= 0; index-- {
		if read := &c.operations[index]; isAnsweredRead(read, Owner) && read.Called >= lastReturn {
			return read
		}
	}
	return nil
}

func isAnsweredRead(operation *Operation, from Copy) bool {
	return operation.Kind.isObservation() && operation.Copy == from && (operation.Outcome == OK || operation.Outcome == NotFound)
}

// report adds an anomaly, followed by the key's operations around culprit.
func (c *keyChecker) report(kind AnomalyKind, culprit *Operation, format string, arguments ...any) {
	const before, after = 10, 3
	center := 0
	for center < len(c.operations)-1 && &c.operations[center] != culprit {
		center++
	}
	var context strings.Builder
	for index := max(0, center-before); index < min(len(c.operations), center+after+1); index++ {
		context.WriteString(" " + c.operations[index].String())
	}
	c.anomalies.Add(kind, "key %s in shard %d: %s; history:%s",
		c.table.FormatKey(c.key), c.table.ComputeShard(c.key), fmt.Sprintf(format, arguments...), context.String())
}

// event is the call or the return of the operation at index in a slice.
type event struct {
	time     time.Duration
	index    int32
	isReturn bool
}

// sortEvents returns the calls and returns of operations in time order. At equal
// times calls come first, so that the operations count as concurrent.
func (c *keyChecker) sortEvents(operations []*Operation) []event {
	c.events = c.events[:0]
	for index, operation := range operations {
		c.events = append(c.events,
			event{time: operation.Called, index: int32(index)},
			event{time: getLatestEffect(operation), index: int32(index), isReturn: true})
	}
	slices.SortFunc(c.events, func(a, b event) int {
		if a.time != b.time || a.isReturn == b.isReturn {
			return cmp.Compare(a.time, b.time)
		}
		if a.isReturn {
			return 1
		}
		return -1
	})
	return c.events
}

// getLatestEffect returns the latest time at which operation can take effect.
func getLatestEffect(operation *Operation) time.Duration {
	if operation.Outcome == Unknown {
		return never
	}
	return operation.Returned
}
