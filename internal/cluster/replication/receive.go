package replication

import (
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

func (r *replica) handleMessage(sender *peer, m message) {
	switch m.kind {
	case kindRaft:
		r.handleRaftMessage(sender, m.raft)
	case kindProbe:
		r.noteProbe(sender, m.probe)
		r.send(sender, message{kind: kindProbeReply, probe: r.buildProbe(m.probe.nonce)})
	case kindProbeReply:
		r.handleProbeReply(sender, m.probe)
	case kindResetProgress:
		r.resetProgress(sender)
	case kindVoteCheck:
		r.handleVoteCheck(sender, m.probe)
	case kindVoteConfirmation:
		r.handleVoteConfirmation(sender, m.probe)
	}
}

func isFromLeader(m *pb.Message) bool {
	return m.GetType() == pb.MsgApp || m.GetType() == pb.MsgHeartbeat
}

func (r *replica) handleRaftMessage(sender *peer, m *pb.Message) {
	if r.isSupersededBy(m.GetTerm()) {
		if isFromLeader(m) {
			r.loop.destroyReplica(r, "an operator forced a new history from node "+sender.name)
		}
		return
	}
	if r.raft == nil {
		if isFromLeader(m) {
			r.recovery.contact = sender
		}
		return
	}
	if isFromLeader(m) && r.hasJustExited(sender) {
		return
	}
	if isFromLeader(m) && m.GetTerm() >= r.log.term {
		r.election.leaderContactTick = r.loop.tick
	}
	switch m.GetType() {
	case pb.MsgApp:
		r.handleAppend(sender, m)
	case pb.MsgHeartbeat:
		r.limitHeartbeatCommit(sender, m)
		r.step(m)
	case pb.MsgAppResp, pb.MsgHeartbeatResp:
		if member := r.findMember(sender); member != nil && m.GetTerm() == r.log.term {
			member.contactTick, member.unansweredBeats = r.loop.tick, 0
		}
		r.isSending = true
		r.step(m)
		r.isSending = false
	case pb.MsgVote, pb.MsgPreVote:
		r.handleVoteRequest(m)
	case pb.MsgVoteResp:
		r.handleVoteResponse(sender, m)
	case pb.MsgTimeoutNow:
		if r.mayCampaign() {
			r.step(m)
		}
	case pb.MsgReadIndex:
		if member := r.findMember(sender); member != nil && r.hasCommittedInTerm() {
			member.readTick = r.loop.tick
			r.step(m)
		}
	case pb.MsgPreVoteResp, pb.MsgReadIndexResp:
		r.step(m)
	default:
	}
}

// handleAppend keeps the invariant that an entry enters the log only after its attachment is synced.
func (r *replica) handleAppend(sender *peer, m *pb.Message) {
	if len(m.Entries) > 0 && r.group.isLogFull.Load() && r.group.machine.DurableIndex() < r.log.commit {
		return
	}
	if len(r.heldAppends) > 0 && m.GetTerm() == r.heldAppends[0].GetTerm() {
		if len(r.heldAppends) < maxInflightMessages {
			r.heldAppends = append(r.heldAppends, m)
		}
		return
	}
	var missing []attachment
	if m.GetTerm() >= r.log.term && m.GetIndex() >= r.log.commit {
		for _, entry := range m.Entries {
			if reference, found := findAttachment(entry); found && !r.host.attachments.isSynced(reference) {
				missing = append(missing, reference)
			}
		}
	}
	if len(missing) == 0 {
		r.step(m)
		return
	}
	r.heldAppends = []*pb.Message{m}
	r.group.workers.Go(func() {
		ctx, cancel := watchPeer(r.group.ctx, sender)
		defer cancel()
		var err error
		for i := 0; i < len(missing) && err == nil; i++ {
			err = r.host.fetchAttachment(ctx, sender, missing[i])
		}
		r.loop.postCall(func() { r.releaseAppends(sender, m, err) })
	})
}

// releaseAppends ends the wait that first started. After an error the leader sends the entries again.
func (r *replica) releaseAppends(sender *peer, first *pb.Message, err error) {
	held := r.heldAppends
	if r.isStopped || len(held) == 0 || held[0] != first {
		return
	}
	r.heldAppends = nil
	if err != nil {
		r.group.logger.Warn("could not fetch an attachment", "from", sender.name, "error", err)
		return
	}
	for _, m := range held {
		r.handleAppend(sender, m)
	}
}

// limitHeartbeatCommit guards against a leader that remembers what an earlier
// process acknowledged. Raft takes a heartbeat's commit index on trust, and on
// an old disk that index may be missing or hold a different entry.
func (r *replica) limitHeartbeatCommit(sender *peer, m *pb.Message) {
	var limit uint64
	if r.matched.term == m.GetTerm() {
		limit = r.matched.index
	}
	if m.GetCommit() > limit {
		*m.Commit = limit
		r.send(sender, message{kind: kindResetProgress})
	}
}

// resetProgress makes the leader forget what sender has acknowledged. Raft
// never lowers a match index, so the member is removed and added again in
// memory. A phantom voter keeps the quorum from shrinking in between.
func (r *replica) resetProgress(sender *peer) {
	member := r.findMember(sender)
	if member == nil || r.state != raft.StateLeader {
		return
	}
	r.changeRaftMember(pb.ConfChangeAddNode, phantomID)
	r.changeRaftMember(pb.ConfChangeRemoveNode, sender.id)
	r.addRaftMember(member.Member)
	r.changeRaftMember(pb.ConfChangeRemoveNode, phantomID)
	member.match = 0
	r.markDirty()
}
