package placement

import (
	"slices"
	"time"

	"github.com/tablesplit/tablesplit/internal/cluster/replication"
)

// exclusionFactor times the replacement timeout is how long a node that had a slow replica is given no other.
// Balancing would otherwise move the replica back at once.
const exclusionFactor = 6

// backlog is the record of a group's only lagging voter.
type backlog struct {
	node string
	// entryCount is the committed entries that the voter had not applied when duration was 0.
	entryCount uint64
	// duration leaves out the time of a restore, during which the applied index says nothing about progress.
	duration        time.Duration
	observationTime time.Time
	isSlow          bool
}

// slowReplicaDetector finds the voters that stay slower than their group's writes. A majority commits without such a
// voter, so its backlog has no bound, and the loss of another replica would hold the writes to its rate.
// The zero value is ready.
type slowReplicaDetector struct {
	backlogs map[uint32]*backlog
	// slowTimes has when each node last had a slow replica.
	slowTimes map[string]time.Time
}

// observe returns the voter of leader's group that has lagged for timeout without gaining ground, or "".
// While two voters lag, the cause is the leader or the load, and a new replica would only add to it.
func (d *slowReplicaDetector) observe(
	now time.Time, timeout time.Duration, leader replication.GroupStatus, statuses []replication.GroupStatus,
) string {
	if d.backlogs == nil {
		d.backlogs, d.slowTimes = map[uint32]*backlog{}, map[string]time.Time{}
	}
	lagging := slices.DeleteFunc(slices.Clone(leader.Lagging), func(node string) bool {
		return !slices.Contains(leader.Members, replication.Member{Node: node})
	})
	record := d.backlogs[leader.Group]
	// The replacement lags too when it is promoted.
	if record != nil && record.isSlow && slices.Contains(lagging, record.node) {
		d.slowTimes[record.node] = now
		return record.node
	}
	index := -1
	if timeout > 0 && len(lagging) == 1 {
		index = slices.IndexFunc(statuses, func(status replication.GroupStatus) bool {
			return status.Group == leader.Group && status.Node == lagging[0]
		})
	}
	if index < 0 {
		delete(d.backlogs, leader.Group)
		return ""
	}
	follower := statuses[index]
	entryCount := leader.CommitIndex - min(follower.AppliedIndex, leader.CommitIndex)
	if record == nil || record.node != follower.Node || record.duration >= timeout {
		record = &backlog{node: follower.Node, entryCount: entryCount, observationTime: now}
		d.backlogs[leader.Group] = record
	}
	if !follower.Recovering {
		record.duration += now.Sub(record.observationTime)
	}
	record.observationTime = now
	if record.isSlow = record.duration >= timeout && entryCount > 0 && entryCount >= record.entryCount; !record.isSlow {
		return ""
	}
	d.slowTimes[record.node] = now
	return record.node
}

// markSlowNodes returns nodes with isSlow set.
func (d *slowReplicaDetector) markSlowNodes(now time.Time, timeout time.Duration, nodes []Node) []Node {
	nodes = slices.Clone(nodes)
	for i := range nodes {
		slowTime, wasSlow := d.slowTimes[nodes[i].Name]
		nodes[i].isSlow = wasSlow && now.Sub(slowTime) < exclusionFactor*timeout
	}
	return nodes
}
