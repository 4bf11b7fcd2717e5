package placement

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

// computeShardShares hashes 10,000 accounts with Zipf sizes to shardCount shards.
func computeShardShares(seed uint64, shardCount int) []float64 {
	random, shares, sum := rand.New(rand.NewPCG(seed, 0)), make([]float64, shardCount), 0.0
	for rank := 1; rank <= 10_000; rank++ {
		size := math.Pow(float64(rank), -1.1)
		shares[random.IntN(shardCount)] += size
		sum += size
	}
	for i := range shares {
		shares[i] /= sum
	}
	return shares
}

func (m *model) findLargestNodeShare(shares []float64) float64 {
	sums := map[string]float64{}
	for _, group := range m.groups {
		for _, name := range group.listNodes() {
			sums[name] += shares[group.ID]
		}
	}
	return slices.Max(slices.Collect(maps.Values(sums)))
}

func TestSkewedShardsAreSpreadBySizeEarlyInTheCopy(t *testing.T) {
	const tableBytes, shardCount = 900e9, 64
	for _, nodeCount := range []int{9, 21} {
		for seed := range uint64(5) {
			var nodes []Node
			for i := range nodeCount {
				nodes = append(nodes, newNode(i, "", fmt.Sprint("zone", i%3)))
			}
			m, shares := newModel(nodes, shardCount), computeShardShares(seed, shardCount)
			m.converge(t)
			byCount, movedReplicas := m.findLargestNodeShare(shares), 0.0
			for step := 1; step <= 200; step++ {
				fraction, addCount := float64(step)/200, m.addCount
				for i := range m.groups {
					m.groups[i].status.StoredBytes = int64(tableBytes * fraction * shares[i])
				}
				m.converge(t)
				movedReplicas += fraction * float64(m.addCount-addCount)
			}
			mean := 3 / float64(nodeCount)
			bySize, optimum := m.findLargestNodeShare(shares), max(mean, slices.Max(shares))
			t.Logf("%d nodes: the largest has %.2f times the mean by count and %.2f by size, after moving %.1f full replicas",
				nodeCount, byCount/mean, bySize/mean, movedReplicas)
			if bySize > 1.15*optimum || movedReplicas > 0.02*3*shardCount {
				t.Errorf("seed %d: the optimum is %.2f times the mean, and at most 2%% of the rows may move", seed, optimum/mean)
			}
		}
	}
}
