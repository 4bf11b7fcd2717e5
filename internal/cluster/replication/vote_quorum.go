package replication

import (
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// voteQuorum holds back a candidate's votes in a group of more than three voters.
//
// A replica of such a group can recover without hearing from the candidate, and so forget its vote. It learns the term
// only if a whole quorum had voted before it restarted. So a vote counts only if its voter still has it after the
// quorum is complete. See journal/bugs/recorded-1.16-vote-expiry.md.
type voteQuorum struct {
	term uint64
	// votes has the granted MsgVoteResp of each other voter. It does not grow once isComplete.
	votes      map[*peer]*pb.Message
	isComplete bool
}

// needsVoteConfirmation also counts a promotion that is only logged here, because others may have committed it.
func (r *replica) needsVoteConfirmation() bool {
	logged := r.log.getLastMembership()
	return max(r.membership.countVoters(), logged.countVoters()) > 3
}

// requestPromotedVotes asks the learners whose promotion is logged, which Raft does not ask.
func (r *replica) requestPromotedVotes() {
	logged, last := r.log.getLastMembership(), r.log.getLastID()
	for _, member := range r.others {
		if member.Learner && logged.isVoter(member.Node) && r.needsVoteConfirmation() {
			r.send(member.peer, message{kind: kindRaft, raft: &pb.Message{
				Type: pb.MsgVote.Enum(), Term: new(r.log.term), LogTerm: new(last.term), Index: new(last.index),
			}})
		}
	}
}

func (q *voteQuorum) isMajorityOf(voters membership, candidate string) bool {
	count := 0
	if voters.isVoter(candidate) {
		count++
	}
	for voter := range q.votes {
		if voters.isVoter(voter.name) {
			count++
		}
	}
	return count > voters.countVoters()/2
}

func (r *replica) handleVoteResponse(sender *peer, m *pb.Message) {
	if m.GetReject() || !r.needsVoteConfirmation() {
		r.countVote(m)
		return
	}
	if m.GetTerm() != r.log.term {
		return
	}
	q, self := &r.election.quorum, r.host.options.NodeName
	if q.term != r.log.term {
		*q = voteQuorum{term: r.log.term, votes: map[*peer]*pb.Message{}}
	}
	if q.isComplete {
		return
	}
	q.votes[sender] = m
	logged := r.log.getLastMembership()
	hasPromotion := logged.countVoters() > r.membership.countVoters()
	q.isComplete = q.isMajorityOf(r.membership, self) && (!hasPromotion || q.isMajorityOf(logged, self))
	if q.isComplete {
		for voter := range q.votes {
			r.send(voter, message{kind: kindVoteCheck, probe: r.buildProbe(r.recovery.nonce)})
		}
	}
}

// handleVoteCheck answers if this process has voted for sender. The end of an isolation replaces the vote on the disk.
func (r *replica) handleVoteCheck(sender *peer, request *probe) {
	if r.raft != nil && r.log.term == request.term && r.log.vote == sender.id {
		r.send(sender, message{kind: kindVoteConfirmation, probe: r.buildProbe(request.nonce)})
	}
}

func (r *replica) handleVoteConfirmation(sender *peer, reply *probe) {
	q := &r.election.quorum
	if r.state == raft.StateCandidate && reply.nonce == r.recovery.nonce && reply.term == q.term && q.votes[sender] != nil {
		r.countVote(q.votes[sender])
	}
}

func (r *replica) countVote(m *pb.Message) {
	if !r.hasCandidacyExpired() {
		r.step(m)
	}
}
