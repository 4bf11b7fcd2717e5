package replication

import (
	"math"
	"slices"
)

// A replica's state is ahead of its log after a crash during a snapshot, after the loss of the log's directory, or in
// a backup that was copied file by file. The applier skips the entries up to the state's index, so no leader may append
// new ones there. Until the replica has resolved that, the other recovering members wait for it.

// unknownTerm, as the term of probe.last, means that the index is that of a state which is ahead of its log.
const unknownTerm = math.MaxUint64

func (p *probe) isAheadOfLog() bool { return p.last.term == unknownTerm }

func (r *replica) isAheadOfLog() bool {
	return r.raft == nil && !r.recovery.isStateInPeerLog && !r.group.isPartial() &&
		r.group.applier.appliedIndex.Load() > max(r.log.getLastIndex(), bootstrapID.index)
}

// resolveTruncatedLog ends isAheadOfLog, or discards the replica. replies has those of enough voters.
func (r *replica) resolveTruncatedLog(replies map[string]*probe, newest membership) {
	applied := r.group.applier.appliedIndex.Load()
	var term, lastIndex uint64
	intactCount := 0
	for node, reply := range replies {
		if reply.isAheadOfLog() && reply.last.index > applied && newest.isVoter(node) {
			return // The latest state goes first. The others would otherwise form a majority of logs without its entries.
		}
		if term = max(term, reply.term); !reply.isAheadOfLog() && reply.last.index > bootstrapID.index {
			if lastIndex = max(lastIndex, reply.last.index); newest.isVoter(node) {
				intactCount++
			}
		}
	}
	lacksBranch := slices.ContainsFunc(newest.branches, func(b branch) bool {
		return b.startIndex <= applied && !slices.Contains(r.log.getLastMembership().branches, b)
	})
	switch {
	case lastIndex >= applied && !lacksBranch:
		r.recovery.isStateInPeerLog = true
	case lastIndex >= applied || intactCount > newest.countVoters()/2:
		r.loop.discardReplica(r, "its state has entries that are not known to be in the group's log")
	default:
		r.group.logger.Warn("the state is ahead of every log, so the log continues after it",
			"applied_index", applied, "last_index", r.log.getLastIndex())
		r.log.term, r.log.commit = term, applied
		r.writeRecord(record{kind: recordReset, base: entryID{term: term, index: applied}, baseMembership: newest})
		r.dispatchedIndex, r.acknowledgedIndex = applied, applied
		r.setMembership(newest)
	}
}
