package operator

import (
	"context"
	"io"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/client"
	"github.com/tablesplit/tablesplit/internal/cli/localcluster"
	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/cluster/replication"
	"github.com/tablesplit/tablesplit/internal/cluster/rpc"
)

// probeReadiness returns the status code and the body of the node's /readyz, or 0 without a response.
func (s *recoverySession) probeReadiness(name string) (int, string) {
	address := s.cluster.Config.GetHTTPURL(must(s.cluster.Config.FindNode(name))) + "/readyz"
	request := must(http.NewRequestWithContext(s.Context(), http.MethodGet, address, nil))
	request.Header.Set("Authorization", "Bearer "+must(s.cluster.Config.ReadAdminToken()))
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(body)
}

// requireUnready waits until the node's /readyz names reason, and fails if it succeeds first.
func (s *recoverySession) requireUnready(name, reason string) {
	s.Helper()
	s.waitUntil(name+" reports "+reason, func() bool {
		code, body := s.probeReadiness(name)
		if code == http.StatusOK {
			s.Fatalf("%s is ready, expected %q", name, reason)
		}
		return strings.Contains(body, reason)
	})
}

// waitUntilConfirmationFails returns once a node with role leads a table that stays closed after a failed confirmation.
func (s *recoverySession) waitUntilConfirmationFails(role config.Role) {
	s.Helper()
	s.waitUntil("a table cannot confirm the write side", func() bool {
		return slices.ContainsFunc(s.listNodeNames(role), func(name string) bool {
			_, body := s.probeReadiness(name)
			return strings.Contains(body, "cannot confirm the write side")
		})
	})
}

// startNamedNodes returns once every node listens, because a command tries each address only once. They need not be ready.
func (s *session) startNamedNodes(names ...string) {
	s.Helper()
	for _, name := range names {
		s.requireNoError(s.cluster.StartNode(name))
	}
	for _, name := range names {
		address := must(s.cluster.Config.FindNode(name)).Address
		s.waitUntil(name+" listens", func() bool {
			if !s.cluster.IsRunning(name) {
				s.Fatalf("%s has exited: %s", name, s.cluster.ReadLogTail(name))
			}
			return isListening(address)
		})
	}
}

func (s *recoverySession) eraseNodes(names ...string) {
	s.Helper()
	s.require(s.cluster.KillNodes(slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !s.cluster.IsRunning(name) })...))
	for _, name := range names {
		s.require(os.RemoveAll(s.cluster.FindNode(name).DataDirectory))
	}
}

// fetchReplicas returns the node's replicas, and false if it does not answer.
func (s *recoverySession) fetchReplicas(name string) ([]replication.GroupStatus, bool) {
	pool := rpc.NewPool(rpc.PoolOptions{Token: must(s.cluster.Config.ReadAdminToken())})
	defer pool.Close()
	ctx, cancel := context.WithTimeout(s.Context(), 5*time.Second)
	defer cancel()
	statuses, err := replication.FetchStatus(ctx, pool, must(s.cluster.Config.FindNode(name)).Address)
	return statuses, err == nil
}

// startMovedSession returns 50 rows in a cluster whose groups of roles have moved from the nodes 0 to 2 to the nodes 3 to 5.
func startMovedSession(t *testing.T, roles ...config.Role) (s *recoverySession, drained, members []string) {
	counts := map[config.Role]int{config.RoleShard: 3, config.RoleSplitter: 1}
	for _, role := range roles {
		counts[role] = 6
	}
	s = &recoverySession{session: startSession(t, localcluster.Options{GenerateOptions: config.GenerateOptions{Shards: 1}, NodeCounts: counts})}
	s.insertRound("first", 50)
	for _, role := range roles {
		names := s.listNodeNames(role)
		drained, members = append(drained, names[:3]...), append(members, names[3:]...)
	}
	for _, option := range []string{" --detach", ""} {
		for _, name := range drained {
			s.run(0, "", "cluster drain "+name+option)
		}
	}
	return s, drained, members
}

func TestEmptySourceAndControllerWaitForTheShards(t *testing.T) {
	s := startRecoverySession(t)
	s.run(0, "", "cutover")
	emptied := slices.Concat(s.listNodeNames(config.RoleController), s.listNodeNames(config.RoleSource))
	s.require(s.cluster.Stop(t.Context()))
	s.eraseNodes(emptied...)
	s.startNamedNodes(emptied...)
	s.waitUntilConfirmationFails(config.RoleSource)
	s.require(s.cluster.Start(t.Context()))
	s.requireWriteSide(s.connect(s.cluster.Config), client.Shards)
	s.runCommands("start", "wait --until caught-up --timeout 60s")
	s.requireRows(map[string]int{"first": 50})
}

func TestEmptyTablesDoNotEraseTheIndex(t *testing.T) {
	s := startRecoverySession(t)
	emptied := slices.Concat(s.listNodeNames(config.RoleSource), s.listNodeNames(config.RoleShard))
	s.eraseNodes(emptied...)
	s.startNamedNodes(emptied...)
	s.waitUntil("the supervisor refuses to confirm the tables", func() bool {
		return len(s.cluster.FindLogLines("both tables have lost the rows")) > 0
	})
	if count := strings.Count(s.run(0, "", "export --from search"), "\n"); count != s.rowCount {
		t.Fatalf("the index has %d rows, expected %d", count, s.rowCount)
	}
	s.runCommands("rebuild search", "wait --until caught-up --timeout 60s")
	s.insertRound("second", 30)
}

