package operator

import (
	"errors"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/cli/localcluster"
	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/server/admin"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// backUpNodes copies the data directories of the nodes or PostgreSQL servers with roles while the cluster is stopped.
// It returns a function that restores them in the same way.
func (s *session) backUpNodes(roles ...config.Role) (restoreNodes func()) {
	s.Helper()
	var directories []string
	for _, role := range roles {
		names := s.cluster.ListServers(role)
		for _, node := range s.cluster.Config.ListNodes(role) {
			names = append(names, node.Name)
		}
		for _, name := range names {
			directories = append(directories, s.cluster.FindNode(name).DataDirectory)
		}
	}
	editDirectories := func(edit func(directory string) error) {
		s.requireNoError(s.cluster.Stop(s.Context()))
		for _, directory := range directories {
			s.requireNoError(edit(directory))
		}
		s.requireNoError(s.cluster.Start(s.Context()))
	}
	// A server's files must keep their owner.
	editDirectories(func(directory string) error { return exec.Command("cp", "-a", directory, directory+".backup").Run() })
	return func() {
		editDirectories(func(directory string) error {
			return errors.Join(os.RemoveAll(directory), os.Rename(directory+".backup", directory))
		})
	}
}

// waitForRepeatedCommand returns once the cluster has repeated and completed the command with that name.
func (s *session) waitForRepeatedCommand(name string) {
	s.Helper()
	connection := must(admin.Connect(s.Context(), s.cluster.Config))
	defer connection.Close()
	s.waitUntil("the cluster repeats `"+name+"`", func() bool {
		events, _ := connection.ListEvents(s.Context())
		return slices.ContainsFunc(events, func(event admin.Event) bool {
			return event.Action == name && event.Detail == "repeated after a recovery"
		})
	})
	s.waitUntil("`"+name+"` completes", func() bool {
		return !strings.Contains(s.getStatus().NextStep, "is not complete")
	})
}

// deleteRowEverywhere deletes a row, and waits until no copy shows it.
func (s *session) deleteRowEverywhere() {
	s.Helper()
	token, url := must(s.cluster.Config.ReadAdminToken()), s.getGatewayURL()+"/v1/rows/1/1"
	s.waitUntil("the row is deleted", func() bool {
		status, _ := s.sendRequest(token, http.MethodDelete, url, "")
		return status < http.StatusMultipleChoices || status == http.StatusNotFound
	})
	for _, from := range []string{"total", "shards", "search"} {
		s.waitUntil("the row is gone from "+from, func() bool {
			status, _ := s.sendRequest(token, http.MethodGet, url+"?from="+from, "")
			return status != http.StatusOK
		})
	}
}

func TestStartThatOnlyShardsRememberIsRepeated(t *testing.T) {
	s := startSmallSession(t, 1, false)
	s.runCommands("import " + s.writeRows(100))
	restoreNodes := s.backUpNodes(config.RoleSource, config.RoleController)
	s.runCommands("start", "wait --until ready")
	restoreNodes()
	s.waitForRepeatedCommand("start")
	s.deleteRowEverywhere()
	s.runCommands("wait --until caught-up")
	s.run(0, "99 rows", "verify")
}

func TestIndexThatOutlivesItsSplitStopsAnswering(t *testing.T) {
	s := startSmallSession(t, 1, false)
	s.runCommands("import " + s.writeRows(100))
	restoreNodes := s.backUpNodes(config.RoleSource, config.RoleController, config.RoleShard)
	s.runCommands("start", "wait --until ready")
	restoreNodes()
	s.waitForRepeatedCommand("abort")
	s.deleteRowEverywhere()
}

func TestSecondStartThatOnlySinksRememberIsRepeated(t *testing.T) {
	s := startSmallSession(t, 1, false)
	s.runCommands("import "+s.writeRows(100), "start", "wait --until ready")
	restoreNodes := s.backUpNodes(config.RoleSource, config.RoleController)
	s.runCommands("abort", "start", "wait --until ready", "cutover")
	restoreNodes()
	s.waitForRepeatedCommand("start")
	s.deleteRowEverywhere()
	s.runCommands("wait --until caught-up", "rollback")
	s.run(0, "99 rows", "verify")
}

func TestTablesThatAreRestoredToACutoverAfterAnAbortAreStreamedAgain(t *testing.T) {
	for name, usesPostgreSQL := range map[string]bool{"built-in": false, "postgresql": true} {
		t.Run(name, func(t *testing.T) {
			s := startSmallSession(t, 1, usesPostgreSQL)
			s.runCommands("import "+s.writeRows(100), "start", "wait --until ready", "cutover")
			restoreNodes := s.backUpNodes(config.RoleSource, config.RoleShard)
			s.runCommands("wait --until caught-up", "rollback", "abort")
			restoreNodes()
			s.waitForRepeatedCommand("start")
			s.deleteRowEverywhere()
			s.runCommands("wait --until caught-up")
			s.run(0, "99 rows", "verify")
			s.runCommands("rollback", "abort")
		})
	}
}

func TestLostFinishIsRepeated(t *testing.T) {
	for name, roles := range map[string][]config.Role{
		"source and controller": {config.RoleSource, config.RoleController},
		"shards":                {config.RoleShard},
	} {
		t.Run(name, func(t *testing.T) {
			s := startSmallSession(t, 1, false)
			s.runCommands("import "+s.writeRows(100), "start", "wait --until ready", "cutover")
			restoreNodes := s.backUpNodes(roles...)
			s.runCommands("wait --until caught-up", "finish --yes")
			restoreNodes()
			s.waitForRepeatedCommand("finish")
			s.run(1, "the split is finished", "rollback")
		})
	}
}

func TestMigrationThatOnlyStoresRememberIsRepeated(t *testing.T) {
	s, definition := startSmallSession(t, 1, false), schema.DefaultDefinition()
	s.runCommands("import "+s.writeRows(100), "start", "wait --until ready")
	restoreNodes := s.backUpNodes(config.RoleController, config.RoleSplitter)
	definition.Columns = append(definition.Columns,
		schema.Column{Name: "priority", Type: schema.Int64, Default: new("3"), Search: []schema.SearchMode{schema.SearchEquality}})
	s.runCommands("migrate " + s.writeSchema(definition))
	restoreNodes()
	// This command races with the repeat of the lost one.
	definition.Columns = append(definition.Columns, schema.Column{Name: "zone", Type: schema.String})
	s.waitUntil("the second migration succeeds", func() bool {
		_, err := s.runProgram(executable, 0, "revision 2", "migrate "+s.writeSchema(definition))
		return err == nil
	})
	s.callGateway(http.MethodPatch, "/v1/rows/1/1", `{"priority": 9}`)
	s.runCommands("wait --until caught-up")
	s.assertResponse(http.MethodGet, "/v1/rows/1/1?from=search", "", `"priority":9`)
	s.run(0, "100 rows", "verify")
}

func TestRestoredPostgreSQLServerVoidsTheVerify(t *testing.T) {
	s := startSmallSession(t, 1, true)
	s.runCommands("import "+s.writeRows(100), "start", "wait --until ready")
	restoreNodes := s.backUpNodes(config.RoleShard)
	s.runCommands("wait --until caught-up", "cutover", "import "+s.writeRows(10), "wait --until caught-up")
	restoreNodes()
	s.waitUntil("the total table takes the shards back", func() bool {
		return !slices.ContainsFunc(s.getStatus().Shards, func(shard admin.ShardStatus) bool { return shard.WriteSide != "total" })
	})
	s.runCommands("wait --until copied", "wait --until caught-up")
	s.run(1, "needs a passed", "cutover")
	s.runCommands("verify", "cutover")
}

func TestRestoredAbortLeavesTheNextSplitRunning(t *testing.T) {
	s := startSmallSession(t, 1, false)
	s.runCommands("import "+s.writeRows(100), "start", "wait --until ready")
	// The abort waits for the index, so the backup has it as an active command.
	for _, node := range s.cluster.Config.ListNodes(config.RoleSearch) {
		s.requireNoError(s.cluster.KillNodes(node.Name))
	}
	s.abandonCommand("abort")
	restoreNodes := s.backUpNodes(config.RoleController)
	s.runCommands("abort", "start", "wait --until ready", "cutover")
	restoreNodes()
	s.waitForRepeatedCommand("start")
	s.deleteRowEverywhere()
	s.runCommands("wait --until caught-up", "rollback")
	s.run(0, "99 rows", "verify")
}

func TestAbortedClusterLeavesTheSplitOfAnotherClusterAlone(t *testing.T) {
	first := startSmallSession(t, 1, true)
	// The first index keeps an epoch above that of the second split.
	first.runCommands("import "+first.writeRows(100), "start", "wait --until ready", "cutover", "rollback", "abort")
	second := first.startSecondCluster()
	second.runCommands("start", "wait --until ready")
	// The first cluster compares itself with the stores every 3 s.
	time.Sleep(7 * time.Second)
	if events := first.run(0, "abort", "audit"); strings.Contains(events, "repeated after a recovery") {
		t.Fatalf("the aborted cluster repeated a command:\n%s", events)
	}
	if shard := second.getStatus().Shards[0]; shard.Epoch != 1 {
		t.Fatalf("the second split is at epoch %d, expected 1", shard.Epoch)
	}
	first.run(1, "another cluster", "abort")
	first.run(1, "another cluster", "start")
	second.runCommands("cutover", "rollback", "abort")
	first.runCommands("start", "wait --until ready")
}

func TestVerifyThatOnlyStoresKnowToBeVoidAllowsNoCutover(t *testing.T) {
	s := startSmallSession(t, 1, false)
	s.runCommands("import "+s.writeRows(100), "start", "wait --until ready")
	restoreNodes := s.backUpNodes(config.RoleController, config.RoleSplitter)
	s.runCommands("rebuild shard/0", "wait --until copied", "wait --until caught-up")
	restoreNodes()
	s.runCommands("wait --until caught-up")
	s.run(1, "needs a passed", "cutover")
}

func TestSecondStartThatTheTablesLostIsRepeated(t *testing.T) {
	s := startSmallSession(t, 1, false)
	s.runCommands("import "+s.writeRows(100), "start", "abort")
	restoreNodes := s.backUpNodes(config.RoleSource, config.RoleShard, config.RoleSplitter)
	s.runCommands("start", "wait --until ready")
	restoreNodes()
	s.deleteRowEverywhere()
	s.runCommands("wait --until copied", "wait --until caught-up")
	s.run(0, "99 rows", "verify")
}

// startSecondCluster starts another cluster on the PostgreSQL databases of a small session.
func (s *session) startSecondCluster() *session {
	databases := *s.cluster.Config.PostgreSQL
	databases.LocalServers, databases.Shards = nil, slices.Clone(databases.Shards)
	for _, database := range []*config.Database{&databases.Source, &databases.Shards[0], &databases.Shards[1]} {
		database.PasswordFile = s.cluster.Config.ResolvePath(database.PasswordFile)
	}
	return startSession(s.T, localcluster.Options{GenerateOptions: config.GenerateOptions{Shards: 2, PostgreSQL: &databases}})
}

func TestReplacedClusterDoesNotTakeItsSplitBack(t *testing.T) {
	first := startSmallSession(t, 1, true)
	first.runCommands("import "+first.writeRows(100), "start", "wait --until ready")
	restartSplitter := first.killRole(config.RoleSplitter)
	source := sqlDatabase{first, must(first.cluster.Config.ResolveURL(first.cluster.Config.PostgreSQL.Source))}
	claimTable := source.runSQL("SELECT oid::regclass::text FROM pg_class WHERE relname = 'cluster_claim'")
	source.runSQL("UPDATE " + claimTable + " SET renewed_at = now() - interval '1 minute'")
	second := first.startSecondCluster()
	// The migration's generation is above the first cluster's.
	second.runCommands("start", "migrate "+second.writeSQL("ALTER TABLE shipments ADD note text"), "wait --until ready")
	restartSplitter()
	time.Sleep(7 * time.Second)
	if events := first.run(0, "start", "audit"); strings.Contains(events, "repeated after a recovery") {
		t.Fatalf("the replaced cluster repeated a command:\n%s", events)
	}
	second.deleteRowEverywhere()
}
