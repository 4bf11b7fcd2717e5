package operator

import (
	"os"
	"testing"

	"github.com/tablesplit/tablesplit/client"
	"github.com/tablesplit/tablesplit/internal/cluster/config"
)

func (s *recoverySession) restartSplit() {
	s.Helper()
	s.runCommands("start", "wait --until ready --timeout 60s")
}

func TestRestoredSourceStaysTheWriteSideOfASplitWithoutACutover(t *testing.T) {
	t.Parallel()
	for name, endFirstSplit := range map[string]func(*recoverySession){
		"after a rollback": func(s *recoverySession) { s.runCommands("cutover", "rollback", "abort") },
		"on new shard disks": func(s *recoverySession) {
			s.runCommands("cutover", "rollback", "abort")
			s.editDisks(os.RemoveAll, config.RoleShard)
		},
		"after an abort that the shards lost": func(s *recoverySession) {
			s.editDisks(backUpDisk, config.RoleShard)
			s.runCommands("abort")
			s.editDisks(restoreDisk, config.RoleShard)
			s.waitForRepeatedCommand("abort")
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := startRecoverySession(t)
			endFirstSplit(s)
			s.restartSplit()
			s.editDisks(backUpDisk, config.RoleSource)
			s.insertRound("mistake", 20)
			s.runCommands("wait --until ready --timeout 60s")
			s.editDisks(restoreDisk, config.RoleSource)
			s.runCommands("wait --until caught-up --timeout 60s")
			s.requireWriteSide(s.connect(s.cluster.Config), client.Total)
			s.requireRows(map[string]int{"first": 50})
			s.requireSavedWrites("shard", map[string]int{"put mistake": 20})
		})
	}
}

func TestRestoreFromAroundAnAbortContinuesTheSecondSplit(t *testing.T) {
	s := startRecoverySession(t)
	restoreController := s.backUpNodes(config.RoleController)
	s.runCommands("abort")
	s.editDisks(backUpDisk, config.RoleSource)
	s.restartSplit()
	s.insertRound("later", 20)
	s.runCommands("wait --until caught-up --timeout 60s")
	s.require(s.cluster.Stop(s.Context()))
	for _, name := range s.listNodeNames(config.RoleSource) {
		s.require(restoreDisk(s.cluster.FindNode(name).DataDirectory))
	}
	restoreController()
	s.waitForRepeatedCommand("start")
	s.runCommands("wait --until caught-up --timeout 60s")
	s.requireSavedWrites("shard", map[string]int{"put later": 20})
}

func TestCommandsSaveTheLostWritesOfAPausedSink(t *testing.T) {
	t.Parallel()
	for name, commandLines := range map[string][]string{
		"rebuild": {"rebuild shard/0 --detach", "rebuild shard/1 --detach", "rebuild search --detach"}, "abort": {"abort"},
	} {
		t.Run(name, func(t *testing.T) {
			s := startRecoverySession(t)
			s.editDisks(backUpDisk, config.RoleSource)
			s.insertRound("later", 20)
			s.runCommands("wait --until caught-up --timeout 60s", "pause shard/0", "pause shard/1", "pause search")
			s.editDisks(restoreDisk, config.RoleSource)
			s.runCommands(commandLines...)
			s.requireSavedWrites("shard", map[string]int{"put later": 20})
			s.requireSavedWrites("search", map[string]int{"partial_put later": 20})
		})
	}
}

func TestWritesThatATakeoverKeptAreNotReportedAsLost(t *testing.T) {
	s := startRecoverySession(t)
	s.runCommands("cutover")
	s.editDisks(backUpDisk, config.RoleShard)
	s.insertRound("kept", 20)
	s.runCommands("wait --until caught-up --timeout 60s")
	s.editDisks(backUpDisk, config.RoleSource)
	s.editDisks(restoreDisk, config.RoleShard)
	s.runCommands("wait --until caught-up --timeout 60s")
	s.requireRows(map[string]int{"first": 50, "kept": 20})
	s.runCommands("wait --until ready --timeout 60s", "cutover")
	s.editDisks(restoreDisk, config.RoleSource)
	s.runCommands("wait --until caught-up --timeout 60s")
	s.requireSavedWrites("total", map[string]int{})
}
