package operator

import (
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tablesplit/tablesplit/client"
	"github.com/tablesplit/tablesplit/internal/cluster/config"
)

// deleteFirstCopiedRow makes a stopped shard node lose one row, as the merge of earlier releases did.
func deleteFirstCopiedRow(directory string) error {
	base, err := pebble.Open(filepath.Join(directory, "rows", "base"), &pebble.Options{DisableWAL: true})
	if err != nil {
		return err
	}
	iterator := must(base.NewIter(nil))
	if !iterator.First() {
		return errors.New("the node has no copied row")
	}
	return errors.Join(base.Delete(iterator.Key(), pebble.NoSync), iterator.Close(), base.Flush(), base.Close())
}

// restartCleanly stops the cluster, so that no replica replays a chunk, and calls edit with each directory of role.
func (s *recoverySession) restartCleanly(edit func(directory string) error, role config.Role) {
	s.require(s.cluster.Stop(s.Context()))
	for _, node := range s.cluster.Config.ListNodes(role) {
		s.require(edit(s.cluster.FindNode(node.Name).DataDirectory))
	}
	s.require(s.cluster.Start(s.Context()))
	s.runCommands("wait --until caught-up --timeout 60s")
}

// importSavedWrites does what the command in docs/recovery.md does, and deletes the files.
func (s *recoverySession) importSavedWrites(operation string) {
	var rows []byte
	for _, directory := range s.listLostWriteDirectories() {
		for _, path := range must(filepath.Glob(filepath.Join(directory, "*.jsonl"))) {
			for line := range strings.Lines(string(must(os.ReadFile(path)))) {
				var write struct {
					Operation string
					Row       json.RawMessage
				}
				if s.require(json.Unmarshal([]byte(line), &write)); write.Operation == operation {
					rows = append(append(rows, write.Row...), '\n')
				}
			}
			s.require(os.Remove(path))
		}
	}
	path := filepath.Join(s.TempDir(), "saved.jsonl")
	s.require(os.WriteFile(path, rows, 0o600))
	s.runCommands("import " + path)
}

func TestRepairsSaveARowThatTheWriteSideHasLost(t *testing.T) {
	s := startRecoverySession(t)
	s.runCommands("cutover")
	s.restartCleanly(deleteFirstCopiedRow, config.RoleShard)
	s.run(1, "extra", "verify")
	s.run(0, "Saved 1 rows that the write side lacks", "verify --repair")
	s.requireSavedWrites("repair_total", map[string]int{"put first": 1})
	s.requireSavedWrites("repair_search", map[string]int{"partial_put first": 1})
	s.waitForProblemText("has lost acknowledged writes")
	s.importSavedWrites("put")
	s.requireRows(map[string]int{"first": 50})

	s.restartCleanly(deleteFirstCopiedRow, config.RoleShard)
	s.run(0, "Rows that the write side lacks are saved in", "rebuild total")
	s.requireSavedWrites("uncertain_total", map[string]int{"possible_put first": 1})
	s.importSavedWrites("possible_put")
	s.requireRows(map[string]int{"first": 50})
}

func TestRollbackAndRepairReturnARowThatAShardHasLost(t *testing.T) {
	s := startRecoverySession(t)
	s.runCommands("cutover")
	s.restartCleanly(deleteFirstCopiedRow, config.RoleShard)
	s.runCommands("rollback")
	s.run(0, "3 repaired", "verify --repair")
	s.runCommands("cutover")
	s.requireRows(map[string]int{"first": 50})
	s.requireSavedWrites("", map[string]int{})
}

func TestRepairAndRebuildOnPostgreSQLSaveRowsThatTheWriteSideLacks(t *testing.T) {
	session, source, shards := startSessionOnPostgreSQL(t)
	s := &recoverySession{session: session}
	source.runSQL("UPDATE shipments SET status = 'first'")
	s.runCommands("start", "wait --until ready", "cutover", "rollback", "wait --until caught-up")
	// The transaction is marked as a replicated one, so that it passes the fence and the streams skip it.
	marker := "SET tablesplit.writer = on; SELECT pg_logical_emit_message(true, message_prefix, 'R') FROM " +
		source.runSQL("SELECT nspname FROM pg_namespace WHERE nspname LIKE 'tablesplit%'") + ".store; "
	plantRow := func(id string) {
		shards[0].runSQL(marker + "INSERT INTO shipments (shipment_id, account_id, status) " +
			"SELECT " + id + ", min(account_id), 'unlogged' FROM shipments")
	}
	plantRow("200")
	s.run(0, "Saved 1 rows that the write side lacks", "verify --repair")
	s.importSavedWrites("put")
	s.requireRows(map[string]int{"first": 100, "unlogged": 1})

	plantRow("201")
	s.run(0, "Rows that the write side lacks are saved in", "rebuild shard/0")
	s.requireSavedWrites("uncertain_shard-0", map[string]int{"possible_put unlogged": 1})
	s.importSavedWrites("possible_put")
	s.requireRows(map[string]int{"first": 100, "unlogged": 2})

	s.run(0, "", "wait --until caught-up")
	otherAccount := shards[1].runSQL("SELECT min(account_id) FROM shipments")
	shards[0].runSQL(marker + "INSERT INTO shipments (shipment_id, account_id) VALUES (202, " + otherAccount + ")")
	s.run(1, "misplaced", "verify --repair")
	s.run(0, "of shard 1 in shard/0 (misplaced)", "status")
	s.run(1, "belongs to shard 1", "rebuild shard/0")
	if count := shards[0].runSQL("SELECT count(*) FROM shipments WHERE shipment_id = 202"); count != "1" {
		t.Fatalf("shard 0 has %s rows with shipment_id 202 after the refused rebuild, expected 1", count)
	}
}

