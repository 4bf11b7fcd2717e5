package verify_test

import (
	"testing"

	"github.com/tablesplit/tablesplit/internal/harness/bubble"
	"github.com/tablesplit/tablesplit/internal/harness/jobtest"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/clusterversion"
	"github.com/tablesplit/tablesplit/internal/split/verify"
)

// The replicas of jobtest cannot return their rows, like the nodes of cluster version 3.
func TestRepairNeedsTheSinksRowsOnlyFromVersion4(t *testing.T) {
	for version, expectsRepair := range map[clusterversion.Version]bool{clusterversion.V3: true, clusterversion.V4: false} {
		bubble.Test(t, func(t *testing.T) {
			cluster := newCopiedCluster(t)
			key, total := jobtest.FormatKey(findQuietKey(cluster, 0, 0)), cluster.Links["total"]
			for replica := range total.ListReplicas() {
				total.RemoveRow(replica, key)
			}
			topology := *cluster.Topology
			topology.Version = clusterversion.NewGate(version, nil)
			topology.SaveWrites = func(*change.SavedWrites) (string, error) { return "", nil }
			result, err := verify.RunTask(cluster.Context, &topology, verify.Task{Repair: true})
			if isRepaired := err == nil && result.RepairedCount > 0; isRepaired != expectsRepair {
				t.Errorf("at version %d the task repaired %d rows with error %v", version, result.RepairedCount, err)
			}
		})
	}
}
