package replication

import (
	"context"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/tablesplit/tablesplit/internal/system/admission"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

// A majority commits without the third replica, whichever that is. See journal/liveness.md.
const (
	// A member syncs slowly while it lacks an entry that was committed slowSyncLagTicks ago.
	slowSyncLagTicks = 2
	// maxIdleTicks is how long a follower may make no progress before bulk writes stop waiting for it.
	maxIdleTicks = 10 * electionTicks
	// A bulk write waits at most for as long as its bytes take at minBulkBytesPerSecond, and maxBulkDelay.
	minBulkBytesPerSecond = 256 << 10
	maxBulkDelay          = 2 * time.Second
	// A replica is behind if it has not applied what was committed one to two times behindTicks ago.
	behindTicks = 2 * electionTicks
)

// lagState is whether a replica could take over without a backlog to apply first. Only a leader can tell.
type lagState byte

const (
	lagUnknown lagState = iota
	lagBehind
	lagCurrent
)

// tickLag runs in each tick of every replica.
func (r *replica) tickLag() {
	if r.loop.tick%behindTicks == 0 {
		r.oldCommits = [2]uint64{r.oldCommits[1], r.log.commit}
	}
	if r.state == raft.StateLeader && r.group.applier.appliedIndex.Load() >= r.leadership.firstIndex {
		r.lagState = lagCurrent
	}
}

// hasFasterSuccessor reports whether this leader won with a backlog to apply, and another voter has none.
func (r *replica) hasFasterSuccessor() bool {
	return r.lagState == lagBehind &&
		slices.ContainsFunc(r.others, func(member *remoteMember) bool { return !member.Learner && member.caughtUpTicks > 0 })
}

// memberLag is the leader's record of how a member keeps up.
type memberLag struct {
	// slowSyncTicks rises in each tick with a slow sync, and falls in each other one.
	slowSyncTicks int
	// progressTick is when the member was last caught up or had a new appliedIndex.
	appliedIndex uint64
	progressTick int64
}

func (r *replica) getMaxSlowSyncTicks() int {
	return int(r.host.options.SlowSyncTimeout / tickInterval)
}

func (l *memberLag) observeSync(isSlow bool, maxSlowSyncTicks int) {
	if isSlow {
		l.slowSyncTicks = min(l.slowSyncTicks+1, maxSlowSyncTicks+1)
	} else {
		l.slowSyncTicks = max(l.slowSyncTicks-1, 0)
	}
}

// assessLag runs in each tick of a leader, after assessMembers.
func (r *replica) assessLag() {
	lead, tick := &r.leadership, r.loop.tick
	expectedIndex := min(r.log.commit, lead.recentCommits[(tick+lagWindowTicks-slowSyncLagTicks)%lagWindowTicks])
	lead.ownLag.observeSync(lead.ownMatch < expectedIndex, r.getMaxSlowSyncTicks())
	hasLaggingFollower := false
	for _, member := range r.others {
		member.lag.observeSync(member.match < expectedIndex, r.getMaxSlowSyncTicks())
		if member.appliedIndex != member.lag.appliedIndex || member.caughtUpTicks > 0 {
			member.lag.appliedIndex, member.lag.progressTick = member.appliedIndex, tick
		}
		isProgressing := member.followingTicks > 0 && !member.isReceivingSnapshot && tick-member.lag.progressTick < maxIdleTicks
		hasLaggingFollower = hasLaggingFollower || !member.Learner && isProgressing && member.caughtUpTicks == 0
	}
	r.group.hasLaggingFollower.Store(hasLaggingFollower)
}

// admitCatchUp reports whether the leader may now send a message with the entries from low on. A follower's backlog is
// background work: sent at full speed, it fills the network queue that the entries of new writes must pass.
// It is not delayed while commits may be waiting for it, nor are the entries that this replica has yet to apply.
func (r *replica) admitCatchUp(low, high uint64) bool {
	if r.state != raft.StateLeader || low > min(r.dispatchedIndex, slices.Min(r.leadership.recentCommits[:])) {
		return true
	}
	currentCount := 1
	for _, member := range r.others {
		if !member.Learner && member.caughtUpTicks > 0 {
			currentCount++
		}
	}
	if currentCount <= r.membership.countVoters()/2 {
		return true
	}
	byteCount := 0
	for index := low; index < high && byteCount < maxMessageBytes; index++ {
		byteCount += int(r.log.getLocation(index).size) + entryOverheadBytes
	}
	return admission.TryAdmitTransfer(admission.Urgent, byteCount)
}

// WaitForFollowers delays a bulk write of byteCount bytes while a follower that is making progress has
// not applied what was committed lagWindowTicks ago. After a failover, all writes would wait for its backlog.
func (g *Group) WaitForFollowers(ctx context.Context, byteCount int) {
	deadline := time.Now().Add(min(time.Duration(byteCount)*time.Second/minBulkBytesPerSecond, maxBulkDelay))
	for g.hasLaggingFollower.Load() && g.IsLeader() {
		if remaining := time.Until(deadline); remaining <= 0 || !wait.Sleep(ctx, min(remaining, tickInterval/5)) {
			return
		}
	}
}
