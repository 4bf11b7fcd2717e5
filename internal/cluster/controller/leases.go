package controller

import (
	"slices"

	"github.com/tablesplit/tablesplit/internal/cluster/placement"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// planLeases returns the least loaded node for each lease that is not on one of the usable splitters, which are in a stable order.
// The source's reader and the coordinator move for no other reason, because that would discard a spool or a range in progress.
// The shards' readers are also moved by balanceReaders.
func planLeases(current map[string]Lease, splitters []string, shardCount int, weights map[string]int) map[string]string {
	if len(splitters) == 0 {
		return nil
	}
	moves := map[string]string{}
	getLoad := func(lease string) int { return addBatchCost(max(weights[lease], placement.IdleWeight)) }
	assign := func(leases []string) {
		loads := map[string]int{}
		for _, lease := range leases {
			loads[current[lease].Node] += getLoad(lease)
		}
		for _, lease := range leases {
			if !slices.Contains(splitters, current[lease].Node) {
				moves[lease] = slices.MinFunc(splitters, func(a, b string) int { return loads[a] - loads[b] })
				loads[moves[lease]] += getLoad(lease)
			}
		}
	}
	assign([]string{GetReaderLease(change.TotalLog), CoordinatorLease})
	assign(listShardLeases(shardCount))
	return moves
}

func listShardLeases(shardCount int) []string {
	leases := make([]string, shardCount)
	for shard := range leases {
		leases[shard] = GetReaderLease(change.LogID(shard))
	}
	return leases
}
