package replication

import (
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// recovery decides when a replica may rely on its disk, which after any start
// may be empty or an older copy.
//
// An isolated replica (r.raft == nil) ignores Raft and probes the members. It
// cannot even follow a leader: that leader may have been deposed by a vote that
// this replica has forgotten. Once the replies cover every quorum that it can
// have been part of, it adopts the highest term with its vote spent, and is
// bound by the most complete log: it follows a leader, but votes only for a log
// at least that complete and does not campaign. It is trusted once its own log
// has reached the bound.
type recovery struct {
	nonce     uint64
	startTime time.Time
	startTick int64
	// contact is a leader that reached the isolated replica, whose membership may be outdated or empty.
	contact *peer
	// replies has the latest reply of each node.
	replies   map[string]*probe
	bound     entryID
	isTrusted bool
	// isStateInPeerLog means that another log has the entries by which the state is ahead of this replica's log.
	isStateInPeerLog bool
	// notedNonces has, by node, the nonce of the last probe that reported a recovering majority.
	notedNonces map[string]uint64
}

const (
	probeTicks = 2
	// removalProbeTicks is how often a trusted replica without a leader asks whether it is still a member.
	removalProbeTicks = 2 * electionTicks
	// orphanTicks is how long a replica without any state waits for the leader that created it.
	orphanTicks = 60 * electionTicks
)

// The upper half of a term is its generation, which only a forced recovery raises.
const generationShift = 32

func (r *replica) hasHistory() bool {
	return max(r.log.getLastIndex(), r.group.applier.appliedIndex.Load()) > bootstrapID.index
}

// isSupersededBy reports whether term belongs to a later history, with which the replica's state may conflict.
func (r *replica) isSupersededBy(term uint64) bool {
	return term>>generationShift > r.log.term>>generationShift && r.hasHistory()
}

func (r *replica) buildProbe(nonce uint64) *probe {
	own := &probe{
		nonce: nonce, term: r.log.term, last: r.log.getLastID(), isTrusted: r.recovery.isTrusted,
		committed: r.log.getMembership(r.log.commit), logged: r.log.getLastMembership(),
	}
	own.commit, own.isInRecoveringMajority = r.log.commit, r.isInRecoveringMajority()
	if r.isAheadOfLog() {
		own.last = entryID{term: unknownTerm, index: r.group.applier.appliedIndex.Load()}
	}
	return own
}

// tickRecovery runs while the replica has no leader.
func (r *replica) tickRecovery() {
	period := int64(probeTicks)
	if r.recovery.isTrusted {
		period = removalProbeTicks
	} else {
		r.evaluateReplies()
	}
	if r.isStopped {
		return
	}
	age := r.loop.tick - max(r.recovery.startTick, r.election.leaderLossTick)
	if len(r.membership.members) == 0 && age > orphanTicks && !r.hasHistory() {
		r.loop.destroyReplica(r, "no leader has sent it any state")
		return
	}
	if (age+period-1)%period != 0 {
		return
	}
	request := message{kind: kindProbe, probe: r.buildProbe(r.recovery.nonce)}
	targets := map[*peer]bool{r.recovery.contact: true}
	for _, candidate := range listMemberships(r.collectReplies()) {
		for _, member := range candidate.members {
			if member.Node != r.host.options.NodeName {
				targets[r.loop.getPeer(member.Node)] = true
			}
		}
	}
	for target := range targets {
		// An unreachable node is asked less often, because every group would ask it.
		if target != nil && (target.isLive() || age%removalProbeTicks == 1) {
			r.send(target, request)
		}
	}
}

func (r *replica) handleProbeReply(sender *peer, reply *probe) {
	if reply.nonce != r.recovery.nonce || r.leader != nil || r.group.IsLeader() {
		return
	}
	reply.isAfterVoteExpiry = time.Since(r.recovery.startTime) > 2*candidacyTimeout
	r.recovery.replies[sender.name] = reply
	if r.isRemovedBy(listMemberships(r.collectReplies())[0]) {
		r.loop.destroyReplica(r, "it was removed from the group")
	} else if !r.recovery.isTrusted {
		r.evaluateReplies()
	}
}

// isRemovedBy reports whether committed excludes this node and no later membership is in its log.
func (r *replica) isRemovedBy(committed membership) bool {
	return len(committed.members) > 0 && committed.findMember(r.host.options.NodeName) < 0 && committed.index >= r.log.getLastMembership().index
}

// collectReplies returns the replies, and the replica's own state, that belong to the group's history.
func (r *replica) collectReplies() map[string]*probe {
	return blankOverruledReplies(r.collectGenerationReplies())
}

// collectGenerationReplies returns the replies, and the replica's own state, that belong to its generation.
// A replica without a history takes the latest one.
func (r *replica) collectGenerationReplies() map[string]*probe {
	generation := r.log.term >> generationShift
	if !r.hasHistory() {
		for _, reply := range r.recovery.replies {
			generation = max(generation, reply.term>>generationShift)
		}
	}
	replies := map[string]*probe{r.host.options.NodeName: r.buildProbe(0)}
	for node, reply := range r.recovery.replies {
		if reply.term>>generationShift == generation || reply.last.index <= bootstrapID.index && reply.term>>generationShift < generation {
			replies[node] = reply
		}
	}
	return replies
}

// listMemberships returns the newest committed membership, and then every later one that may be committed.
func listMemberships(replies map[string]*probe) []membership {
	list := []membership{{}}
	for _, reply := range replies {
		if reply.committed.index > list[0].index {
			list[0] = reply.committed
		}
	}
	for _, reply := range replies {
		if reply.logged.index > list[0].index {
			list = append(list, reply.logged)
		}
	}
	return list
}

// listMissingVoters returns the voters that the replica still has to hear from.
//
// Replies from all other voters always suffice. So do replies from enough
// trusted voters to intersect every quorum, which in a group of three is the
// same set. In a larger group, a candidate outside that set may hold a vote
// that this replica has forgotten, so the replica first waits for it to expire.
func (r *replica) listMissingVoters(replies map[string]*probe) []string {
	var missing []string
	for _, candidate := range listMemberships(replies) {
		var silent []string
		trustedCount := 0
		for _, member := range candidate.members {
			switch reply := replies[member.Node]; {
			case member.Learner:
			case reply == nil:
				silent = append(silent, member.Node)
			case reply.isTrusted && (reply.isAfterVoteExpiry || !candidate.isVoter(r.host.options.NodeName)):
				trustedCount++
			}
		}
		if voterCount := candidate.countVoters(); trustedCount < voterCount-voterCount/2 {
			missing = append(missing, silent...)
		}
	}
	return missing
}

// evaluateReplies ends the isolation if it can. Until a leader is known, later
// replies replace the bound, as they would after another restart.
func (r *replica) evaluateReplies() {
	if r.hasAbandonedHistory() {
		r.loop.discardReplica(r, "its disk is from a history that the group has abandoned")
		return
	}
	replies := r.collectReplies()
	memberships := listMemberships(replies)
	isOverruled := replies[r.host.options.NodeName] == blankReply
	if isOverruled || len(memberships[0].members) == 0 || len(r.listMissingVoters(replies)) > 0 {
		return
	}
	if r.isAheadOfLog() {
		r.resolveTruncatedLog(replies, memberships[0])
		return
	}
	for node, reply := range replies {
		if reply.isAheadOfLog() && memberships[0].isVoter(node) {
			return
		}
	}
	r.recovery.bound = computeBound(replies, memberships)
	if r.raft == nil {
		r.announceRecoveringMajority()
		for _, reply := range replies {
			r.log.term = max(r.log.term, reply.term)
		}
		r.log.vote = r.host.id
		// The most complete log has every committed entry. Its replica must know
		// of its own promotion, or it could not campaign and nobody else could win.
		if newest := memberships[0]; !r.log.getLastID().isBefore(r.recovery.bound) && r.log.getMembership(newest.index).index == newest.index {
			r.log.commit = max(r.log.commit, newest.index)
		}
		r.startRaft()
	}
	r.checkLogBound()
}

// computeBound returns the last entry of the most complete log among the voters.
//
// A learner cannot campaign, so a bound from its log could never be reached.
// One whose promotion may be committed counts only if it joins an even number
// of voters: otherwise every quorum with it contains a quorum without it.
func computeBound(replies map[string]*probe, memberships []membership) (bound entryID) {
	if memberships[0].countVoters()%2 == 1 {
		memberships = memberships[:1]
	}
	for _, candidate := range memberships {
		for _, member := range candidate.members {
			if reply := replies[member.Node]; reply != nil && !member.Learner && !reply.isAheadOfLog() && bound.isBefore(reply.last) {
				bound = reply.last
			}
		}
	}
	return bound
}

func (r *replica) checkLogBound() {
	if !r.recovery.isTrusted && !r.log.getLastID().isBefore(r.recovery.bound) {
		r.recovery.isTrusted, r.recovery.bound = true, entryID{}
	}
}

// forceNewHistory commits the replica's whole log, continued by tail, and makes it the only voter
// of a new generation. The other members rebuild from it as learners.
func (r *replica) forceNewHistory(tail logTail) error {
	last, self := tail.getLastID(), r.host.options.NodeName
	if r.hasServingLeader() {
		return failure.New(failure.Refused, "group %d has a leader and needs no forced recovery", r.id)
	}
	if r.group.isPartial() {
		return newPartialError(r.id, self)
	}
	if applied := r.group.applier.appliedIndex.Load(); applied > last.index {
		return failure.New(failure.Refused, "the log of group %d on node %s ends at %d, before its applied index %d", r.id, self, last.index, applied)
	}
	if policy := r.host.options.RestartPolicy; policy != nil {
		if _, err := policy.BuildCommand(r.id, true); err != nil {
			return err
		}
	}
	r.continuity = continuity{isForced: true}
	if r.log.isRestoring {
		// The entries after a gap cannot be applied.
		r.abandonedIndex = last.index
	}
	next := membership{members: []Member{{Node: self}}, branches: r.log.getLastMembership().branches}
	for _, member := range listMemberships(r.collectReplies())[0].members {
		if member.Node != self {
			next.members = append(next.members, Member{Node: member.Node, Learner: true})
		}
	}
	// The clock only keeps two forced recoveries that do not know of each other apart.
	generation := max(r.log.term>>generationShift+1, uint64(time.Now().Unix()))
	entry := newEntry(last.index+1, generation<<generationShift, pb.EntryConfChange, next.buildEntry().Data)
	r.recovery.isTrusted, r.recovery.bound = true, entryID{}
	if r.raft == nil {
		r.startRaft()
	}
	r.step(&pb.Message{
		Type: pb.MsgApp.Enum(), From: new(uint64(phantomID)), Term: entry.Term,
		LogTerm: new(tail.previous.term), Index: new(tail.previous.index), Entries: append(tail.entries, entry), Commit: entry.Index,
	})
	r.stepLocal(pb.MsgForgetLeader)
	r.group.logger.Warn("forced a new history; entries that only other replicas hold are lost", "last_index", last.index, "last_term", last.term)
	return nil
}

func newPartialError(group uint32, node string) error {
	return failure.New(failure.Refused, "the replica of group %d on node %s is partly restored, so the group cannot "+
		"continue from it: start another replica, or start all of them with empty disks", group, node)
}
