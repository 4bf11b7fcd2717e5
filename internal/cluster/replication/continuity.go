package replication

import (
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// RestartPolicy makes the command that tells a state machine that its group may have lost commits (R13).
// Its methods run on the Raft loop, and must not block.
type RestartPolicy interface {
	// IsReady reports whether a replica that needs the command may campaign. A forced recovery does not ask.
	IsReady(group uint32) bool
	// BuildCommand returns an error if the cluster has no such command yet. A forced recovery then fails with it.
	// A leader serves without the command, keeps its doubt, and calls again.
	BuildCommand(group uint32, isForced bool) ([]byte, error)
}

// continuity is a replica's doubt that its group has every commit that it ever acknowledged.
//
// Disks cannot settle that: a majority that comes back from old copies looks like one that lost power. Only processes
// that ran all the time can. So a replica doubts from its start, and again once it sees a majority recover, until a
// leader without doubt has reported to it. A leader with doubt commits the restart command before anything else.
type continuity struct {
	isCertain bool
	isForced  bool
	// recoveringNodes has the voters that have probed this replica, while recovering, since a leader last reported.
	recoveringNodes map[string]bool
}

func (r *replica) needsRestartCommand() bool {
	return !r.continuity.isCertain && r.host.options.RestartPolicy != nil
}

// awaitsRestartCommand reports whether a leader has to commit the command before it serves.
func (r *replica) awaitsRestartCommand() bool {
	return r.needsRestartCommand() && !r.leadership.isRestartDeferred
}

func (r *replica) hasUnappliedRestartCommand() bool {
	return r.state == raft.StateLeader && (r.awaitsRestartCommand() || r.group.applier.appliedIndex.Load() < r.leadership.restartIndex)
}

func (r *replica) mayCampaign() bool {
	return r.recovery.isTrusted && (!r.needsRestartCommand() || r.continuity.isForced || r.host.options.RestartPolicy.IsReady(r.id))
}

func (r *replica) noteProbe(sender *peer, request *probe) {
	c := &r.continuity
	if request.isInRecoveringMajority && r.membership.isVoter(sender.name) {
		r.noteRecoveringMajority(sender, request.nonce)
	}
	if request.isTrusted || r.state == raft.StateLeader || !r.membership.isVoter(sender.name) {
		return
	}
	if c.recoveringNodes == nil {
		c.recoveringNodes = map[string]bool{}
	}
	if c.recoveringNodes[sender.name] = true; len(c.recoveringNodes) > r.membership.countVoters()/2 {
		c.isCertain = false
	}
}

// noteRecoveringMajority acts once for each process of sender, which nonce identifies.
// A leader that was paused meanwhile cannot know what that majority has committed and lost.
func (r *replica) noteRecoveringMajority(sender *peer, nonce uint64) {
	if r.recovery.notedNonces[sender.name] == nonce {
		return
	}
	r.recovery.notedNonces[sender.name] = nonce
	if r.state == raft.StateLeader && r.continuity.isCertain && r.host.options.RestartPolicy != nil {
		r.stepDown("stepping down, because a majority has restarted")
	}
	r.continuity.isCertain = false
}

func (r *replica) isInRecoveringMajority() bool {
	if r.raft != nil {
		return false
	}
	for _, reply := range r.recovery.replies {
		if reply.isInRecoveringMajority {
			return true
		}
	}
	otherCount := len(r.continuity.recoveringNodes)
	return otherCount > 0 && otherCount+1 > r.membership.countVoters()/2
}

// announceRecoveringMajority precedes the end of the isolation, so a leader has the probe before any acknowledgement.
func (r *replica) announceRecoveringMajority() {
	if own := r.buildProbe(r.recovery.nonce); own.isInRecoveringMajority {
		for node := range r.recovery.replies {
			r.send(r.loop.getPeer(node), message{kind: kindProbe, probe: own})
		}
	}
}

// submitRestartCommand precedes a leader's other proposals, and ends its doubt once the command is committed.
func (r *replica) submitRestartCommand() {
	if r.state != raft.StateLeader || !r.needsRestartCommand() {
		return
	}
	if lead := &r.leadership; lead.restartIndex == 0 {
		if lead.isTransferring {
			return // Raft would drop the command.
		}
		command, err := r.host.options.RestartPolicy.BuildCommand(r.id, r.continuity.isForced)
		if lead.isRestartDeferred = err != nil; err != nil {
			return
		}
		r.proposeBranch()
		p := newProposal(nil)
		p.data.Bytes(command)
		r.propose(p, &pb.Entry{Data: p.data.Buffer})
		lead.restartIndex = r.log.getLastIndex()
	}
	if r.log.commit >= r.leadership.restartIndex {
		r.continuity = continuity{isCertain: true}
	}
}
