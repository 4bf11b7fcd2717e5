package replication

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

// A group that is restored from a backup reuses the terms and indexes of the history that it abandons, so Raft's log
// matching cannot tell a disk of that history from a replica that is behind. Each leader with doubt therefore commits
// a random branch, and replicas compare their branches before they take part in Raft.

// maxBranchCount is the number of branches that a membership keeps.
const maxBranchCount = 32

// branch identifies one continuation of a group's log. It needs cluster version 3.
type branch struct {
	// id is the membership entry that added the branch. The entries from startIndex through it have its term.
	id         entryID
	startIndex uint64
	nonce      uint64
	// unixTime only breaks a tie between two histories.
	unixTime uint64
}

func (b *branch) Encode(w *wire.Writer) {
	w.Uvarint(b.id.term)
	w.Uvarint(b.id.index)
	w.Uvarint(b.startIndex)
	w.Uint64(b.nonce)
	w.Uvarint(b.unixTime)
}

func (b *branch) Decode(r *wire.Reader) {
	*b = branch{
		id: entryID{term: r.Uvarint(), index: r.Uvarint()}, startIndex: r.Uvarint(), nonce: r.Uint64(), unixTime: r.Uvarint(),
	}
}

// proposeBranch repeats the last membership with a new branch. The replica must lead, and have no pending Ready.
func (r *replica) proposeBranch() {
	next := r.log.getLastMembership()
	next.branches = slices.Concat(next.branches[max(len(next.branches)+1-maxBranchCount, 0):], []branch{{
		id: entryID{term: r.log.term, index: r.log.getLastIndex() + 1}, startIndex: r.leadership.firstIndex,
		nonce: rand.Uint64(), unixTime: uint64(time.Now().Unix()),
	}})
	r.propose(&proposal{}, next.buildEntry())
}

// proposeFirstBranch identifies a history that began before cluster version 3.
func (r *replica) proposeFirstBranch() {
	if r.host.options.RestartPolicy != nil && len(r.membership.branches) == 0 {
		if r.handleReady(); r.canChangeMembership() {
			r.proposeBranch()
		}
	}
}

// contradicts reports whether p's log cannot be from the history in which other has committed its branches.
// It is never true of two replicas of one history, because the result can erase either.
func (p *probe) contradicts(other *probe) bool {
	known := p.logged.branches
	return slices.ContainsFunc(other.committed.branches, func(b branch) bool {
		if slices.Contains(known, b) || len(known) == maxBranchCount && b.id.index < known[0].id.index {
			return false
		}
		return p.commit >= b.id.index ||
			p.commit >= b.startIndex && p.last.term < b.id.term ||
			p.last.term == b.id.term && p.last.index >= b.id.index ||
			// The leader of a later term has every entry that other knows to be committed.
			p.last.term > other.term
	})
}

func (p *probe) divergesFrom(other *probe) bool {
	return !p.isAheadOfLog() && !other.isAheadOfLog() && (p.contradicts(other) || other.contradicts(p))
}

// rankOpposition measures the replies that diverge from p: whether one has kept running, their number, and the time
// of their newest branch.
func rankOpposition(replies map[string]*probe, p *probe) []uint64 {
	var isTrusted, replyCount, unixTime uint64
	for node, reply := range replies {
		if !reply.logged.isVoter(node) || !reply.divergesFrom(p) {
			continue
		}
		if replyCount++; reply.isTrusted {
			isTrusted = 1
		}
		for _, b := range reply.committed.branches {
			unixTime = max(unixTime, b.unixTime)
		}
	}
	return []uint64{isTrusted, replyCount, unixTime}
}

// getLastNonce returns the nonce of p's last branch, or 0.
func (p *probe) getLastNonce() uint64 {
	if count := len(p.logged.branches); count > 0 {
		return p.logged.branches[count-1].nonce
	}
	return 0
}

// isOverruled reports whether p diverges from a history that more of the replies support than its own.
func isOverruled(replies map[string]*probe, p *probe) bool {
	for _, other := range replies {
		if other.divergesFrom(p) && cmp.Or(slices.Compare(rankOpposition(replies, p), rankOpposition(replies, other)),
			cmp.Compare(other.getLastNonce(), p.getLastNonce())) > 0 {
			return true
		}
	}
	return false
}

// blankReply is the reply of an empty disk. It is immutable.
var blankReply = &probe{}

// blankOverruledReplies returns replies with blankReply in place of each overruled one.
func blankOverruledReplies(replies map[string]*probe) map[string]*probe {
	result := make(map[string]*probe, len(replies))
	for node, reply := range replies {
		if result[node] = reply; isOverruled(replies, reply) {
			result[node] = blankReply
		}
	}
	return result
}

// hasAbandonedGenerationOf reports whether p has returned to a backup from before the forced recovery of other, and has
// continued without it. A generation is the Unix time of its recovery.
func (p *probe) hasAbandonedGenerationOf(other *probe) bool {
	generation := other.term >> generationShift
	return p.term>>generationShift < generation && slices.ContainsFunc(p.committed.branches, func(b branch) bool {
		return p.isTrusted || b.unixTime >= generation && !slices.Contains(other.logged.branches, b)
	})
}

// hasAbandonedHistory reports whether the recovering replica's state is, or may be, from a history that the group has
// abandoned. The group then has every entry that counts without this replica.
func (r *replica) hasAbandonedHistory() bool {
	replies := r.collectGenerationReplies()
	own := replies[r.host.options.NodeName]
	hasHeardAll, earlierGenerationCount := true, 0
	for _, member := range own.logged.members {
		switch reply := r.recovery.replies[member.Node]; {
		case member.Learner || member.Node == r.host.options.NodeName:
		case reply == nil:
			hasHeardAll = false
		case reply.hasAbandonedGenerationOf(own):
			earlierGenerationCount++
		}
	}
	if earlierGenerationCount > own.logged.countVoters()/2 {
		return true
	}
	for _, reply := range replies {
		branches := reply.committed.branches
		if reply.isTrusted && len(branches) == maxBranchCount && r.hasHistory() && own.last.index < branches[0].startIndex {
			return true // The branches that could show a divergence are forgotten.
		}
	}
	hasTrustedOpponent := rankOpposition(replies, own)[0] > 0
	return (hasHeardAll || hasTrustedOpponent) && isOverruled(replies, own)
}