func TestEmptyTablesAndControllerDoNotEraseTheIndex(t *testing.T) {
	s := startRecoverySession(t)
	s.require(s.cluster.Stop(t.Context()))
	emptied := slices.Concat(s.listNodeNames(config.RoleController), s.listNodeNames(config.RoleSource), s.listNodeNames(config.RoleShard))
	s.eraseNodes(emptied...)
	s.startNamedNodes(slices.Concat(emptied, s.listNodeNames(config.RoleSearch), s.listNodeNames(config.RoleSplitter))...)
	s.waitUntil("the tables stay closed for the index", func() bool {
		return slices.ContainsFunc(s.listNodeNames(config.RoleShard), func(name string) bool {
			_, body := s.probeReadiness(name)
			return strings.Contains(body, "both tables have lost the rows")
		})
	})
	s.eraseNodes(s.listNodeNames(config.RoleSearch)...)
	s.require(s.cluster.Start(t.Context()))
	s.insertRound("second", 30)
}

func TestNewClusterServesBeforeTheDatabaseOfACombinedCopyExists(t *testing.T) {
	other := startSmallSession(t, 1, true).cluster.Config
	database := other.PostgreSQL.Shards[0]
	address := must(url.Parse(database.URL))
	address.Path = "/missing"
	database.URL, database.PasswordFile = address.String(), other.ResolvePath(database.PasswordFile)
	s := &recoverySession{session: startSmallSession(t, 1, false)}
	s.cluster.Config.CombinedCopies = []config.CombinedCopy{{Name: "bi", Database: database}}
	s.require(s.cluster.Config.Save())
	s.require(s.cluster.Stop(t.Context()))
	s.require(s.cluster.Start(t.Context()))
	s.insertRound("first", 1)
}

func TestEmptyClusterDoesNotEraseACombinedCopy(t *testing.T) {
	// The other cluster only provides a PostgreSQL server.
	other := startSmallSession(t, 1, true).cluster
	database := other.Config.PostgreSQL.Shards[0]
	database.PasswordFile = other.Config.ResolvePath(database.PasswordFile)
	s := &recoverySession{session: startSmallSession(t, 1, false)}
	s.cluster.Config.CombinedCopies = []config.CombinedCopy{{Name: "bi", Database: database}}
	s.require(s.cluster.Config.Save())
	var names []string
	for _, node := range s.cluster.Config.Nodes {
		names = append(names, node.Name)
	}
	s.eraseNodes(names...)
	s.require(s.cluster.Start(t.Context()))
	s.insertRound("first", 50)
	s.runCommands("start", "wait --until caught-up --timeout 60s")

	s.eraseNodes(names...)
	s.require(other.KillNodes(other.ListServers(config.RoleShard)...))
	s.startNamedNodes(names...)
	s.waitUntil("a splitter waits for the unreachable copy", func() bool {
		return len(s.cluster.FindLogLines("copy/bi does not answer, and may have its last rows")) > 0
	})
	s.require(other.Start(t.Context()))
	s.waitUntil("a splitter refuses to confirm the tables", func() bool {
		return len(s.cluster.FindLogLines("which copy/bi still has")) > 0
	})
	s.runCommands("rebuild copy/bi")
	s.require(s.cluster.Start(t.Context()))
	s.insertRound("second", 30)
}

func TestDrainedNodesWithEmptyDisksFormNoGroup(t *testing.T) {
	s, drained, members := startMovedSession(t, config.RoleController, config.RoleSource)
	requireNoLeader := func() (replicaCount int) {
		for _, name := range drained {
			statuses, hasAnswered := s.fetchReplicas(name)
			if slices.ContainsFunc(statuses, replication.GroupStatus.IsLeader) {
				t.Fatalf("the drained node %s leads a group: %+v", name, statuses)
			}
			if replicaCount += len(statuses); !hasAnswered {
				replicaCount++
			}
		}
		return replicaCount
	}
	// No running controller can destroy the empty replicas before their election.
	s.require(s.cluster.KillNodes(members...))
	s.eraseNodes(drained...)
	s.startNamedNodes(drained...)
	s.requireUnready(drained[0], "may have a later replica")
	for start := time.Now(); time.Since(start) < 2*time.Second; time.Sleep(100 * time.Millisecond) {
		requireNoLeader()
	}
	s.startNamedNodes(members...)
	s.waitUntil("the empty replicas are destroyed", func() bool { return requireNoLeader() == 0 })
	s.require(s.cluster.Start(t.Context()))
	if count := strings.Count(s.run(0, "", "export --from total"), "\n"); count != 50 {
		t.Fatalf("the total table has %d rows, expected 50", count)
	}
}

