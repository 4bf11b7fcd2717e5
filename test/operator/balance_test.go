package operator

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/client"
	"github.com/tablesplit/tablesplit/internal/cli/localcluster"
	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/cluster/replication"
	"github.com/tablesplit/tablesplit/internal/cluster/routing"
	"github.com/tablesplit/tablesplit/internal/cluster/rpc"
	"github.com/tablesplit/tablesplit/internal/server/admin"
)

const balancedShardCount = 6

// getPlacement returns the node that the controller has chosen for each shard's "leader shard/N" and "reader shard/N",
// and whether each chosen leader leads. The actual leader is not compared, because any election changes it for a while.
func (s *session) getPlacement(pool *rpc.Pool) (placement map[string]string, isInEffect bool) {
	s.Helper()
	s.waitUntil("every shard has a leader and a reader", func() bool {
		leaders := map[uint32]replication.GroupStatus{}
		for _, node := range s.cluster.Config.ListNodes(config.RoleShard) {
			for _, status := range must(replication.FetchStatus(s.Context(), pool, node.Address)) {
				if status.IsLeader() && status.Term > leaders[status.Group].Term {
					leaders[status.Group] = status
				}
			}
		}
		readers := map[string]string{}
		for _, log := range s.getStatus().Logs {
			readers[log.Name] = log.ReaderNode
		}
		placement, isInEffect = map[string]string{}, true
		for shard := range balancedShardCount {
			group := routing.ShardGroup(shard)
			leader, reader := leaders[group], readers[routing.FormatGroup(group)]
			if len(leader.Members) == 0 || reader == "" {
				return false
			}
			placement[formatJob("leader", shard)], placement[formatJob("reader", shard)] = leader.Members[0].Node, reader
			isInEffect = isInEffect && leader.Node == leader.Members[0].Node
		}
		return true
	})
	return placement, isInEffect
}

func formatJob(job string, shard int) string {
	return job + " " + routing.FormatGroup(routing.ShardGroup(shard))
}

// startHotWrites writes rows of one account, up to 1,000 per second, and fails the test if one is refused.
func (s *session) startHotWrites() (stop func()) {
	connection, ticker := s.connect(s.cluster.Config), time.NewTicker(time.Millisecond)
	ctx, cancel := context.WithCancel(s.Context())
	var writers sync.WaitGroup
	for writer := range 50 {
		writers.Go(func() {
			for ; ctx.Err() == nil; <-ticker.C {
				if _, err := connection.Put(ctx, client.Row{"shipment_id": writer, "account_id": 7, "status": "held"}); err != nil && ctx.Err() == nil {
					s.Errorf("a write failed: %v", err)
					return
				}
			}
		})
	}
	return sync.OnceFunc(func() {
		cancel()
		writers.Wait()
		ticker.Stop()
	})
}

func TestHotShardGetsItsOwnLeaderAndReaderNodesButNotDuringHandoffs(t *testing.T) {
	s := startSession(t, localcluster.Options{
		GenerateOptions: config.GenerateOptions{Shards: balancedShardCount},
		NodeCounts:      map[config.Role]int{config.RoleShard: 3, config.RoleSplitter: 2},
	})
	for _, commandLine := range []string{"start", "wait --until copied", "verify", "cutover"} {
		s.run(0, "", commandLine)
	}
	stopWrites := s.startHotWrites()
	defer stopWrites()
	hotShard := -1
	s.waitUntil("the status shows the hot shard", func() bool {
		for _, sink := range s.getStatus().Sinks {
			if sink.Statistics.WritesPerSecond > 0 {
				_, _ = fmt.Sscanf(sink.Name, "shard/%d", &hotShard)
			}
		}
		return hotShard >= 0
	})

	// The load is measured within 20 s, but another shard is handed back and forth for longer.
	operator := must(admin.Connect(t.Context(), s.cluster.Config))
	defer operator.Close()
	request, pool := admin.HandoffRequest{Shards: []int{(hotShard + 1) % balancedShardCount}}, operator.Router().Pool()
	before, _ := s.getPlacement(pool)
	for start := time.Now(); time.Since(start) < 25*time.Second; time.Sleep(500 * time.Millisecond) {
		// A refusal on a busy machine holds the balancing too.
		_, _ = operator.Rollback(t.Context(), request)
		_, _ = operator.Cutover(t.Context(), request)
	}
	if after, _ := s.getPlacement(pool); !maps.Equal(before, after) {
		t.Errorf("during the handoffs the placement changed from %v to %v", before, after)
	}

	var placement map[string]string
	s.waitUntil("no other shard shares the hot shard's leader or reader node", func() bool {
		time.Sleep(time.Second)
		var isInEffect bool
		placement, isInEffect = s.getPlacement(pool)
		counts := map[string]int{}
		for _, node := range placement {
			counts[node]++
		}
		return isInEffect && counts[placement[formatJob("leader", hotShard)]] == 1 && counts[placement[formatJob("reader", hotShard)]] == 1
	})
	t.Logf("shard %d is hot; the placement changed from %v to %v", hotShard, before, placement)
	s.run(0, "balance readers", "audit")

	// The controller's next leader sees no traffic, and must keep the placement for the 5 minutes that a weight lasts.
	stopWrites()
	for _, node := range s.getStatus().Nodes {
		if slices.Contains(node.Leads, routing.FormatGroup(routing.ControllerGroup)) {
			if err := s.cluster.SignalNode(node.Name, syscall.SIGTERM); err != nil {
				t.Fatal(err)
			}
			s.waitUntil(node.Name+" has stopped", func() bool { return !s.cluster.IsRunning(node.Name) })
		}
	}
	time.Sleep(20 * time.Second)
	if after, _ := s.getPlacement(pool); !maps.Equal(placement, after) {
		t.Errorf("after the controller's failover the placement changed from %v to %v", placement, after)
	}
	s.run(0, "0 differences", "verify")
}
