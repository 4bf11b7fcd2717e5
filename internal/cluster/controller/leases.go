package controller

import (
	"slices"

	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/cluster/placement"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// planLeases returns the least loaded node for each lease that is not on one of the usable splitters, which are in a stable order.
// The source's reader and the coordinator move for no other reason, because that would discard a spool or a range in progress.
// The shards' readers are also moved by balanceReaders.
func planLeases(current map[string]Lease, splitters []string, shardGroups [][]string, weights map[string]int) map[string]string {
	if len(splitters) == 0 {
		return nil
	}
	moves := map[string]string{}
	getLoad := func(lease string) int { return addBatchCost(max(weights[lease], placement.IdleWeight)) }
	assign := func(groups [][]string) {
		loads := map[string]int{}
		for _, lease := range slices.Concat(groups...) {
			loads[current[lease].Node] += getLoad(lease)
		}
		for _, leases := range groups {
			node := current[leases[0]].Node
			if !slices.Contains(splitters, node) {
				node = slices.MinFunc(splitters, func(a, b string) int { return loads[a] - loads[b] })
			}
			for _, lease := range leases {
				if current[lease].Node != node {
					moves[lease] = node
					loads[node] += getLoad(lease)
				}
			}
		}
	}
	assign([][]string{{GetReaderLease(change.TotalLog)}, {CoordinatorLease}})
	assign(shardGroups)
	return moves
}

// groupShardLeases returns the leases of the shards' readers. Those of a group must be on one splitter, because they
// share the replication slot of a database.
func groupShardLeases(cluster *config.Config) (groups [][]string) {
	groupIndexes := map[int]int{}
	for shard := range cluster.Shards {
		first := cluster.FindFirstShardInDatabase(shard)
		if first == shard {
			groupIndexes[first], groups = len(groups), append(groups, nil)
		}
		groups[groupIndexes[first]] = append(groups[groupIndexes[first]], GetReaderLease(change.LogID(shard)))
	}
	return groups
}
