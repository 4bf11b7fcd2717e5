package replication_test

import (
	"slices"
	"testing"

	"github.com/tablesplit/tablesplit/internal/cluster/replication"
)

// Expected to fail: see journal/bugs/recorded-3.10-slow-follower.md. The test passes while nothing bounds a voter's backlog.
func TestKnownBugSlowFollowerStaysAVoterWithoutABound(t *testing.T) {
	t.Parallel()
	const writeCount = 1000
	c, isBlocked := startClusterWithGatedFollower(t)
	isBlocked.Store(true)
	defer isBlocked.Store(false)
	c.fillLog(testGroup, writeCount)
	leader, _ := c.WaitForLeader(testGroup)
	backlog := getStatus(leader).AppliedIndex - getStatus(c.Nodes[2]).AppliedIndex
	if backlog < writeCount || !slices.Contains(getStatus(leader).Members, replication.Member{Node: "n2"}) {
		t.Fatalf("the follower was replaced, or its backlog is only %d: make this a regular test, and remove the known issue", backlog)
	}
}
