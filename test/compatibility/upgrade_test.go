package compatibility

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/client"
	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/protocol/clusterversion"
	"github.com/tablesplit/tablesplit/internal/server/admin"
)

var seedCount = flag.Uint64("seeds", 1, "the number of node orders in which a cluster is upgraded")

// PostgreSQL's and OpenSearch's files depend on the server's version, so the earlier release writes them in each run.
func TestSplitContinuesOnReleasedPostgreSQLAndOpenSearch(t *testing.T) {
	forEachRelease(t, testSplitContinuesOnPostgreSQLAndOpenSearch)
}

func testSplitContinuesOnPostgreSQLAndOpenSearch(t *testing.T, version clusterversion.Version) {
	for name, cutOverShards := range map[string]string{
		"before cutover": "", "after partial cutover": "0-1", "after cutover": "0-3",
	} {
		t.Run(name, func(t *testing.T) {
			s := startRelease(t, version, true)
			s.splitTable()
			if cutOverShards != "" {
				s.runReleased("cutover", "--shards", cutOverShards)
			}
			s.changeRows(60, 120, 1)
			s.insertWithReceipts(1020, 1030)
			// While the copy is paused, a sink that needs any row again never becomes complete.
			s.runReleased("pause", "copy")
			s.runReleased("pause", "search")
			s.changeRows(120, 150, 2)
			databases := s.locateRows(300, 340)
			for _, node := range s.cluster.Config.Nodes {
				requireNoError(s.cluster.KillNodes(node.Name))
			}
			s.changeRowsInSQL(databases)

			s.installBinary(executable)
			requireNoError(s.cluster.Start(s.ctx))
			waitUntil(t, "the cluster version rises", operationTimeout, s.hasRaisedVersion)
			requireNoError(s.admin.Resume(s.ctx, "search"))
			s.requireReceipts()
			s.requireAllCopies()
			s.completeCycle()
			s.requireAllCopies()
			s.requireNoRecopy()
		})
	}
}

func TestStatusShowsAConversionThatFails(t *testing.T) {
	s := startReleased(t, true)
	s.splitTable()
	connection := must(pgx.Connect(s.ctx, must(s.cluster.Config.ResolveURL(s.cluster.Config.PostgreSQL.Source))))
	must(connection.Exec(s.ctx, "BEGIN; LOCK samples IN ACCESS SHARE MODE"))
	for _, node := range s.cluster.Config.Nodes {
		requireNoError(s.cluster.KillNodes(node.Name))
	}
	s.installBinary(executable)
	requireNoError(s.cluster.Start(s.ctx))
	hasProblem := func(expected bool) func() bool {
		return func() bool {
			status, err := s.admin.GetStatus(s.ctx)
			return err == nil && strings.Contains(strings.Join(status.Problems, "\n"), "release's triggers") == expected
		}
	}
	waitUntil(t, "status shows the conversion's error", operationTimeout, hasProblem(true))
	requireNoError(connection.Close(s.ctx))
	waitUntil(t, "the conversion succeeds", operationTimeout, hasProblem(false))
}

func TestClusterUpgradesOneNodeAtATimeUnderLoad(t *testing.T) {
	forEachRelease(t, testUpgradeUnderLoad)
}

func testUpgradeUnderLoad(t *testing.T, version clusterversion.Version) {
	for name, isExternal := range map[string]bool{"built-in": false, "PostgreSQL and OpenSearch": true} {
		for seed := range *seedCount {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				s := startRelease(t, version, isExternal)
				s.splitTable()
				s.runReleased("cutover", "--shards", "0-1")
				s.runReleased("pause", "copy")
				clients := s.startLoad()
				s.upgradeNodes(rand.New(rand.NewPCG(seed, 0)), clients)
				s.requireReceipts()
				s.completeCycle()
				clients.stop()
				s.requireAllCopies()
				s.requireNoRecopy()
				s.requireRunningNodes()
				// This command is an application on the earlier release's client package.
				exportedCount := bytes.Count(s.runReleased("export", "--from", "shards", "--format", "jsonl"), []byte("\n"))
				if exportedCount != len(s.expected.Rows) {
					t.Errorf("the earlier release's client exports %d rows, expected %d", exportedCount, len(s.expected.Rows))
				}
				t.Logf("%d writes, and 4 checked reads for each", clients.writeCount.Load())
			})
		}
	}
}