func TestLostDeleteIsSavedAfterItsTombstoneIsCollected(t *testing.T) {
	s := startRecoverySession(t)
	s.cluster.Config.TombstoneAge = 200 * time.Millisecond
	s.require(s.cluster.Config.Save())
	s.restartCleanly(backUpDisk, config.RoleSource)
	must(s.connect(s.cluster.Config).Delete(t.Context(), client.Row{"shipment_id": 1, "account_id": 1}))
	s.runCommands("wait --until caught-up --timeout 60s")
	token := must(s.cluster.Config.ReadAdminToken())
	for _, node := range s.cluster.Config.ListNodes(config.RoleShard) {
		s.waitUntil(node.Name+" has collected the tombstone", func() bool {
			_, text := s.sendRequest(token, "GET", s.cluster.Config.GetHTTPURL(&node)+"/metrics", "")
			return strings.Contains(text, "\ntablesplit_rowstore_collected_tombstones_total 1\n")
		})
	}
	s.editDisks(restoreDisk, config.RoleSource)
	s.waitForProblemText("has lost acknowledged writes")
	s.runCommands("wait --until caught-up --timeout 60s")
	s.requireRows(map[string]int{"first": 50})
	s.requireSavedWrites("shard", map[string]int{})
	s.requireSavedWrites("repair_shard", map[string]int{"possible_delete": 1})
}

// addCombinedCopy restarts the cluster with a combined copy, and returns its database.
func (s *recoverySession) addCombinedCopy(t *testing.T) sqlDatabase {
	// The other cluster only provides a PostgreSQL server.
	other := startSmallSession(t, 1, true).cluster.Config
	database := other.PostgreSQL.Shards[0]
	database.PasswordFile = other.ResolvePath(database.PasswordFile)
	settings := must(config.Load(s.cluster.Config.Path))
	settings.CombinedCopies = []config.CombinedCopy{{Name: "bi", Database: database}}
	s.require(settings.Save())
	s.require(s.cluster.Stop(t.Context()))
	s.require(s.cluster.Start(t.Context()))
	return sqlDatabase{s.session, must(other.ResolveURL(database))}
}

func TestWritesThatOnlyExternalSinksHaveAreSaved(t *testing.T) {
	s := &recoverySession{session: startSessionOnOpenSearch(t)}
	s.addCombinedCopy(t)
	s.insertRound("first", 50)
	s.runCommands("start", "wait --until ready")
	s.editDisks(backUpDisk, config.RoleSource, config.RoleShard)
	s.insertRound("later", 20)
	must(s.connect(s.cluster.Config).Delete(t.Context(), client.Row{"shipment_id": 1, "account_id": 1}))
	s.runCommands("wait --until caught-up --timeout 60s")
	s.editDisks(restoreDisk, config.RoleSource, config.RoleShard)
	s.runCommands("wait --until caught-up --timeout 60s")
	s.requireRows(map[string]int{"first": 50})
	s.requireSavedWrites("copy", map[string]int{"put later": 20, "delete": 1})
	s.requireSavedWrites("search", map[string]int{"partial_put later": 20, "delete": 1})
}

func TestReplicaThatLostRowsUnderTheFirstReleaseIsRebuiltBeforeItServes(t *testing.T) {
	s := startRecoverySession(t)
	s.runCommands("cutover")
	damaged := s.cluster.FindNode("shard-0").DataDirectory
	s.restartCleanly(func(directory string) error {
		if directory == damaged {
			s.require(deleteFirstCopiedRow(directory))
		}
		// The first release did not write this file.
		return os.Remove(filepath.Join(directory, "rows", "progress"))
	}, config.RoleShard)
	for range 6 {
		if count := strings.Count(s.run(0, "", "export --from shards"), "\n"); count != s.rowCount {
			t.Fatalf("the shards export %d rows, expected %d", count, s.rowCount)
		}
	}
	s.requireRows(map[string]int{"first": 50})
}

// copySourceServer restarts the source's server, and meanwhile copies its data directory between two suffixes.
func (s *recoverySession) copySourceServer(fromSuffix, toSuffix string) {
	server := s.cluster.Config.PostgreSQL.LocalServers[0]
	directory := s.cluster.Config.ResolvePath(server.DataDirectory)
	from, to := directory+fromSuffix, directory+toSuffix
	s.require(s.cluster.KillNodes(server.Name))
	// cp keeps the owner and the modes that the server requires.
	s.require(errors.Join(os.RemoveAll(to), exec.Command("cp", "-a", from, to).Run()))
	s.require(s.cluster.Start(s.Context()))
}

func TestIndexSavesTheWritesThatARestoredPostgreSQLSourceHasLost(t *testing.T) {
	session, source, _ := startSessionOnPostgreSQL(t)
	s := &recoverySession{session: session}
	s.runCommands("start", "wait --until ready")
	s.copySourceServer("", ".backup")
	source.runSQL("UPDATE shipments SET status = 'later' WHERE shipment_id <= 5")
	s.waitForIndexedRows("later", 5)
	s.copySourceServer(".backup", "")
	s.waitForProblemText("has lost acknowledged writes")
	s.waitForIndexedRows("later", 0)
	// Each partition has a file of its own, which precedes its repair.
	s.requireSavedWrites("search", map[string]int{"partial_put later": 5})
}
