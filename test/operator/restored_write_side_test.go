package operator

import (
	"slices"
	"strings"
	"testing"

	"github.com/tablesplit/tablesplit/client"
	"github.com/tablesplit/tablesplit/internal/cluster/config"
)

// restoreNodes starts the nodes of role from their backups, and does not wait until they are ready.
func (s *recoverySession) restoreNodes(role config.Role) {
	s.Helper()
	s.require(s.cluster.KillNodes(s.listNodeNames(role)...))
	for _, name := range s.listNodeNames(role) {
		s.require(restoreDisk(s.cluster.FindNode(name).DataDirectory))
		s.startNamedNodes(name)
	}
}

// acceptLoss repeats `cluster recover` until group has restarted.
func (s *recoverySession) acceptLoss(group string) {
	s.Helper()
	s.waitUntil(group+" awaits its comparison", func() bool {
		_, err := s.runProgram(executable, 1, "has not been compared", "cluster recover "+group)
		return err == nil
	})
	s.run(0, "", "cluster recover "+group+" --accept-data-loss")
}

func TestRestoredWriteSideLosesNoWriteThatTheOtherTableHas(t *testing.T) {
	s := startRecoverySession(t)
	connection := s.connect(s.cluster.Config)
	s.runCommands("cutover")
	rowCounts := map[string]int{"first": 50}
	for i, role := range []config.Role{config.RoleShard, config.RoleSource} {
		s.editDisks(backUpDisk, role)
		rowCounts[string(role)] = 30
		s.insertRound(string(role), 30)
		s.runCommands("wait --until caught-up --timeout 60s")
		s.editDisks(restoreDisk, role)
		s.runCommands("wait --until caught-up --timeout 60s")
		s.requireRows(rowCounts)
		s.requireWriteSide(connection, []client.Copy{client.Total, client.Shards}[i])
	}
}

func TestDivergedTablesKeepTheirWritesUntilTheLossIsAccepted(t *testing.T) {
	s := startRecoverySession(t)
	s.runCommands("cutover", "finish --yes")
	s.run(1, "needs no forced recovery", "cluster recover shard/0 --accept-data-loss")
	s.editDisks(backUpDisk, config.RoleShard)
	s.insertRound("discarded", 30)
	s.runCommands("wait --until caught-up --timeout 60s")
	s.require(s.cluster.KillNodes(s.listNodeNames(config.RoleSource)...))
	s.restoreNodes(config.RoleShard)
	s.insertRound("uncompared", 30)
	s.startNamedNodes(s.listNodeNames(config.RoleSource)...)
	s.waitUntil("status reports both shards", func() bool {
		return slices.ContainsFunc(s.getStatus().Problems, func(problem string) bool {
			return strings.Contains(problem, "`tablesplit cluster recover shard/0 --accept-data-loss` (and 1 more")
		})
	})
	s.acceptLoss("shard/0")
	s.acceptLoss("shard/1")
	s.require(s.cluster.Start(t.Context()))
	s.runCommands("wait --until caught-up --timeout 60s")
	s.requireRows(map[string]int{"first": 50, "uncompared": 30})
}
