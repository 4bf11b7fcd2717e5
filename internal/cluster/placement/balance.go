package placement

import "maps"

// tolerancePercent of a node's mean load is the imbalance that Balance leaves alone.
const tolerancePercent = 10

// Item is work that runs on one node, such as a group's leader.
type Item struct {
	// Weight is 0 if it has not been measured.
	Weight int
	Node   string
	// Candidates are the nodes to which it may move.
	Candidates []string
}

// Balance returns the new node of each item that should move, by index. fixedLoads has every node, with its load apart from items.
// Nothing moves until every item is measured and some move would gain more than the tolerance; then every move that gains is made.
// Each lowers the sum of the squared loads, so the assignment cannot return to an earlier one while the weights stay the same.
func Balance(items []Item, fixedLoads map[string]int) map[int]string {
	loads, nodes := maps.Clone(fixedLoads), make([]string, len(items))
	for i, item := range items {
		if item.Weight == 0 {
			return nil
		}
		nodes[i] = item.Node
		loads[item.Node] += item.Weight
	}
	moves, totalLoad := map[int]string{}, 0
	for _, load := range loads {
		totalLoad += load
	}
	for minMargin := totalLoad * tolerancePercent / 100 / max(1, len(loads)); ; minMargin = 0 {
		best, target, bestGain := 0, "", 0
		for i, item := range items {
			for _, candidate := range item.Candidates {
				// margin is how far the candidate, with the item, stays below the load that the item leaves.
				margin := loads[nodes[i]] - loads[candidate] - item.Weight
				if margin > minMargin && margin*item.Weight > bestGain {
					best, target, bestGain = i, candidate, margin*item.Weight
				}
			}
		}
		if bestGain == 0 {
			return moves
		}
		loads[nodes[best]] -= items[best].Weight
		loads[target] += items[best].Weight
		if nodes[best], moves[best] = target, target; target == items[best].Node {
			delete(moves, best)
		}
	}
}
