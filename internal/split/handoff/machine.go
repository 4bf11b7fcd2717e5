// Package handoff moves the write side of shards between the total table and the shard stores (R9).
//
// The old owner's log decides each handoff, and the old owner aborts a fence by itself. The code here only proposes
// steps, so it may crash, stall or run twice at once without harm.
package handoff

import "github.com/tablesplit/tablesplit/internal/protocol/change"

// phase is the next action of one attempt to move one shard, or its outcome.
type phase int

const (
	// phaseFence, phaseRelease and phaseAbort commit that step at the old owner.
	phaseFence phase = iota
	phaseRelease
	phaseAbort
	// phaseConfirm waits until the new owner has applied the fence.
	phaseConfirm
	// phaseDeliver passes the Release to the new owner.
	phaseDeliver
	// phaseDone means that the new owner accepts writes.
	phaseDone
	// phaseFailed means that the attempt was aborted, or that its outcome is unknown.
	phaseFailed
)

// machine decides the steps of one attempt. It performs no I/O.
type machine struct {
	phase phase
	// owner is the old owner's Ownership, as last seen before the Release.
	owner change.Ownership
}

func (m *machine) isFinished() bool { return m.phase >= phaseDone }

// getReleased returns the Ownership that the Release creates.
func (m *machine) getReleased() change.Ownership {
	return change.Ownership{Shard: m.owner.Shard, Epoch: m.owner.Epoch + 1}
}

// getStore returns the store at which the current phase acts.
func (m *machine) getStore() change.LogID {
	if m.phase == phaseConfirm || m.phase == phaseDeliver {
		return change.OwnerLog(m.owner.Shard, m.owner.Epoch+1)
	}
	return change.OwnerLog(m.owner.Shard, m.owner.Epoch)
}

// getStep returns the step of phaseFence, phaseRelease or phaseAbort.
func (m *machine) getStep() change.Handoff {
	kinds := [...]change.RecordKind{phaseFence: change.RecordFence, phaseRelease: change.RecordRelease, phaseAbort: change.RecordAbort}
	return change.Handoff{Kind: kinds[m.phase], Ownership: m.owner}
}

// observeOwner takes the old owner's Ownership after getStep. It does not matter who committed the step that led there.
func (m *machine) observeOwner(owner change.Ownership) {
	switch {
	case owner.Epoch == m.owner.Epoch+1:
		m.phase = phaseDeliver
	case m.phase == phaseFence && owner.Epoch == m.owner.Epoch && owner.Fence != 0:
		m.phase, m.owner = phaseConfirm, owner
	default:
		m.phase = phaseFailed
	}
}

// observeNewOwner takes the new owner's State after it has passed the fence.
func (m *machine) observeNewOwner(state *change.State) {
	m.phase = phaseAbort
	if state.ConfirmsFence(m.owner) {
		m.phase = phaseRelease
	}
}

// observeDelivery records that the new owner has committed the Release.
func (m *machine) observeDelivery() { m.phase = phaseDone }

// observeError records that the current phase's call failed or timed out.
func (m *machine) observeError() {
	if m.phase == phaseConfirm {
		m.phase = phaseAbort
	} else {
		m.phase = phaseFailed
	}
}
