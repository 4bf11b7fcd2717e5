package replication

import (
	"math/rand/v2"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

const (
	// disconnectedTicks replaces electionTicks for a leader that also refuses connections, as after a crash.
	disconnectedTicks = 3
	// intactLinkTicks replaces both if Options.IsLinkIntact holds.
	intactLinkTicks = 10 * electionTicks
	// campaignStaggerTicks separates the first campaigns of the voters, in order of preference.
	campaignStaggerTicks = 2
	// candidacyTimeout is how long a vote counts in a group of more than three voters; see recovery.go.
	candidacyTimeout = time.Second
)

// election is the timer state of a replica that is not the leader.
type election struct {
	leaderContactTick int64
	leaderLossTick    int64
	campaignTick      int64
	// candidacyCount is the number of terms started since a leader was last known.
	candidacyCount int64
	candidacyTime  time.Time
	quorum         voteQuorum
	// exitedLeader is the leader whose process was last seen to exit, at exitTick.
	exitedLeader *peer
	exitTick     int64
	// earlyPreVote arrived at earlyPreVoteTick, while the replica still followed a leader.
	earlyPreVote     *pb.Message
	earlyPreVoteTick int64
}

func (r *replica) handleTick() {
	switch {
	case r.state == raft.StateLeader:
		r.tickLeader()
	case r.leader != nil:
		silentTicks := r.loop.tick - r.election.leaderContactTick
		isOverdue := silentTicks >= electionTicks || silentTicks >= disconnectedTicks && r.leader.pings.isFailing.Load()
		if isOverdue && !r.toleratesSilence(r.leader, silentTicks) {
			r.group.logger.Info("lost contact with the leader", "leader", r.leader.name, "silence", (time.Duration(silentTicks) * tickInterval).String())
			r.forgetLeader()
		}
	default:
		r.tickRecovery()
		r.campaignIfDue()
	}
	if r.isStopped {
		return
	}
	if r.state != raft.StateLeader && r.loop.tick-r.leadership.endTick > electionTicks {
		r.failProposals()
	}
	if r.loggedCommit < r.log.commit && r.log.commit == r.log.getLastIndex() {
		// The other members compact what this one reports as applied, so it must apply that again after a crash.
		r.writeRecord(record{kind: recordAppend})
	}
	r.tickLag()
	r.wakeApplier()
	r.tickReads()
	if r.loop.tick%pingTicks == 1 {
		r.sendReports()
	}
}

func (r *replica) campaignIfDue() {
	isDue := !r.isStopped && r.loop.tick >= r.election.campaignTick
	if isDue && r.mayCampaign() && r.membership.isVoter(r.host.options.NodeName) {
		r.election.campaignTick = r.loop.tick + 2 + rand.Int64N(3)
		r.stepLocal(pb.MsgHup)
	}
}

func (r *replica) toleratesSilence(p *peer, silentTicks int64) bool {
	isLinkIntact := r.host.options.IsLinkIntact
	return isLinkIntact != nil && silentTicks < intactLinkTicks && isLinkIntact(p.name)
}

// forgetLeader lets the replica vote for another node, and schedules its own campaign.
// The first voter in order of preference campaigns at once.
func (r *replica) forgetLeader() {
	r.stepLocal(pb.MsgForgetLeader)
	r.scheduleFirstCampaign(r.leader)
	r.election.campaignTick--
	if early := r.election.earlyPreVote; early != nil && r.loop.tick-r.election.earlyPreVoteTick <= pingTicks {
		r.answerPreVote(early)
	}
	r.election.earlyPreVote = nil
	r.campaignIfDue()
}

// scheduleFirstCampaign ranks this node among the voters other than failed, which may be nil.
func (r *replica) scheduleFirstCampaign(failed *peer) {
	r.election.campaignTick = r.loop.tick + 1
	if r.log.isRestoring || r.lagState == lagBehind {
		r.election.campaignTick += 2 * campaignStaggerTicks
	}
	for _, member := range r.membership.members {
		if member.Node == r.host.options.NodeName {
			break
		}
		if other := r.findMember(r.loop.getPeer(member.Node)); !member.Learner && other.peer != failed && !other.isRestoring {
			r.election.campaignTick += campaignStaggerTicks
		}
	}
}

// postponeCampaign leaves time for the syncs of a running election, and more after each one that failed.
func (r *replica) postponeCampaign() {
	r.election.candidacyCount++
	delay := min(3<<min(r.election.candidacyCount, 8), 4*int64(electionTicks))
	r.election.campaignTick = r.loop.tick + delay + rand.Int64N(delay/2)
}

func (r *replica) handleVoteRequest(m *pb.Message) {
	if (entryID{term: m.GetLogTerm(), index: m.GetIndex()}).isBefore(r.recovery.bound) {
		return
	}
	switch {
	case m.GetType() == pb.MsgVote:
		if r.step(m); r.raft.BasicStatus().GetVote() == m.GetFrom() {
			r.postponeCampaign()
		}
	case r.raft.BasicStatus().Lead == raft.None:
		r.answerPreVote(m)
	default:
		r.election.earlyPreVote, r.election.earlyPreVoteTick = m, r.loop.tick
		r.step(m)
	}
}

// answerPreVote runs without a leader. If the sender cannot win for lack of entries, this replica campaigns at once.
func (r *replica) answerPreVote(m *pb.Message) {
	r.step(m)
	hasLongerLog := entryID{term: m.GetLogTerm(), index: m.GetIndex()}.isBefore(r.log.getLastID())
	if hasLongerLog && r.raft.BasicStatus().RaftState == raft.StateFollower && r.election.candidacyCount == 0 {
		r.election.campaignTick = r.loop.tick
		r.campaignIfDue()
	}
}

func (r *replica) hasCandidacyExpired() bool {
	return r.membership.countVoters() > 3 && time.Since(r.election.candidacyTime) > candidacyTimeout
}

func (r *replica) handleRoleChange(state raft.StateType, leaderID uint64) {
	wasLeader, previousLeader := r.state == raft.StateLeader, r.leader
	r.state, r.leader = state, r.loop.peers[leaderID]
	switch {
	case state == raft.StateLeader:
		r.election.candidacyCount = 0
		r.startLeadership()
	case state == raft.StateCandidate:
		r.election.candidacyTime = time.Now()
		r.postponeCampaign()
		r.requestPromotedVotes()
	case r.leader != nil:
		r.election.candidacyCount, r.election.leaderContactTick = 0, r.loop.tick
		r.host.watchForExit(r.leader)
		if r.recovery.isTrusted {
			clear(r.recovery.replies)
		}
	}
	if state != raft.StateLeader && r.leader == nil && (wasLeader || previousLeader != nil) {
		r.election.leaderLossTick = r.loop.tick
		r.election.campaignTick = max(r.election.campaignTick, r.loop.tick+1)
	}
	if wasLeader && state != raft.StateLeader {
		if r.leadership.ownLag.slowSyncTicks > r.getMaxSlowSyncTicks()/2 {
			// The new leader answers a retry sooner than this disk can.
			r.failProposals()
		}
		r.leadership = leadership{endTick: r.loop.tick}
		r.election.campaignTick = r.loop.tick + electionTicks
	}
	r.publishLeader()
	r.retryRead()
}

// getServingLeader returns the name of the leader, or "" if there is none or it is restoring.
func (r *replica) getServingLeader() string {
	if r.state == raft.StateLeader && !r.log.isRestoring {
		return r.host.options.NodeName
	}
	if member := r.findMember(r.leader); r.leader != nil && (member == nil || !member.isRestoring) {
		return r.leader.name
	}
	return ""
}

func (r *replica) hasServingLeader() bool { return r.getServingLeader() != "" }

func (r *replica) publishLeader() {
	name := r.getServingLeader()
	r.group.setLeader(name, name == r.host.options.NodeName)
}

// sendReports adds this group to the pings of its members.
func (r *replica) sendReports() {
	own := report{
		group: r.id, term: r.log.term, index: r.group.applier.appliedIndex.Load(),
		isEligible: r.recovery.isTrusted && !r.group.applier.isSuspended.Load() && !r.host.avoidsLeadership(),
	}
	if r.log.isRestoring {
		own.isRestoring, own.index = true, r.group.machine.DurableIndex()
	}
	switch {
	case r.raft == nil:
		own.role = roleIsolated
	case r.state == raft.StateLeader:
		// A leader uses isEligible to say that it has no doubt; see continuity.
		own.role, own.isEligible = roleLeader, !r.needsRestartCommand()
	case r.state == raft.StateCandidate:
		own.role = roleCandidate
	}
	for _, member := range r.others {
		if own.role == roleLeader {
			if own.index = r.retainIndex; member.isRestoring {
				own.index = r.leadership.redundantIndex
			}
			own.isRecipientBehind = member.appliedIndex < r.oldCommits[0]
		}
		if member.peer != r.leader {
			member.peer.pings.enqueue(own.encode)
		}
	}
	if r.leader != nil {
		own.role = roleFollower
		r.leader.pings.enqueue(own.encode)
	}
}

func (r *replica) handleReport(sender *peer, p report) {
	if member := r.findMember(sender); member != nil {
		r.updateMember(member, p)
	}
	if sender != r.leader {
		return
	}
	switch {
	case p.role == roleLeader && p.term == r.log.term:
		r.election.leaderContactTick, r.retainIndex = r.loop.tick, p.index
		if r.lagState = lagCurrent; p.isRecipientBehind {
			r.lagState = lagBehind
		}
		if p.isEligible {
			r.continuity = continuity{isCertain: true}
		}
	case p.role == roleIsolated, p.term >= r.log.term && (p.role == roleNone || p.role == roleFollower):
		// The leader has restarted or stepped down, so there is no need to wait for the timeout.
		r.forgetLeader()
	}
}

func (r *replica) updateMember(member *remoteMember, p report) {
	member.isFollowing = r.state == raft.StateLeader && p.role == roleFollower && p.term == r.log.term
	if member.isFollowing {
		member.contactTick = r.loop.tick
	}
	if member.isEligible, member.appliedIndex = p.isEligible, p.index; p.role == roleLeader {
		member.appliedIndex = r.log.commit
	}
	if member.isRestoring != p.isRestoring {
		member.isRestoring = p.isRestoring
		r.publishLeader()
	}
}
