package history

// baseRequirement describes the state before an applied patch, if only patches lie between it and a row that an Owner read showed.
type baseRequirement struct {
	isRequired bool
	base       uint32
	// write is the ambiguous write with the id base, unless it must have taken effect earlier.
	write *Operation
}

// conditionalWrite identifies interchangeable compare-and-set writes.
type conditionalWrite struct {
	kind      Kind
	condition Version
}

// ambiguousWrites groups a key's ambiguous writes, so that a candidate needs only a count per Kind:
//
//   - One that an Owner read shows as the base of a patch takes effect shortly before that patch, and nowhere else.
//   - Any write ends the version that a compare-and-set needs, so such a write cannot take effect twice.
//   - The others of one Kind are interchangeable once they are called.
type ambiguousWrites struct {
	// requirements has an element for each appliedCount.
	requirements []baseRequirement
	isBase       map[*Operation]bool
	// unobservedID is the id of a write that no Owner read shows. It stands for all of them, so that equivalent states are equal.
	unobservedID uint32

	calledCounts writeCounts
	isCalled     map[conditionalWrite]bool
}

// groupAmbiguousWrites returns nil if the key has no ambiguous write.
func (c *keyChecker) groupAmbiguousWrites() *ambiguousWrites {
	if len(c.ambiguous) == 0 {
		return nil
	}
	observedBases := map[uint32]uint32{}
	for _, operation := range c.selected {
		if operation.showsRow() {
			observedBases[operation.Value.Last] = operation.Value.Base
		}
	}
	groups := &ambiguousWrites{requirements: make([]baseRequirement, len(c.applied)+1), isBase: map[*Operation]bool{}, isCalled: map[conditionalWrite]bool{}}
	first := 0
	for index, patch := range c.applied {
		if patch.Kind != Patch {
			first = index + 1
		} else if base, isObserved := observedBases[patch.Value.Last]; isObserved {
			requirement := baseRequirement{isRequired: true, base: base}
			if write := c.findWrite(base); write != nil && write.isAmbiguous() && !groups.isBase[write] {
				if groups.isBase[write] = true; write.Kind == Put || write.Kind == Insert {
					requirement.write = write
				}
			}
			for ; first <= index; first++ {
				groups.requirements[first] = requirement
			}
		}
	}
	for _, write := range c.ambiguous {
		if !groups.isBase[write] {
			groups.unobservedID = write.Value.Last
		}
	}
	return groups
}

func (w *ambiguousWrites) forgetCalls() {
	w.calledCounts = writeCounts{}
	clear(w.isCalled)
}

func (w *ambiguousWrites) addCall(write *Operation) {
	switch {
	case w.isBase[write]:
	case write.Condition != 0:
		w.isCalled[conditionalWrite{write.Kind, write.Condition}] = true
	default:
		w.calledCounts[write.Kind]++
	}
}
