package history

import "slices"

// writeCounts has a number for each Kind of write.
type writeCounts [Delete + 1]int32

// candidate is a linearization of a prefix of one key's history.
type candidate struct {
	state        register
	appliedCount int
	// waiting has the called operations that change nothing and that no state has explained yet, in call order.
	// It is never modified in place.
	waiting []*Operation
	// used counts the interchangeable ambiguous writes that have taken effect.
	used       writeCounts
	isExtended bool
}

// dominates reports whether every completion of other also completes a, which has the same appliedCount.
func (a *candidate) dominates(other *candidate) bool {
	// A put can replace an insert.
	return a.state == other.state && a.used[Patch] <= other.used[Patch] && a.used[Delete] <= other.used[Delete] &&
		a.used[Put] <= other.used[Put] && a.used[Put]+a.used[Insert] <= other.used[Put]+other.used[Insert] &&
		isSubsequence(a.waiting, other.waiting)
}

func isSubsequence(part, whole []*Operation) bool {
	for index := 0; 0 < len(part) && len(part) <= len(whole)-index; index++ {
		if part[0] == whole[index] {
			part = part[1:]
		}
	}
	return len(part) == 0
}

// setState returns false if a waiting read can no longer be explained.
func (a *candidate) setState(state register) bool {
	a.state = state
	if slices.ContainsFunc(a.waiting, state.explains) {
		a.waiting = slices.DeleteFunc(slices.Clone(a.waiting), state.explains)
	}
	return !slices.ContainsFunc(a.waiting, state.hasPassed)
}

// computeScarcity is high if a leaves few of the called writes of some kind.
func (a *candidate) computeScarcity(called *writeCounts) (scarcity float64) {
	for kind := Insert; kind <= Delete; kind++ {
		scarcity += 1 / float64(1+called[kind]-a.used[kind])
	}
	return scarcity
}