// upgradeNodes restarts the nodes in a random order, and hands shard 2 over in each mix of versions.
func (s *releasedSession) upgradeNodes(random *rand.Rand, clients *load) {
	nodes := s.cluster.Config.Nodes
	oldSplitterCount := len(s.cluster.Config.ListNodes(config.RoleSplitter))
	for upgradedCount, index := range random.Perm(len(nodes)) {
		clients.waitForWrites(50)
		s.handOver([]int{2}, upgradedCount%2 == 0)
		if s.hasRaisedVersion() {
			s.Fatalf("the cluster version rose with %d of %d nodes upgraded", upgradedCount, len(nodes))
		}
		// A splitter of the first release reports no version, and one of the second lists no node of its own release.
		status := must(s.admin.GetStatus(s.ctx))
		isReported := oldSplitterCount == 0 || status.ClusterVersion == clusterversion.V1 || len(status.OutdatedNodes) > 0
		if isReported && !slices.Contains(status.OutdatedNodes, nodes[index].Name) {
			s.Fatalf("status has the outdated nodes %v, expected %s among them", status.OutdatedNodes, nodes[index].Name)
		}
		binaries := []string{executable}
		if upgradedCount < len(nodes)-1 && random.IntN(4) == 0 {
			// Until the version rises, a node can return to the earlier release.
			binaries = append(binaries, s.released, executable)
		}
		for _, binary := range binaries {
			s.Logf("restart %s with %s", nodes[index].Name, binary)
			s.installBinary(binary)
			s.restartNode(nodes[index].Name)
		}
		if nodes[index].HasRole(config.RoleSplitter) {
			oldSplitterCount--
		}
	}
	waitUntil(s.T, "the cluster version rises", operationTimeout, s.hasRaisedVersion)
	clients.waitForWrites(200)
}

func (s *session) handOver(shards []int, isCutover bool) {
	run := s.admin.Rollback
	if isCutover {
		run = s.admin.Cutover
	}
	requireNoError(s.admin.Wait(s.ctx, admin.UntilCaughtUp))
	must(run(s.ctx, admin.HandoffRequest{Shards: shards}))
}

// completeCycle verifies, cuts over and rolls back, with changes on each write side.
func (s *session) completeCycle() {
	s.changeRows(150, 180, 3)
	s.requireVerify()
	s.handOver(nil, true)
	s.changeRows(180, 210, 4)
	s.handOver(nil, false)
	s.changeRows(210, 240, 5)
	s.requireVerify()
}

// requireNoRecopy finds a sink that could not continue from its cursor, and has the right rows only through a repair.
func (s *session) requireNoRecopy() {
	s.Helper()
	status := must(s.admin.GetStatus(s.ctx))
	wasRefilled := func(sink admin.SinkStatus) bool { return sink.RejoinCount > 0 || !sink.IsComplete }
	if status.Copy.RecopiedRowCount > 0 || slices.ContainsFunc(status.Sinks, wasRefilled) {
		s.Errorf("a sink was copied or repaired: %+v, %+v", status.Copy, status.Sinks)
	}
}

// locateRows returns the database that is the write side of each id.
func (s *session) locateRows(start, end int64) map[int64]config.Database {
	settings, databases := s.cluster.Config.PostgreSQL, map[int64]config.Database{}
	for id := start; id < end; id++ {
		databases[id] = settings.Source
		if location := must(s.table.Locate(s.ctx, newKey(id)["account"])); location.WriteSide == client.Shards {
			databases[id] = settings.Shards[location.Shard]
		}
	}
	return databases
}

// changeRowsInSQL updates and deletes half of the rows each, as an application that does not use the row API.
func (s *session) changeRowsInSQL(databases map[int64]config.Database) {
	for id, database := range databases {
		statement := "UPDATE samples SET label = 'plain' WHERE id = $1"
		if s.expected.Rows[id]["label"] = json.RawMessage(`"plain"`); id%2 == 0 {
			statement = "DELETE FROM samples WHERE id = $1"
			delete(s.expected.Rows, id)
		}
		connection := must(pgx.Connect(s.ctx, must(s.cluster.Config.ResolveURL(database))))
		must(connection.Exec(s.ctx, statement, id))
		requireNoError(connection.Close(s.ctx))
	}
}
