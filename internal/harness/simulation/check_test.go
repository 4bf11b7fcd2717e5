package simulation

import (
	"bytes"
	"slices"
	"time"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// observation is a store's answer to a read of one key. A zero version is "not found".
type observation struct {
	at      time.Duration
	version change.Version
	value   []byte
	// from and through are the first and last checkpoint at which the store gave this answer and claimed
	// to have copied the key. They are zero if it made no such claim.
	from, through change.Version
}

// observe reads every key of a store, and the ownership at all stores. It runs after each request that can change the store.
func (w *world) observe(n *node) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	before, err := n.store.GetState(w.context)
	if err != nil {
		return
	}
	results, errs := make([]change.ReadResult, len(w.keys)), make([]error, len(w.keys))
	for i, key := range w.keys {
		results[i], errs[i] = n.store.Read(w.context, &change.Read{Key: key})
	}
	after, err := n.store.GetState(w.context)
	if err != nil {
		return
	}
	for i, key := range w.keys {
		if errs[i] != nil {
			continue
		}
		if shown := n.shown[i]; len(shown) == 0 || shown[len(shown)-1].version != results[i].Version || !bytes.Equal(shown[len(shown)-1].value, results[i].Value) {
			n.shown[i] = append(shown, observation{at: time.Since(w.start), version: results[i].Version, value: results[i].Value})
		}
		shardBefore, shardAfter := before.FindShard(w.cluster.ComputeShard(key)), after.FindShard(w.cluster.ComputeShard(key))
		checkpoint := after.GetCheckpoint(shardAfter)
		// Requests that waited for this one run concurrently with the reads.
		if before.GetCheckpoint(shardBefore) == checkpoint && shardBefore.Copied.Contains(key) && shardAfter.Copied.Contains(key) {
			last := &n.shown[i][len(n.shown[i])-1]
			if last.through = checkpoint; last.from.IsZero() {
				last.from = checkpoint
			}
		}
	}
	// After a loss, a store agrees with the controller only once repeatLostCommand has run.
	if w.profile.hasCommands && len(w.losses) == 0 {
		w.checkLifecycle(n)
	}
	if w.profile.hasRecoveries {
		w.observeTables()
	} else if n.target.Log >= 0 && after.Owns(&after.Shards[0]) {
		w.checkSingleOwner(n, after.Shards[0].Ownership)
	}
}

// checkSingleOwner checks that the total table has given up the epoch in which a shard's store was just seen to be the owner.
func (w *world) checkSingleOwner(n *node, owner change.Ownership) {
	if total, err := w.cluster.Total.GetState(w.context); err == nil && total.FindShard(owner.Shard).Epoch < owner.Epoch {
		w.violations = append(w.violations, "promise 4: "+n.name+" and the total table are both write sides")
	}
}

// rowState is a key's state in the model from version onward. A nil value is "not found".
type rowState struct {
	version change.Version
	value   []byte
}

// predictOutcome is the model of a write. It shares no code with the stores.
func predictOutcome(write *writeRecord, current rowState) change.Outcome {
	exists := current.value != nil
	needsRow := write.Operation == change.OperationUpdate || write.Operation == change.OperationDelete
	isVersionWrong := !write.IfVersion.IsZero() && (!exists || write.IfVersion != current.version)
	switch {
	case needsRow && !exists:
		return change.OutcomeNotFound
	case isVersionWrong || exists && write.Operation == change.OperationInsert:
		return change.OutcomePreconditionFailed
	case !exists:
		return change.OutcomeCreated
	case write.Operation == change.OperationDelete:
		return change.OutcomeDeleted
	}
	return change.OutcomeUpdated
}

