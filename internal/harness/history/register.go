package history

// register is the sequential specification of one row.
type register struct {
	present bool
	value   Value
	version Version // zero if no response has revealed it
	highest Version // the highest known version so far
}

// accepts reports whether write's preconditions can hold in r.
func (r register) accepts(write *Operation) bool {
	switch {
	case write.Condition != 0:
		// A client only sends a version that a response revealed, so an
		// unrevealed version never matches.
		return r.present && r.version == write.Condition
	case write.Kind == Insert:
		return !r.present
	default:
		return r.present || write.Kind == Put
	}
}

// apply returns the state after write takes effect.
func (r register) apply(write *Operation) register {
	next := register{version: write.Version, highest: max(r.highest, r.version, write.Version)}
	if write.Kind == Delete {
		return next
	}
	next.present = true
	next.value = Value{Base: write.Value.Last, Last: write.Value.Last}
	if write.Kind == Patch {
		next.value.Base = r.value.Base
	}
	return next
}

// step returns the state after operation, and whether its response is possible in r.
func (r register) step(operation *Operation) (register, bool) {
	switch {
	case operation.Outcome == NotFound:
		return r, !r.present
	case operation.Outcome == PreconditionFailed:
		return r, !r.accepts(operation)
	case operation.Kind.isObservation():
		return r, r.present && r.value == operation.Value
	case operation.Version != 0:
		return r.apply(operation), r.accepts(operation) && operation.Version > max(r.highest, r.version)
	case r.accepts(operation):
		return r.apply(operation), true
	default: // an ambiguous write that was refused
		return r, true
	}
}

// explains reports whether the response of an operation that changes nothing is possible in r.
func (r register) explains(operation *Operation) bool {
	_, ok := r.step(operation)
	return ok
}

// hasPassed reports whether operation, which r does not explain, shows a row that no later state has.
func (r register) hasPassed(operation *Operation) bool {
	return operation.showsRow() && operation.Version <= r.highest
}
