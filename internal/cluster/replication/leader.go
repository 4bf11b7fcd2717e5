package replication

import (
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

const (
	// maxUnansweredBeats detects a peer whose pings arrive while its messages do not.
	maxUnansweredBeats = 10 * electionTicks
	// readerTicks is how long after a read a follower gets commit indexes without delay.
	readerTicks = 2 * electionTicks
	// lagWindowTicks is how far a caught-up follower may trail the commit index.
	lagWindowTicks = 8
	// preferenceTicks is how long the preferred node must be caught up before it gets the leadership.
	preferenceTicks      = 2 * electionTicks
	transferTimeoutTicks = 6
	transferRetryTicks   = 10 * electionTicks
	// warmUpTicks is how long a node that lost a leadership must follow before a busy node returns it.
	warmUpTicks = 120 * electionTicks
)

// remoteMember is another member of the group. The fields after peer are the leader's view of it.
type remoteMember struct {
	Member
	peer *peer

	contactTick     int64
	readTick        int64
	unansweredBeats int
	caughtUpTicks   int
	followingTicks  int
	lag             memberLag
	// probeIndex is where replication is expected to resume: match, a snapshot in transit, or Raft's estimate.
	match, probeIndex uint64
	appliedIndex      uint64

	isFollowing, isEligible, hasAdvanced bool
	// isStalled admits one empty append, with which Raft detects lost messages.
	isStalled           bool
	isReceivingSnapshot bool
	// Every replica keeps isRestoring and appliedIndex, to choose a donor.
	isRestoring bool
}

// leadership is the state of one term as leader.
type leadership struct {
	// firstIndex is at least the first entry of the term.
	firstIndex uint64
	// restartIndex is the entry with the restart command, or 0; see continuity.
	restartIndex uint64
	// isRestartDeferred means that the cluster version has no restart command yet.
	isRestartDeferred bool
	// liveRetainIndex is the last entry that every reachable member has or gets by snapshot.
	liveRetainIndex uint64
	// redundantIndex is the last entry that a majority of the voters has, not counting those that are restoring.
	redundantIndex uint64
	// commitTick is when the commit index became observedCommit, or the log last had no uncommitted entry.
	observedCommit uint64
	commitTick     int64
	recentCommits  [lagWindowTicks]uint64
	ownMatch       uint64
	ownLag         memberLag

	isTransferring bool
	// transferTick is when the transfer times out, or else when the next one may start.
	transferTick int64
	endTick      int64
}

func (r *replica) findMember(p *peer) *remoteMember {
	for _, member := range r.others {
		if member.peer == p {
			return member
		}
	}
	return nil
}

func (r *replica) startLeadership() {
	r.failProposals()
	r.leadership = leadership{
		firstIndex: r.log.getLastIndex(), observedCommit: r.log.commit, commitTick: r.loop.tick,
	}
	r.group.isOnlyCopy.Store(false)
	for i := range r.leadership.recentCommits {
		r.leadership.recentCommits[i] = r.leadership.firstIndex
	}
	for _, member := range r.others {
		*member = remoteMember{
			Member: member.Member, peer: member.peer, isReceivingSnapshot: member.isReceivingSnapshot,
			isRestoring: member.isRestoring, appliedIndex: member.appliedIndex,
			contactTick: r.loop.tick, readTick: r.loop.tick,
		}
	}
	r.markDirty()
	r.host.metrics.elections.Inc()
	r.group.logger.Debug("became leader", "term", r.log.term)
}

func (r *replica) hasCommittedInTerm() bool {
	return r.state == raft.StateLeader && r.log.commit >= r.leadership.firstIndex && !r.awaitsRestartCommand()
}

// admitEmptyAppend suppresses appends that only carry the commit index, which
// are half of Raft's messages. The next entry or tick delivers that index.
func (r *replica) admitEmptyAppend(to *peer) bool {
	member := r.findMember(to)
	if member == nil {
		return false
	}
	isAdmitted := member.isStalled || r.loop.tick-member.readTick < readerTicks
	member.isStalled = false
	return isAdmitted
}

func (r *replica) tickLeader() {
	r.readProgress()
	needsBeat := r.assessMembers()
	r.assessLag()
	r.assessRedundancy()
	activeCount := 1
	for _, member := range r.others {
		if !member.Learner && r.isActive(member) {
			activeCount++
		}
	}
	if activeCount <= r.membership.countVoters()/2 {
		r.stepDown("stepping down without a quorum")
		return
	}
	if needsBeat {
		r.stepLocal(pb.MsgBeat)
	}
	r.unblockCommits()
	r.tickTransfer()
	r.promoteLearner()
	r.proposeFirstBranch()
	if r.leadership.isRestartDeferred {
		r.markDirty()
	}
}

func (r *replica) stepDown(logMessage string) {
	r.group.logger.Info(logMessage, "term", r.log.term)
	// The first check clears Raft's activity flags, so the second one fails.
	r.stepLocal(pb.MsgCheckQuorum)
	r.stepLocal(pb.MsgCheckQuorum)
	r.failProposals()
	// Followers that still hear this node need not wait for the next ping.
	r.handleReady()
	r.sendReports()
}

func (r *replica) isActive(member *remoteMember) bool {
	silentTicks := r.loop.tick - member.contactTick
	return (silentTicks < electionTicks || r.toleratesSilence(member.peer, silentTicks)) && member.unansweredBeats < maxUnansweredBeats
}

// readProgress copies Raft's progress, which cannot change while every member has the whole log.
func (r *replica) readProgress() {
	lead, lastIndex := &r.leadership, r.log.getLastIndex()
	isSettled := lead.ownMatch == lastIndex
	for _, member := range r.others {
		member.hasAdvanced, isSettled = false, isSettled && member.match == lastIndex
	}
	if isSettled {
		return
	}
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		member := r.findMember(r.loop.peers[id])
		if member == nil {
			lead.ownMatch = progress.Match
			return
		}
		member.hasAdvanced, member.match = progress.Match > member.match, progress.Match
		member.probeIndex = max(progress.Match, progress.PendingSnapshot)
		if progress.State == tracker.StateProbe {
			member.probeIndex = progress.Next - 1
		} else if progress.State == tracker.StateReplicate && !member.peer.isLive() {
			r.raft.ReportUnreachable(id)
		}
	})
}

