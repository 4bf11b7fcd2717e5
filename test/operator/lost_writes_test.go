package operator

import (
	"encoding/json"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tablesplit/tablesplit/client"
	"github.com/tablesplit/tablesplit/internal/cluster/config"
)

func (s *recoverySession) listLostWriteDirectories() (directories []string) {
	for _, name := range s.listNodeNames(config.RoleSplitter) {
		directories = append(directories, filepath.Join(s.cluster.FindNode(name).DataDirectory, "lost-writes"))
	}
	return directories
}

// requireSavedWrites compares the number of distinct writes, by operation and status, in the files of the sinks with namePrefix.
func (s *recoverySession) requireSavedWrites(namePrefix string, expected map[string]int) {
	s.Helper()
	counts, isCounted := map[string]int{}, map[string]bool{}
	for _, directory := range s.listLostWriteDirectories() {
		for _, path := range must(filepath.Glob(filepath.Join(directory, namePrefix+"*.jsonl"))) {
			for line := range strings.Lines(string(must(os.ReadFile(path)))) {
				if isCounted[line] {
					continue
				}
				isCounted[line] = true
				var write struct {
					Operation string
					Row       struct{ Status string }
				}
				s.require(json.Unmarshal([]byte(line), &write))
				counts[strings.TrimSpace(write.Operation+" "+write.Row.Status)]++
			}
		}
	}
	if !maps.Equal(counts, expected) {
		s.Fatalf("the saved writes of %s are %v, expected %v", namePrefix, counts, expected)
	}
}

func (s *recoverySession) waitForProblemText(text string) {
	s.Helper()
	s.waitUntil("status reports "+text, func() bool {
		return slices.ContainsFunc(s.getStatus().Problems, func(problem string) bool { return strings.Contains(problem, text) })
	})
}

func TestLaterWritesAreSavedBeforeARestoredSourceRevertsThem(t *testing.T) {
	s := startRecoverySession(t)
	s.editDisks(backUpDisk, config.RoleSource)
	s.insertRound("later", 30)
	must(s.connect(s.cluster.Config).Delete(t.Context(), client.Row{"shipment_id": 1, "account_id": 1}))
	s.runCommands("wait --until caught-up --timeout 60s")
	// A regular file with the directory's name makes the save fail.
	for _, directory := range s.listLostWriteDirectories() {
		s.require(os.RemoveAll(directory))
		s.require(os.WriteFile(directory, nil, 0o600))
	}
	s.editDisks(restoreDisk, config.RoleSource)
	s.waitForProblemText("save the writes that the write side has lost")
	if count := strings.Count(s.run(0, "", "export --from shards"), `"later"`); count != 30 {
		t.Fatalf("the shards have %d unsaved rows, expected 30", count)
	}
	for _, directory := range s.listLostWriteDirectories() {
		s.require(os.Remove(directory))
	}
	s.runCommands("wait --until caught-up --timeout 60s")
	s.requireRows(map[string]int{"first": 50})
	s.requireSavedWrites("shard", map[string]int{"put later": 30, "delete": 1})
	s.requireSavedWrites("search", map[string]int{"partial_put later": 30, "delete": 1})
	s.waitForProblemText("has lost acknowledged writes")
}

func TestWritesOfAnEpochThatBothTablesLostAreSaved(t *testing.T) {
	s := startRecoverySession(t)
	s.editDisks(backUpDisk, config.RoleSource, config.RoleShard)
	s.insertRound("before", 10)
	s.runCommands("wait --until ready --timeout 60s", "cutover")
	s.insertRound("after", 20)
	s.runCommands("wait --until caught-up --timeout 60s")
	s.editDisks(restoreDisk, config.RoleSource, config.RoleShard)
	s.runCommands("wait --until caught-up --timeout 60s")
	s.requireRows(map[string]int{"first": 50})
	s.requireSavedWrites("search", map[string]int{"partial_put before": 10, "partial_put after": 20})
}

func TestWritesThatOnlyTheIndexHasAreSavedAtATakeover(t *testing.T) {
	s := startRecoverySession(t)
	s.runCommands("cutover")
	s.editDisks(backUpDisk, config.RoleShard)
	s.insertRound("kept", 20)
	s.runCommands("wait --until caught-up --timeout 60s")
	s.require(s.cluster.KillNodes(s.listNodeNames(config.RoleSource)...))
	s.insertRound("indexed", 10)
	s.waitUntil("the index has every row", func() bool {
		output, err := s.runProgram(executable, 0, "", "export --from search")
		return err == nil && strings.Count(output, "\n") == s.rowCount
	})
	s.editDisks(restoreDisk, config.RoleShard)
	s.runCommands("wait --until caught-up --timeout 60s")
	s.requireRows(map[string]int{"first": 50, "kept": 20})
	s.requireSavedWrites("search", map[string]int{"partial_put indexed": 10})
}

func TestIndexAppliesATakeoverWhileThePreviousWriteSideIsDown(t *testing.T) {
	s := startRecoverySession(t)
	s.runCommands("cutover")
	s.editDisks(backUpDisk, config.RoleShard)
	s.insertRound("kept", 20)
	s.runCommands("wait --until caught-up --timeout 60s")
	s.require(s.cluster.KillNodes(s.listNodeNames(config.RoleSource)...))
	s.insertRound("indexed", 10)
	s.waitForIndexedRows("indexed", 10)
	s.runCommands("pause search")
	s.editDisks(restoreDisk, config.RoleShard)
	s.insertRound("taken", 20)
	s.require(s.cluster.KillNodes(s.listNodeNames(config.RoleShard)...))
	s.runCommands("resume search")
	s.waitForIndexedRows("taken", 20)
	s.requireSavedWrites("search", map[string]int{"partial_put indexed": 10})
}

func (s *recoverySession) waitForIndexedRows(round string, rowCount int) {
	s.Helper()
	s.waitUntil("the index has the rows of round "+round, func() bool {
		output, err := s.runProgram(executable, 0, "", "export --from search")
		return err == nil && strings.Count(output, `"`+round+`"`) == rowCount
	})
}
