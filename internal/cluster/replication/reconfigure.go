package replication

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

func (r *replica) setMembership(next membership) {
	var others []*remoteMember
	var followers []*peer
	for _, member := range next.members {
		if member.Node == r.host.options.NodeName {
			continue
		}
		p := r.loop.getPeer(member.Node)
		remote := r.findMember(p)
		if remote == nil {
			remote = &remoteMember{peer: p}
		}
		remote.Member = member
		others = append(others, remote)
		if !member.Learner {
			followers = append(followers, p)
		}
	}
	r.membership, r.others = next, others
	r.group.mutex.Lock()
	r.group.followers, r.group.voterCount = followers, next.countVoters()
	r.group.mutex.Unlock()
}

// applyMembership changes Raft's configuration one member at a time: voters
// first and removals last, so that no intermediate quorum is too small.
func (r *replica) applyMembership(next membership) {
	previous := r.membership
	r.setMembership(next)
	for _, isLearner := range []bool{false, true} {
		for _, member := range next.members {
			if member.Learner == isLearner && !slices.Contains(previous.members, member) {
				r.addRaftMember(member)
			}
		}
	}
	for _, member := range previous.members {
		if next.findMember(member.Node) < 0 {
			r.changeRaftMember(pb.ConfChangeRemoveNode, computeRaftID(member.Node))
		}
	}
	if r.state == raft.StateLeader && !slices.Equal(previous.members, next.members) {
		r.stepLocal(pb.MsgBeat)
		r.group.logger.Info("membership changed", "members", next.members)
	}
}

func (r *replica) addRaftMember(member Member) {
	changeType := pb.ConfChangeAddNode
	if member.Learner {
		changeType = pb.ConfChangeAddLearnerNode
	}
	r.changeRaftMember(changeType, computeRaftID(member.Node))
}

func (r *replica) changeRaftMember(changeType pb.ConfChangeType, id uint64) {
	r.raft.ApplyConfChange(&pb.ConfChange{Type: changeType.Enum(), NodeId: new(id)})
}

// canChangeMembership enforces Raft's rule of one change at a time, after a commit in the current term.
func (r *replica) canChangeMembership() bool {
	return r.hasCommittedInTerm() && !r.leadership.isTransferring && r.log.getLastMembership().index == r.membership.index
}

func (r *replica) proposeMembership(members []Member, done func([]byte, error)) {
	next := membership{members: members, branches: r.membership.branches}
	r.propose(&proposal{callbacks: []func([]byte, error){done}}, next.buildEntry())
	r.markDirty()
}

func (r *replica) promoteLearner() {
	for _, member := range r.others {
		if !member.Learner || member.caughtUpTicks < lagWindowTicks {
			continue
		}
		if r.handleReady(); r.canChangeMembership() && r.membership.findMember(member.Node) >= 0 {
			members := slices.Clone(r.membership.members)
			members[r.membership.findMember(member.Node)].Learner = false
			r.proposeMembership(members, func([]byte, error) {})
			return
		}
	}
}

// planMembership returns the members after change, or nil if it is already in effect.
func (r *replica) planMembership(change MemberChange) ([]Member, error) {
	if r.state != raft.StateLeader {
		return nil, r.group.newNotLeaderError()
	}
	if !r.canChangeMembership() {
		return nil, failure.New(failure.Unavailable, "group %d is busy with an election or another membership change", r.id)
	}
	members, index := slices.Clone(r.membership.members), r.membership.findMember(change.Node)
	switch change.Action {
	case AddMember:
		if index >= 0 {
			return nil, nil
		}
		if r.host.options.ResolveAddress(change.Node) == "" {
			return nil, failure.New(failure.Refused, "node %s has no address for node %q", r.host.options.NodeName, change.Node)
		}
		return append(members, Member{Node: change.Node, Learner: true}), nil
	case PreferMember:
		if index < 0 {
			return nil, failure.New(failure.Refused, "node %q is not a member of group %d", change.Node, r.id)
		}
		if index == 0 {
			return nil, nil
		}
		preferred := members[index]
		return slices.Insert(slices.Delete(members, index, index+1), 0, preferred), nil
	case RemoveMember:
		if index < 0 {
			return nil, nil
		}
		return slices.Delete(members, index, index+1), r.checkRemoval(change.Node)
	}
	return nil, failure.New(failure.Invalid, "unknown membership action %q", change.Action)
}

// checkRemoval refuses to leave the group without a reachable quorum. A leader hands over before it is removed.
func (r *replica) checkRemoval(node string) error {
	if node == r.host.options.NodeName {
		if !r.transferToSuccessor() {
			return failure.New(failure.Refused, "group %d has no other voter that can take over from node %s", r.id, node)
		}
		return failure.New(failure.Unavailable, "node %s is handing over the leadership of group %d", node, r.id)
	}
	voterCount, activeCount := 1, 1
	for _, member := range r.others {
		if !member.Learner && member.Node != node {
			voterCount++
			if r.isActive(member) {
				activeCount++
			}
		}
	}
	if activeCount <= voterCount/2 {
		return failure.New(failure.Refused, "without node %s, only %d of %d voters of group %d are reachable", node, activeCount, voterCount, r.id)
	}
	return nil
}

// changeMembership calls done once change is committed and applied.
func (r *replica) changeMembership(change MemberChange, done func([]byte, error)) {
	members, err := r.planMembership(change)
	if err != nil || members == nil {
		done(nil, err)
		return
	}
	r.proposeMembership(members, done)
}