func TestMovedGroupWithoutReplicasIsUnreadyUntilItIsRecovered(t *testing.T) {
	s, _, members := startMovedSession(t, config.RoleSearch)
	s.runCommands("start", "wait --until caught-up")
	s.eraseNodes(members...)
	s.startNamedNodes(members...)
	s.requireUnready(members[0], "has no replica of it")
	s.run(1, "would start empty", "cluster recover search/0")
	s.run(0, "continues from node", "cluster recover search/0 --accept-data-loss")
	s.require(s.cluster.Start(t.Context()))
	s.run(0, "", "wait --until caught-up --timeout 60s")
	s.requireRows(map[string]int{"first": 50})
}

func TestRecoveryWithoutAControllerFindsAMovedReplica(t *testing.T) {
	s, drained, members := startMovedSession(t, config.RoleSource)
	s.require(s.cluster.Stop(t.Context()))
	s.startNamedNodes(append(drained, members[0])...)
	s.run(1, "would continue from node "+members[0], "cluster recover total")
}

func TestNodeAtAnotherNodesFormerAddressKeepsRunning(t *testing.T) {
	s := startRecoverySession(t)
	s.require(s.cluster.KillNodes("source-2", "shard-2"))
	source, shard := must(s.cluster.Config.FindNode("source-2")), must(s.cluster.Config.FindNode("shard-2"))
	source.Address, shard.Address = shard.Address, source.Address
	s.require(s.cluster.Config.Save())
	s.startNamedNodes("source-2")
	isReady := func() bool {
		if !s.cluster.IsRunning("source-2") {
			t.Fatalf("source-2 has exited: %s", s.cluster.ReadLogTail("source-2"))
		}
		code, _ := s.probeReadiness("source-2")
		return code == http.StatusOK
	}
	// The shards' leaders send a heartbeat to a silent member every 500 ms.
	for start := time.Now(); time.Since(start) < 2*time.Second; time.Sleep(100 * time.Millisecond) {
		isReady()
	}
	s.waitUntil("source-2 is ready", isReady)
}

// startTakenBackSession returns a finished split whose shards have a backup, and were then erased and taken back.
func startTakenBackSession(t *testing.T) *recoverySession {
	s := startRecoverySession(t)
	s.runCommands("cutover", "finish --yes")
	s.editDisks(backUpDisk, config.RoleShard)
	s.editDisks(os.RemoveAll, config.RoleShard)
	s.insertRound("second", 30)
	s.runCommands("wait --until caught-up --timeout 60s", "verify")
	return s
}

func TestRestoredFinishedShardIsNoSecondWriteSide(t *testing.T) {
	s := startTakenBackSession(t)
	// The controller knows the total table's epoch, so the shards wait although that table is down.
	s.require(s.cluster.KillNodes(slices.Concat(s.listNodeNames(config.RoleSource), s.listNodeNames(config.RoleShard))...))
	for _, name := range s.listNodeNames(config.RoleShard) {
		s.require(restoreDisk(s.cluster.FindNode(name).DataDirectory))
		s.startNamedNodes(name)
	}
	s.waitUntilConfirmationFails(config.RoleShard)
	s.require(s.cluster.Start(t.Context()))
	s.requireWriteSide(s.connect(s.cluster.Config), client.Total)
	s.run(0, "", "wait --until caught-up --timeout 60s")
	s.requireRows(map[string]int{"first": 50, "second": 30})
}

func TestRestoredFinishedShardAsksOtherNodesWithoutTheController(t *testing.T) {
	s := startTakenBackSession(t)
	connection := s.connect(s.cluster.Config)
	s.require(s.cluster.KillNodes(slices.Concat(s.listNodeNames(config.RoleSource), s.listNodeNames(config.RoleController))...))
	s.restoreNodes(config.RoleShard)
	// A takeover can raise the epoch by more than 1.
	s.waitUntilShardsReport("is in epoch 2, and waits for the total table, which has reached epoch ")
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	if _, err := connection.Put(ctx, client.Row{"shipment_id": 1, "account_id": 1, "status": "stale"}); err == nil {
		t.Fatal("a restored shard accepts a write")
	}
}

func TestRestoredFinishedShardReplaysNoHandoff(t *testing.T) {
	s := startTakenBackSession(t)
	s.runCommands("cutover", "wait --until caught-up --timeout 60s", "pause search")
	s.editDisks(restoreDisk, config.RoleShard)
	s.requireWriteSide(s.connect(s.cluster.Config), client.Total)
	s.runCommands("resume search", "wait --until caught-up --timeout 60s")
	s.requireRows(map[string]int{"first": 50, "second": 30})
}

func TestIndexRecoversWithoutTheTotalTable(t *testing.T) {
	s := startRecoverySession(t)
	s.runCommands("cutover", "finish --yes", "wait --until caught-up --timeout 60s")
	s.require(s.cluster.KillNodes(slices.Concat(s.listNodeNames(config.RoleSource), s.listNodeNames(config.RoleSearch))...))
	s.startNamedNodes(s.listNodeNames(config.RoleSearch)...)
	s.waitUntil("the index has every row", func() bool {
		output, err := s.runProgram(executable, 0, "", "export --from search")
		return err == nil && strings.Count(output, "\n") == s.rowCount
	})
}