// buildHistory replays a key's acknowledged writes in version order. That order must be a linearization in which
// each write takes effect once, which fails if a handoff dropped a write or let two sides accept writes.
func (w *world) buildHistory(keyIndex int) []rowState {
	writes := slices.DeleteFunc(slices.Clone(w.writes), func(write *writeRecord) bool { return write.keyIndex != keyIndex })
	slices.SortFunc(writes, func(a, b *writeRecord) int { return a.result.Version.Compare(b.result.Version) })
	history := []rowState{{}}
	var latestInvocation time.Time
	for _, write := range writes {
		if slices.ContainsFunc(write.storeResults, func(result change.WriteResult) bool { return result != write.result }) {
			w.reportViolation("promise 1: write %s of key %s was applied more than once: %v", write.Value, write.Key, write.storeResults)
		}
		if write.replied.Before(latestInvocation) {
			w.reportViolation("promise 4: write %s of key %s has version %s, above that of a later write", write.Value, write.Key, write.result.Version)
		}
		if write.invoked.After(latestInvocation) {
			latestInvocation = write.invoked
		}
		expected := predictOutcome(write, history[len(history)-1])
		if write.result.Outcome != expected {
			w.reportViolation("promise 1: write %s of key %s at %s has outcome %d, expected %d", write.Value, write.Key, write.result.Version, write.result.Outcome, expected)
		}
		switch write.result.Outcome {
		case change.OutcomeCreated, change.OutcomeUpdated:
			history = append(history, rowState{write.result.Version, write.Value})
		case change.OutcomeDeleted:
			history = append(history, rowState{version: write.result.Version})
		}
	}
	return history
}

func (n *node) matches(expected rowState, version change.Version, value []byte) bool {
	switch {
	case expected.value == nil:
		return version.IsZero()
	case n.target.IsProjected:
		return version == expected.version && bytes.Equal(value, project(expected.value))
	}
	return version == expected.version && bytes.Equal(value, expected.value)
}

// checkShown checks that a store's answers are a subsequence of the key's history, and exact wherever it claimed to be complete.
func (w *world) checkShown(n *node, keyIndex int, history []rowState) {
	remaining := history
	for _, shown := range n.shown[keyIndex] {
		index := slices.IndexFunc(remaining, func(state rowState) bool { return n.matches(state, shown.version, shown.value) })
		if index < 0 {
			w.reportViolation("promise 2: at %s, %s showed key %s at version %s after %s; history %v", shown.at, n.name, w.keys[keyIndex], shown.version, remaining[0].version, history)
			return
		}
		remaining = remaining[index:]
		for _, checkpoint := range []change.Version{shown.from, shown.through} {
			if expected := findState(history, checkpoint); !checkpoint.IsZero() && !n.matches(expected, shown.version, shown.value) {
				w.reportViolation("promise 1: from %s, %s showed key %s at version %s with checkpoint %s, expected %v", shown.at, n.name, w.keys[keyIndex], shown.version, checkpoint, expected)
				return
			}
		}
	}
}

func findState(history []rowState, checkpoint change.Version) rowState {
	for _, state := range slices.Backward(history) {
		if !checkpoint.Less(state.version) {
			return state
		}
	}
	return rowState{}
}

// checkHistory runs after every goroutine of the schedule has ended.
func (w *world) checkHistory(isSettled bool) {
	if len(w.losses) > 0 {
		w.checkLossyHistory(isSettled)
		return
	}
	for keyIndex, key := range w.keys {
		history := w.buildHistory(keyIndex)
		for _, n := range w.nodes {
			if !n.target.Holds(w.cluster.ComputeShard(key)) {
				continue
			}
			w.checkShown(n, keyIndex, history)
			for replicaIndex := range n.store.ListReplicas() {
				var stored change.Row
				for _, row := range n.store.ListRows(replicaIndex) {
					if bytes.Equal(row.Key, key) {
						stored = row
					}
				}
				if expected := history[len(history)-1]; isSettled && !n.matches(expected, stored.Version, stored.Value) {
					w.reportViolation("promise 1: replica %d of %s ends with key %s at version %s, expected %v", replicaIndex, n.name, key, stored.Version, expected)
				}
			}
		}
	}
}
