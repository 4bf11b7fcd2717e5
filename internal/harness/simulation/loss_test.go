package simulation

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// loss is one restore of a store from an image.
type loss struct {
	node  *node
	image image
	at    time.Duration
	// isOnlyCopy has the shards whose other table was ahead of the image, but was incomplete or restored too.
	isOnlyCopy map[int]bool
	// isForced means that the operator accepted the loss with the restore.
	isForced bool
}

// execution is one evaluation of a write. A retry of a lost write is a second one.
type execution struct {
	write  *writeRecord
	result change.WriteResult
	node   *node
	at     time.Duration
	// sequence is the order in which the stores evaluated the writes.
	sequence int64
}

// recordExecution ignores a result that repeats an earlier one. The caller holds the world's mutex.
func (w *world) recordExecution(write *writeRecord, n *node, result change.WriteResult, sequence int64) {
	if !slices.Contains(write.storeResults, result) {
		w.executions = append(w.executions, execution{write, result, n, time.Since(w.start), sequence})
		return
	}
	// A repeat of the same instant may have been recorded before the evaluation that it repeats.
	i := slices.IndexFunc(w.executions, func(e execution) bool { return e.write == write && e.result == result })
	w.executions[i].sequence = min(w.executions[i].sequence, sequence)
}

// mayBeLost reports whether a recovery before now has announced the loss of e: one of the store that acknowledged it,
// or of the only table that had it.
func (w *world) mayBeLost(e *execution, now time.Duration) bool {
	shard := w.cluster.ComputeShard(e.write.Key)
	return slices.ContainsFunc(w.losses, func(l loss) bool {
		if l.at > now {
			return false
		}
		state := l.image.State
		return l.node == e.node && l.image.at <= e.at && e.at <= l.at ||
			l.isOnlyCopy[shard] && e.at <= l.at && state.GetCheckpoint(state.FindShard(shard)).Less(e.result.Version)
	})
}

// observeTables checks that at most one of each shard's tables serves as its owner. The caller holds the world's mutex.
func (w *world) observeTables() {
	for number, store := range w.cluster.Shards {
		before, beforeErr := store.GetState(w.context)
		total, totalErr := w.cluster.Total.GetState(w.context)
		after, afterErr := store.GetState(w.context)
		if beforeErr != nil || totalErr != nil || afterErr != nil {
			return
		}
		isServing := func(state *change.State) bool { return state.CheckWrite(state.FindShard(number)) == nil }
		if isServing(before) && isServing(total) && isServing(after) {
			w.violations = append(w.violations, "promise 4: "+after.Self.String()+" and the total table are both write sides")
		}
		for _, l := range w.losses {
			restored, other := after.FindShard(number), total.FindShard(number)
			if l.node.target.Log == change.TotalLog {
				restored, other = other, restored
			} else if l.node.target.Log != after.Self {
				continue
			}
			if restored.Recovery.IsUnconfirmed && other.Epoch > restored.Epoch && !other.Copied.Covers(change.KeyRange{}) {
				l.isOnlyCopy[number] = true
			}
		}
	}
}

// lossyHistory is every state that a key has had at a write side, in the order of time. The first is "not found".
type lossyHistory struct {
	world      *world
	states     []rowState
	executions []*execution
}

// findSurvivor returns the index of the last state, through index, whose loss no recovery before now has announced.
func (h *lossyHistory) findSurvivor(index int, now time.Duration) int {
	for index > 0 && h.world.mayBeLost(h.executions[index], now) {
		index--
	}
	return index
}

// listCandidates returns the states that the key may have at now.
func (h *lossyHistory) listCandidates(now time.Duration) []rowState {
	return h.states[h.findSurvivor(len(h.states)-1, now):]
}

// listExecutions returns a key's executions in the order of their evaluation. Two of one instant can be recorded in either.
func (w *world) listExecutions(keyIndex int) (executions []*execution) {
	for i := range w.executions {
		if w.executions[i].write.keyIndex == keyIndex {
			executions = append(executions, &w.executions[i])
		}
	}
	slices.SortFunc(executions, func(a, b *execution) int { return cmp.Compare(a.sequence, b.sequence) })
	return executions
}

// buildLossyHistory checks that each write saw the latest state, unless the loss of that was announced.
func (w *world) buildLossyHistory(keyIndex int) *lossyHistory {
	history := &lossyHistory{world: w, states: []rowState{{}}, executions: []*execution{nil}}
	previous := map[*writeRecord]*execution{}
	for _, e := range w.listExecutions(keyIndex) {
		if first := previous[e.write]; first != nil && !w.mayBeLost(first, e.at) {
			w.reportViolation("promise 1: write %s of key %s was applied at %s and at %s",
				e.write.Value, e.write.Key, first.result.Version, e.result.Version)
		}
		previous[e.write] = e
		explains := func(state rowState) bool { return predictOutcome(e.write, state) == e.result.Outcome }
		if candidates := history.listCandidates(e.at); !slices.ContainsFunc(candidates, explains) {
			w.reportViolation("promise 1: write %s of key %s at %s has outcome %d, which none of %v explains",
				e.write.Value, e.write.Key, e.result.Version, e.result.Outcome, candidates)
		}
		if state := (rowState{e.result.Version, e.write.Value}); e.result.Outcome.IsApplied() {
			if e.result.Outcome == change.OutcomeDeleted {
				state.value = nil
			}
			history.states, history.executions = append(history.states, state), append(history.executions, e)
		}
	}
	return history
}

// checkVersionsAreUnique checks R13.
func (w *world) checkVersionsAreUnique() {
	type issue struct {
		node     *node
		position uint64
	}
	isIssued := map[issue]bool{}
	for _, e := range w.executions {
		key := issue{e.node, e.result.Version.Position}
		if isIssued[key] {
			w.reportViolation("promise 1: %s issued position %d twice", e.node.name, key.position)
		}
		isIssued[key] = true
	}
}

// checkLossyHistory replaces checkHistory in a schedule with losses.
func (w *world) checkLossyHistory(isSettled bool) {
	w.checkVersionsAreUnique()
	end := time.Since(w.start)
	for keyIndex, key := range w.keys {
		history := w.buildLossyHistory(keyIndex)
		finalStates := slices.Clone(history.listCandidates(end))
		for _, n := range w.nodes {
			if !n.target.Holds(w.cluster.ComputeShard(key)) {
				continue
			}
			floor := 0
			for _, shown := range n.shown[keyIndex] {
				matches := func(state rowState) bool { return n.matches(state, shown.version, shown.value) }
				offset := slices.IndexFunc(history.states[floor:], matches)
				if offset < 0 {
					w.reportViolation("promise 2: at %s, %s showed key %s at version %s after %s",
						shown.at, n.name, key, shown.version, history.states[floor].version)
					break
				}
				floor = history.findSurvivor(floor+offset, end)
			}
			for replicaIndex := range n.store.ListReplicas() {
				var stored change.Row
				rows := n.store.ListRows(replicaIndex)
				if i := slices.IndexFunc(rows, func(row change.Row) bool { return bytes.Equal(row.Key, key) }); i >= 0 {
					stored = rows[i]
				}
				differs := func(state rowState) bool { return !n.matches(state, stored.Version, stored.Value) }
				finalStates = slices.DeleteFunc(finalStates, differs)
			}
		}
		if isSettled && len(finalStates) == 0 {
			w.reportViolation("promise 1: the copies of key %s do not all end in one of %v", key, history.listCandidates(end))
		}
	}
}
