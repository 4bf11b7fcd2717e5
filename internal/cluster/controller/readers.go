package controller

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/cluster/placement"
	"github.com/tablesplit/tablesplit/internal/cluster/rpc"
	"github.com/tablesplit/tablesplit/internal/server/admin"
)

const (
	// MethodReaderLoads returns a splitter's ReaderLoad by lease.
	MethodReaderLoads = "splitter.reader_loads"

	// A reader sends a batch per record up to maxBatchesPerSecond, and a batch takes
	// as much CPU time as recordsPerBatchCost records. See journal/placement.md.
	maxBatchesPerSecond = 20
	recordsPerBatchCost = 10
)

// ReaderLoad is what one reader has done.
type ReaderLoad struct {
	// Counter has the lease's term and the number of records read.
	placement.Counter
	HasSpool bool `json:"has_spool,omitempty"`
	// Lags has the sinks that are behind, by name.
	Lags map[string]SinkLag `json:"lags,omitempty"`
}

// addBatchCost returns the load of a reader whose records have the given weight. 0 stays 0.
func addBatchCost(weight int) int {
	return weight + recordsPerBatchCost*min(max(weight-placement.IdleWeight, 0), maxBatchesPerSecond)
}

// balanceReaders moves the shards' readers so that the splitters have about the same load.
// The source's reader does not count: its load is what the shards' readers take over at a cutover.
func (s *Service) balanceReaders(ctx context.Context, state *State, reports map[string]map[string]ReaderLoad) (err error) {
	if !state.IsStarted {
		return nil
	}
	moves := planReaderMoves(state.Leases, groupShardLeases(s.cluster), reports, &s.readerMeters, time.Now())
	if len(moves) > 0 {
		s.reconciler.Gate.RunMoves(func() {
			err = s.Submit(ctx, Command{AssignLeases: moves, Event: NewEvent("controller", "balance readers", fmt.Sprintf("%d leases moved", len(moves)))})
		})
	}
	return err
}

// fetchReaderLoads returns the report of each splitter that answers.
func (s *Service) fetchReaderLoads(ctx context.Context, description Description) map[string]map[string]ReaderLoad {
	ctx, cancel := context.WithTimeout(ctx, nodeTimeout)
	defer cancel()
	reports := map[string]map[string]ReaderLoad{}
	var mutex sync.Mutex
	var requests sync.WaitGroup
	for _, node := range description.State.ListNodes(s.cluster) {
		if !node.HasRole(config.RoleSplitter) || !description.Health[node.Name].IsAlive() || node.IsDraining {
			continue
		}
		requests.Go(func() {
			report, err := rpc.CallJSON[map[string]ReaderLoad](admin.Empty{}, func(body []byte) ([]byte, error) {
				return s.reconciler.Pool.Call(ctx, node.Address, 0, MethodReaderLoads, body)
			})
			mutex.Lock()
			defer mutex.Unlock()
			if err == nil {
				reports[node.Name] = report
			}
		})
	}
	requests.Wait()
	return reports
}

// planReaderMoves adds the reports to meters, and returns the new node of each lease of groups that should move.
// Nothing moves unless each lease's holder reports its reader.
func planReaderMoves(current map[string]Lease, groups [][]string, reports map[string]map[string]ReaderLoad, meters *placement.Meters[string], now time.Time) map[string]string {
	splitters, fixedLoads := slices.Sorted(maps.Keys(reports)), map[string]int{}
	for _, name := range splitters {
		fixedLoads[name] = 0
	}
	items := make([]placement.Item, len(groups))
	for i, leases := range groups {
		item := placement.Item{Node: current[leases[0]].Node, Candidates: splitters}
		isReported := true
		for _, name := range leases {
			load, isRunning := reports[item.Node][name]
			if !isRunning || load.Term != current[name].Term {
				isReported = false
				continue
			}
			weight := addBatchCost(meters.Observe(name, now, load.Counter))
			item.Weight, isReported = item.Weight+weight, isReported && weight > 0
			// A move discards the spool, and a sink that needs it might then need a repair.
			if load.HasSpool {
				item.Candidates = nil
			}
		}
		if isReported {
			items[i] = item
		}
	}
	moves := map[string]string{}
	for i, node := range placement.Balance(items, fixedLoads) {
		for _, name := range groups[i] {
			moves[name] = node
		}
	}
	return moves
}