// assessMembers updates the retention and each member's lag, and reports whether one needs a Raft heartbeat.
func (r *replica) assessMembers() (needsBeat bool) {
	lead := &r.leadership
	recentCommit := &lead.recentCommits[r.loop.tick%lagWindowTicks]
	r.retainIndex, lead.liveRetainIndex = r.log.commit, math.MaxUint64
	for _, member := range r.others {
		r.retainIndex = min(r.retainIndex, member.match, member.appliedIndex)
		member.isFollowing = member.isFollowing && r.isActive(member)
		if member.peer.isLive() {
			lead.liveRetainIndex = min(lead.liveRetainIndex, member.probeIndex)
			if member.isRestoring && member.appliedIndex >= r.log.base.index {
				lead.liveRetainIndex = min(lead.liveRetainIndex, member.appliedIndex)
			}
			isBehind := member.match < r.log.getLastIndex() || member.appliedIndex < r.log.commit
			if !member.isFollowing || isBehind && !member.hasAdvanced {
				needsBeat, member.isStalled = true, true
				member.unansweredBeats++
			}
		} else if r.loop.tick%electionTicks == 0 {
			// A node that shares no group with this one sends no pings until a heartbeat creates its replica.
			needsBeat = true
		}
		if member.isFollowing && member.isEligible && min(member.appliedIndex, member.match) >= *recentCommit {
			member.caughtUpTicks++
		} else {
			member.caughtUpTicks = 0
		}
		if member.followingTicks++; !member.isFollowing || !member.isEligible {
			member.followingTicks = 0
		}
	}
	*recentCommit = max(r.log.commit, lead.firstIndex)
	return needsBeat
}

func (r *replica) tickTransfer() {
	lead := &r.leadership
	switch {
	case r.loop.tick < lead.transferTick:
	case lead.isTransferring:
		lead.isTransferring, lead.transferTick = false, r.loop.tick+transferRetryTicks
		if r.log.isRestoring {
			lead.transferTick = r.loop.tick
		}
		r.raft.TransferLeader(r.host.id) // cancels the transfer
		r.markDirty()
	case r.host.avoidsLeadership(), r.log.isRestoring, r.hasFasterSuccessor():
		r.transferToSuccessor()
	case lead.ownLag.slowSyncTicks > r.getMaxSlowSyncTicks():
		if r.transferToSuccessor() {
			r.group.logger.Info("handing over the leadership, because the log syncs more slowly here than on the followers")
		}
	case len(r.others) > 0 && r.others[0].Member == r.membership.members[0] && r.isReadyToLead(r.others[0]):
		r.startTransfer(r.others[0])
	}
}

// isReadyToLead reports whether the preferred member should get the leadership now.
func (r *replica) isReadyToLead(preferred *remoteMember) bool {
	// Raft ignores a transfer to a member that has not applied the last membership change, such as its own preference.
	if preferred.Learner || preferred.appliedIndex < r.membership.index || preferred.caughtUpTicks < preferenceTicks || preferred.lag.slowSyncTicks > 0 {
		return false
	}
	// Unless placement changed the membership in this term, the member has lost the leadership, and its caches may be cold.
	// Under load it warms them first. A node's only group stays: there is no load to balance.
	isReturn := r.membership.index < r.leadership.firstIndex
	return !isReturn || !r.loop.pacer.isBusy() || len(r.loop.replicas) > 1 && preferred.followingTicks >= warmUpTicks
}

// transferToSuccessor hands over to the most preferred voter that can take over, and reports whether there is one.
func (r *replica) transferToSuccessor() bool {
	if r.leadership.isTransferring {
		return true
	}
	if r.awaitsRestartCommand() {
		return false // Raft drops the proposals of a leader that is handing over.
	}
	var successor *remoteMember
	for _, member := range slices.Backward(r.others) {
		canLead := !member.Learner && member.isFollowing && member.isEligible
		if canLead && (successor == nil || member.caughtUpTicks > 0 || successor.caughtUpTicks == 0 && member.match >= successor.match) {
			successor = member
		}
	}
	if successor != nil {
		r.startTransfer(successor)
	}
	return successor != nil
}

// startTransfer holds new proposals until the successor has taken over or the transfer has timed out.
func (r *replica) startTransfer(successor *remoteMember) {
	r.leadership.isTransferring, r.leadership.transferTick = true, r.loop.tick+transferTimeoutTicks
	r.raft.TransferLeader(successor.peer.id)
	r.markDirty()
}
