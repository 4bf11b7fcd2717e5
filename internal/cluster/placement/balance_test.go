package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/harness/bubble"
)

// trafficModel feeds Meters and Balance once per simulated second. Any item may run on any node.
type trafficModel struct {
	items    []Item
	counters []Counter
	nodes    []string
	meters   Meters[int]
	now      time.Time
}

func newTrafficModel(nodeCount, itemCount int) *trafficModel {
	m := &trafficModel{counters: make([]Counter, itemCount)}
	for i := range nodeCount {
		m.nodes = append(m.nodes, fmt.Sprint("n", i))
	}
	for i := range itemCount {
		m.items = append(m.items, Item{Node: m.nodes[i%nodeCount], Candidates: m.nodes})
	}
	return m
}

// advance returns the number of moves. A move restarts the item's counter.
func (m *trafficModel) advance(seconds int, getRate func(item, second int) float64) (moveCount int) {
	fixedLoads := map[string]int{}
	for _, node := range m.nodes {
		fixedLoads[node] = 0
	}
	for second := range seconds {
		m.now = m.now.Add(time.Second)
		for i := range m.items {
			m.counters[i].Count += uint64(getRate(i, second))
			m.items[i].Weight = m.meters.Observe(i, m.now, m.counters[i])
		}
		for i, node := range Balance(m.items, fixedLoads) {
			m.items[i].Node, m.counters[i] = node, Counter{Term: m.counters[i].Term + 1}
			moveCount++
		}
	}
	return moveCount
}

// makeHot returns rates at which only item 0 is busy, for hotSeconds of every periodSeconds.
func makeHot(hotSeconds, periodSeconds int) func(item, second int) float64 {
	return func(item, second int) float64 {
		if item == 0 && second%periodSeconds < hotSeconds {
			return 10_000
		}
		return 100
	}
}

func TestShortBurstsMoveNothing(t *testing.T) {
	m := newTrafficModel(4, 64)
	if moveCount := m.advance(3600, makeHot(5, 30)); moveCount != 0 {
		t.Fatalf("%d moves", moveCount)
	}
}

func TestPeriodicallyHotItemIsIsolatedOnceAndRejoinedWhenItStaysCold(t *testing.T) {
	m := newTrafficModel(4, 64)
	if moveCount := m.advance(240, makeHot(60, 240)); moveCount != 15 || m.items[0].Node != "n0" {
		t.Fatalf("%d moves, expected those of the hot item's 15 neighbours", moveCount)
	}
	if moveCount := m.advance(3600, makeHot(60, 240)); moveCount != 0 {
		t.Fatalf("%d further moves", moveCount)
	}
	if moveCount := m.advance(300, makeHot(0, 1)); moveCount != 15 {
		t.Fatalf("%d moves after the item became cold, expected 15", moveCount)
	}
}

func TestRestoredWeightsOutlastALull(t *testing.T) {
	m := newTrafficModel(4, 64)
	m.advance(60, makeHot(1, 1))
	m.meters.Restore(m.meters.GetWeights())
	if early, late := m.advance(290, makeHot(0, 1)), m.advance(20, makeHot(0, 1)); early != 0 || late != 15 {
		t.Fatalf("%d moves within 290 s of the restore and %d in the next 20 s, expected 0 and 15", early, late)
	}
}

func TestSkewedNoisyLoadSettlesEvenlyAndStays(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		m := newTrafficModel(2+random.IntN(10), 64)
		ranks := random.Perm(len(m.items))
		getMeanRate := func(item int) float64 { return 8000 / float64(1+ranks[item]) }
		getRate := func(item, _ int) float64 { return getMeanRate(item) * (0.8 + 0.4*random.Float64()) }
		m.advance(60, getRate)
		if moveCount := m.advance(3600, getRate); moveCount != 0 {
			t.Errorf("seed %d: %d moves under a steady load", seed, moveCount)
		}
		loads, totalRate := make([]float64, len(m.nodes)), 0.0
		for i, item := range m.items {
			loads[slices.Index(m.nodes, item.Node)] += getMeanRate(i)
			totalRate += getMeanRate(i)
		}
		if optimum := max(8000, totalRate/float64(len(m.nodes))); slices.Max(loads) > 1.2*optimum {
			t.Errorf("seed %d: the loads are %.0f, and the lower bound of their maximum is %.0f", seed, loads, optimum)
		}
	}
}

func TestNothingMovesBeforeEveryItemIsMeasured(t *testing.T) {
	m := newTrafficModel(2, 8)
	for i := range m.items {
		m.items[i].Node = "n0"
	}
	if early, late := m.advance(15, makeHot(0, 1)), m.advance(1, makeHot(0, 1)); early != 0 || late != 4 {
		t.Fatalf("%d moves in 15 s and %d in the next second, expected 0 and 4", early, late)
	}
}

func TestHoldWaitsForMovesAndBlocksThemUntilItExpires(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var gate Gate
		moveCount, start := 0, time.Now()
		move := func() { moveCount++ }
		gate.RunMoves(move)
		if gate.Hold(); moveCount != 1 || time.Since(start) != settleDuration {
			t.Fatalf("Hold returned %v after %d moves", time.Since(start), moveCount)
		}
		time.Sleep(HoldDuration - time.Millisecond)
		if gate.RunMoves(move); moveCount != 1 {
			t.Fatal("a move ran during the hold")
		}
		time.Sleep(2 * time.Millisecond)
		if gate.RunMoves(move); moveCount != 2 {
			t.Fatal("the hold did not expire")
		}
	})
}
