package replication

import (
	"context"
	"slices"

	"github.com/tablesplit/tablesplit/internal/cluster/rpc"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

const (
	// methodFetchBase takes a node name, and returns the snapshotHeader of the entry at which that node's
	// log continues.
	methodFetchBase = "raft.fetch_base"
	// skipAfterTicks is how long commits wait for a follower that is far behind before it skips its backlog.
	skipAfterTicks = 2
)

func (h *Host) handleFetchBase(ctx context.Context, request rpc.Request) (body []byte, err error) {
	node := string(request.Body)
	err = h.runForPeer(ctx, request.Group, node, func(ctx context.Context, g *Group, follower *peer) error {
		header, err := callLoop(ctx, h.loop, func() (*snapshotHeader, error) {
			return g.replica.buildSnapshotHeader(g.replica.chooseBase(follower))
		})
		if err == nil {
			body = wire.Marshal(header)
		}
		return err
	})
	return body, err
}

// chooseBase returns the last committed index that the other following voters have. Their states and
// follower's log then hold every later entry without this node.
func (r *replica) chooseBase(follower *peer) uint64 {
	index := r.dispatchedIndex
	for _, member := range r.others {
		if member.peer != follower && !member.Learner && member.isFollowing && member.match >= r.log.base.index {
			index = min(index, member.match)
		}
	}
	// Raft ignores a snapshot that does not name its receiver.
	if members := r.log.getMembership(index); members.findMember(follower.name) < 0 {
		return r.dispatchedIndex
	}
	return index
}

// mustKeepState reports whether member has to wait for another voter's restore. Its state and that voter's log
// may be the only copy beside this one.
func (r *replica) mustKeepState(member *remoteMember) bool {
	hasState := !member.Learner && !member.isRestoring && member.appliedIndex > bootstrapID.index
	return hasState && r.group.canRestoreIncrementally() &&
		slices.ContainsFunc(r.others, func(other *remoteMember) bool {
			isRestoring := other.isRestoring || other.isReceivingSnapshot
			return other != member && !other.Learner && other.peer.isLive() && isRestoring
		})
}

// isFarBehind reports whether member needs more than Options.MaxLagBytes to reach the commit index.
// The entries of other groups count too, since they share the connection.
func (r *replica) isFarBehind(member *remoteMember) bool {
	if member.probeIndex >= r.dispatchedIndex {
		return false
	}
	if member.probeIndex < r.log.base.index {
		return true
	}
	segmentCount := int64(r.host.wal.CurrentSegment() - r.log.getLocation(member.probeIndex+1).position.Segment())
	byteCount := segmentCount * int64(r.host.options.SegmentBytes)
	for _, logged := range r.log.attachments {
		if logged.index > member.probeIndex && logged.index <= r.dispatchedIndex {
			byteCount += int64(logged.size)
		}
	}
	return byteCount > r.host.options.MaxLagBytes
}

// unblockCommits makes the voters that are far behind skip their backlog, if there is no quorum without them.
func (r *replica) unblockCommits() {
	lead := &r.leadership
	if r.log.commit != lead.observedCommit || r.log.commit == r.log.getLastIndex() {
		lead.observedCommit, lead.commitTick = r.log.commit, r.loop.tick
	}
	if r.loop.tick-lead.commitTick < skipAfterTicks || r.log.isRestoring || !r.group.canRestoreIncrementally() {
		return
	}
	currentCount := 1
	var behind []*peer
	for _, member := range r.others {
		switch {
		case member.Learner || !r.isActive(member):
		case r.isFarBehind(member) && r.chooseBase(member.peer) > member.probeIndex:
			behind = append(behind, member.peer)
		case member.match > 0:
			currentCount++
		}
	}
	if currentCount <= r.membership.countVoters()/2 {
		for _, follower := range behind {
			r.offerSnapshot(follower)
		}
	}
}

// assessRedundancy finds the entries that restoring members need not keep. It also stops proposals while
// the other voters all need a restore, because an acknowledged write would then depend on this disk alone.
func (r *replica) assessRedundancy() {
	lead := &r.leadership
	lead.redundantIndex = 0
	if !slices.ContainsFunc(r.others, func(member *remoteMember) bool { return member.isRestoring }) {
		r.group.isOnlyCopy.Store(false)
		return
	}
	var matches []uint64
	if !r.log.isRestoring {
		matches = append(matches, lead.ownMatch)
	}
	for _, member := range r.others {
		needsRestore := member.isFollowing && member.probeIndex < r.log.base.index
		if !member.Learner && !member.isRestoring && !needsRestore {
			matches = append(matches, member.match)
		}
	}
	slices.Sort(matches)
	voterCount := r.membership.countVoters()
	if quorum := voterCount/2 + 1; len(matches) >= quorum {
		lead.redundantIndex = matches[len(matches)-quorum]
	}
	if len(matches) > 0 && len(matches) < voterCount {
		// A voter that returns during another's restore should catch up from the log, and so stay complete.
		lead.liveRetainIndex = min(lead.liveRetainIndex, matches[0])
	}
	r.group.isOnlyCopy.Store(len(matches) < min(voterCount, 2))
}
