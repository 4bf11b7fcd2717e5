package controller

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/cluster/placement"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

const testShardCount = 64

// leaseModel runs both lease planners once per simulated second.
type leaseModel struct {
	cluster config.Config
	leases  map[string]Lease
	// rates are records per second, and loads the readers' reports, by lease.
	rates  map[string]uint64
	loads  map[string]ReaderLoad
	meters placement.Meters[string]
	now    time.Time
}

func newLeaseModel() *leaseModel {
	return &leaseModel{cluster: config.Config{Shards: testShardCount},
		leases: map[string]Lease{}, rates: map[string]uint64{}, loads: map[string]ReaderLoad{}}
}

func (m *leaseModel) assignLeases(moves map[string]string) int {
	for name, node := range moves {
		m.leases[name] = Lease{Node: node, Term: m.leases[name].Term + 1}
		m.loads[name] = ReaderLoad{Counter: placement.Counter{Term: m.leases[name].Term}}
	}
	return len(moves)
}

// advance returns the number of leases that moved.
func (m *leaseModel) advance(seconds int, splitters ...string) (moveCount int) {
	for range seconds {
		m.now = m.now.Add(time.Second)
		moveCount += m.assignLeases(planLeases(m.leases, splitters, groupShardLeases(&m.cluster), m.meters.GetWeights()))
		reports := map[string]map[string]ReaderLoad{}
		for _, node := range splitters {
			reports[node] = map[string]ReaderLoad{}
		}
		for name, load := range m.loads {
			load.Count += m.rates[name]
			m.loads[name], reports[m.leases[name].Node][name] = load, load
		}
		moveCount += m.assignLeases(planReaderMoves(m.leases, groupShardLeases(&m.cluster), reports, &m.meters, m.now))
	}
	return moveCount
}

func (m *leaseModel) countShardReaders() map[string]int {
	counts := map[string]int{}
	for _, name := range slices.Concat(groupShardLeases(&m.cluster)...) {
		counts[m.leases[name].Node]++
	}
	return counts
}

func TestLeasesLeaveDeadSplittersAndSettleEvenly(t *testing.T) {
	m := newLeaseModel()
	for _, splitters := range [][]string{{"a", "b", "c"}, {"b", "c"}, {"c"}, {"a", "b", "c"}} {
		previousReader := m.leases[GetReaderLease(change.TotalLog)].Node
		m.advance(20, splitters...)
		counts := m.countShardReaders()
		if len(m.leases) != 66 || !slices.Equal(slices.Sorted(maps.Keys(counts)), splitters) || slices.Max(slices.Collect(maps.Values(counts))) > 64/len(splitters)+1 {
			t.Fatalf("with %v the counts are %v", splitters, counts)
		}
		if slices.Contains(splitters, previousReader) && m.leases[GetReaderLease(change.TotalLog)].Node != previousReader {
			t.Fatal("the source's reader moved off a live node")
		}
		if moveCount := m.advance(600, splitters...); moveCount != 0 {
			t.Fatalf("a settled assignment moves %d leases", moveCount)
		}
	}
}

func TestHotReaderSharesItsSplitterOnlyWithASpoolingReader(t *testing.T) {
	m, hot, spooling := newLeaseModel(), GetReaderLease(0), GetReaderLease(3)
	m.advance(20, "a", "b", "c")
	m.rates[hot], m.loads[spooling] = 5000, ReaderLoad{Counter: m.loads[spooling].Counter, HasSpool: true}
	m.advance(25, "a", "b", "c")
	if counts := m.countShardReaders(); m.leases[hot].Node != "a" || m.leases[spooling].Node != "a" || counts["a"] != 2 {
		t.Fatalf("the hot reader is on %v, the spooling one on %v, and the counts are %v", m.leases[hot], m.leases[spooling], counts)
	}
	orphanCount := m.countShardReaders()["c"]
	if moveCount := m.advance(600, "a", "b"); moveCount != orphanCount || m.countShardReaders()["a"] != 2 {
		t.Fatalf("the loss of a splitter with %d readers moved %d, and the counts are %v", orphanCount, moveCount, m.countShardReaders())
	}
}

func TestBatchesOfSlowReadersCountAsLoad(t *testing.T) {
	m := newLeaseModel()
	for _, name := range slices.Concat(groupShardLeases(&m.cluster)...) {
		m.rates[name] = 40
	}
	// Half of all records, but the measured CPU time of only about ten other readers.
	m.rates[GetReaderLease(0)] = 2500
	m.advance(60, "a", "b")
	if counts := m.countShardReaders(); counts["a"] < 25 || counts["a"] > 29 {
		t.Fatalf("the counts are %v, expected about 27 with the hot reader and 37 without", counts)
	}
}

func TestReadersOfOneDatabaseStayOnOneSplitter(t *testing.T) {
	const databaseCount = 4
	m := newLeaseModel()
	m.advance(20, "a", "b", "c") // As an earlier release leaves them.
	m.cluster.PostgreSQL = &config.PostgreSQL{}
	for shard := range testShardCount {
		m.cluster.PostgreSQL.Shards = append(m.cluster.PostgreSQL.Shards, config.Database{URL: fmt.Sprint(shard % databaseCount)})
	}
	for _, splitters := range [][]string{{"a", "b", "c"}, {"c"}, {"a", "b", "c", "d"}} {
		m.advance(60, splitters...)
		for shard := range change.LogID(testShardCount) {
			actual, expected := m.leases[GetReaderLease(shard)].Node, m.leases[GetReaderLease(shard%databaseCount)].Node
			if actual != expected {
				t.Fatalf("with %v the reader of shard %d is on %q, expected %q", splitters, shard, actual, expected)
			}
		}
		if counts := m.countShardReaders(); len(counts) != len(splitters) {
			t.Fatalf("with %v the counts are %v, expected readers on each splitter", splitters, counts)
		}
	}
}
