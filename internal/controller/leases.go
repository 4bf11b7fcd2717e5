package controller

import (
	"slices"

	"github.com/tablesplit/tablesplit/internal/change"
)

// planLeases returns the leases to move, given the usable splitters in a stable order.
// A lease on an unusable node always moves. The source's reader and the coordinator move for no other reason,
// because that would discard a spool or a range in progress. The shards' readers also move to even out the load.
func planLeases(current map[string]Lease, splitters []string, shardCount int) map[string]string {
	if len(splitters) == 0 {
		return nil
	}
	moves, counts := map[string]string{}, map[string]int{}
	findLeastLoaded := func() string {
		return slices.MinFunc(splitters, func(a, b string) int { return counts[a] - counts[b] })
	}
	assign := func(leases []string, limit int) {
		clear(counts)
		var unassigned []string
		for _, lease := range leases {
			if node := current[lease].Node; slices.Contains(splitters, node) && counts[node] < limit {
				counts[node]++
			} else {
				unassigned = append(unassigned, lease)
			}
		}
		for _, lease := range unassigned {
			moves[lease] = findLeastLoaded()
			counts[moves[lease]]++
		}
	}
	assign([]string{GetReaderLease(change.TotalLog), CoordinatorLease}, 2)
	shardLeases := make([]string, shardCount)
	for shard := range shardLeases {
		shardLeases[shard] = GetReaderLease(change.LogID(shard))
	}
	assign(shardLeases, (shardCount+len(splitters)-1)/len(splitters))
	return moves
}
