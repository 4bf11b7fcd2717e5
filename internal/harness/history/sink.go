package history

import (
	"cmp"
	"slices"
)

// checkSink checks that the answers of one sink, over all clients and replicas,
// never go back in the key's version order.
//
// Each answer gets a rank: 2n for the state after n applied writes, and 2n+1 for
// an ambiguous delete after that state. An answer's floor is the highest rank
// returned before it was called. "Not found" takes the lowest rank that fits.
func (c *keyChecker) checkSink(sink Copy) {
	c.selected = c.selected[:0]
	for index := range c.operations {
		if operation := &c.operations[index]; isAnsweredRead(operation, sink) {
			c.selected = append(c.selected, operation)
		}
	}
	c.statistics.SinkObservationCount += int64(len(c.selected))
	c.floors = slices.Grow(c.floors[:0], len(c.selected))[:len(c.selected)]
	highest := 0
	for _, event := range c.sortEvents(c.selected) {
		if !event.isReturn {
			c.floors[event.index] = highest
			continue
		}
		answer, floor := c.selected[event.index], c.floors[event.index]
		var rank int
		var ok bool
		if answer.Outcome == OK {
			rank, ok = c.rankRow(answer, floor)
		} else {
			rank, ok = c.rankAbsence(answer, floor)
		}
		if !ok {
			return
		}
		highest = max(highest, rank)
	}
}

func (c *keyChecker) rankRow(answer *Operation, floor int) (int, bool) {
	count := 0
	if answer.Value.Last != 0 {
		index, _ := slices.BinarySearchFunc(c.applied, answer.Version, func(write *Operation, version Version) int {
			return cmp.Compare(write.Version, version)
		})
		count = min(index+1, len(c.applied))
	}
	switch {
	case 2*count < floor && c.isAbsent(floor):
		c.report(Resurrection, answer, "%v follows \"not found\" from the same sink", answer)
	case 2*count < floor:
		c.report(BackwardRead, answer, "%v follows version %v from the same sink", answer, c.applied[floor/2-1].Version)
	case !c.isPossibleBase(answer.Value.Base, count):
		c.report(CorruptRow, answer, "%v shows a patch over the wrong row", answer)
	default:
		return 2 * count, true
	}
	return 0, false
}

// isPossibleBase reports whether base can be the last full write among the first
// count applied writes and the ambiguous ones.
func (c *keyChecker) isPossibleBase(base uint32, count int) bool {
	if slices.ContainsFunc(c.ambiguous, func(write *Operation) bool { return write.Value.Last == base }) {
		return true
	}
	for _, write := range slices.Backward(c.applied[:count]) {
		if write.Kind != Patch {
			return write.Value.Last == base
		}
	}
	return base == 0
}

func (c *keyChecker) rankAbsence(answer *Operation, floor int) (int, bool) {
	if c.isAbsent(floor) {
		return floor, true
	}
	if slices.ContainsFunc(c.ambiguous, func(write *Operation) bool { return write.Kind == Delete && write.Called <= answer.Returned }) {
		return floor + 1, true
	}
	for index := floor / 2; index < len(c.applied) && c.applied[index].Called <= answer.Returned; index++ {
		if c.applied[index].Kind == Delete {
			return 2 * (index + 1), true
		}
	}
	c.report(BackwardRead, answer, "%v, but the row existed and no later delete had been sent", answer)
	return 0, false
}

func (c *keyChecker) isAbsent(rank int) bool {
	if rank == 0 {
		return !c.initial.present
	}
	return rank%2 == 1 || c.applied[rank/2-1].Kind == Delete
}
