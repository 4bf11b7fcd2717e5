package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/cluster/replication"
)

func TestOnlyAVoterThatLosesGroundIsSlow(t *testing.T) {
	const timeoutSeconds, writeRate, initialBacklog = 10, 100, 10_000
	for name, test := range map[string]struct {
		applyRate               uint64
		lagging                 []string
		isRecovering, isLearner bool
		// caughtUpPeriod, unless 0, is the seconds between two instants at which the follower is current.
		caughtUpPeriod, expectedSecond uint64
	}{
		"slower than the writes": {applyRate: writeRate - 1, lagging: []string{"n1"}, expectedSecond: timeoutSeconds},
		"stuck":                  {lagging: []string{"n1"}, expectedSecond: timeoutSeconds},
		"catching up":            {applyRate: writeRate + 1, lagging: []string{"n1"}},
		"current now and then":   {lagging: []string{"n1"}, caughtUpPeriod: timeoutSeconds},
		"restoring":              {lagging: []string{"n1"}, isRecovering: true},
		"learner":                {lagging: []string{"n1"}, isLearner: true},
		"one of two that lag":    {lagging: []string{"n1", "n2"}},
	} {
		var detector slowReplicaDetector
		var actualSecond uint64
		for second := uint64(0); second < 10*timeoutSeconds && actualSecond == 0; second++ {
			leader := replication.GroupStatus{
				Node: "n0", CommitIndex: initialBacklog + second*writeRate, Lagging: test.lagging,
				Members: []replication.Member{{Node: "n0"}, {Node: "n1", Learner: test.isLearner}, {Node: "n2"}},
			}
			if test.caughtUpPeriod > 0 && second%test.caughtUpPeriod == 0 {
				leader.Lagging = nil
			}
			follower := replication.GroupStatus{
				Node: "n1", AppliedIndex: second * test.applyRate, Recovering: test.isRecovering,
			}
			statuses := []replication.GroupStatus{leader, follower}
			if detector.observe(time.Unix(int64(second), 0), timeoutSeconds*time.Second, leader, statuses) == "n1" {
				actualSecond = second
			}
		}
		if actualSecond != test.expectedSecond {
			t.Errorf("%s: n1 is slow at second %d, expected %d (0 is never)", name, actualSecond, test.expectedSecond)
		}
	}
}

func TestSlowReplicaMovesToASpareNodeAndDoesNotReturn(t *testing.T) {
	m := newModel(newNodes(3), 8)
	m.groups[0].slowNode, m.nodes[1].isSlow = "n1", true
	if problems := m.converge(t); len(problems) != 1 || m.addCount != 0 {
		t.Fatalf("no spare node: got %d additions and the problems %q, expected 0 and one", m.addCount, problems)
	}
	m.nodes = append(m.nodes, newNode(3, "", ""))
	for i := range m.groups {
		m.groups[i].slowNode = "n1"
	}
	m.converge(t)
	for _, group := range m.groups {
		if names := slices.Sorted(slices.Values(group.listNodes())); !slices.Equal(names, []string{"n0", "n2", "n3"}) {
			t.Fatalf("group %d is on %v, expected n0, n2 and n3", group.ID, names)
		}
	}
}
