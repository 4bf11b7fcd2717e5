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
	s.editDisks(backUpDisk, config.RoleShard, config.RoleController)
	s.insertRound("discarded", 30)
	s.runCommands("wait --until caught-up --timeout 60s")
	// The shards serve only if no running node remembers the total table's later writes.
	restored := slices.Concat(s.listNodeNames(config.RoleShard), s.listNodeNames(config.RoleController))
	restarted := slices.Concat(
		restored, s.listNodeNames(config.RoleSplitter), s.listNodeNames(config.RoleSearch), s.listNodeNames(config.RoleGateway))
	s.require(s.cluster.KillNodes(slices.Concat(restarted, s.listNodeNames(config.RoleSource))...))
	for _, name := range restored {
		s.require(restoreDisk(s.cluster.FindNode(name).DataDirectory))
	}
	s.startNamedNodes(restarted...)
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

// waitUntilShardsReport returns once each shard's confirmation has failed with reason.
func (s *recoverySession) waitUntilShardsReport(reason string) {
	s.Helper()
	for _, text := range []string{"shard/0 " + reason, "shard/1 " + reason} {
		s.waitUntil(text, func() bool { return len(s.cluster.FindLogLines(text)) > 0 })
	}
}

func TestRestoredFinishedShardWaitsForTheTotalTableWithItsLaterWrites(t *testing.T) {
	s := startRecoverySession(t)
	s.runCommands("cutover", "finish --yes")
	s.editDisks(backUpDisk, config.RoleShard)
	// The reader sends the second round only after it has the acknowledgement of the first.
	for range 2 {
		s.insertRound("later", 15)
		s.runCommands("wait --until caught-up --timeout 60s")
	}
	s.require(s.cluster.KillNodes(s.listNodeNames(config.RoleSource)...))
	s.restoreNodes(config.RoleShard)
	s.waitUntilShardsReport("lacks writes that the total table has")
	s.require(s.cluster.Start(t.Context()))
	s.runCommands("wait --until caught-up --timeout 60s")
	s.requireRows(map[string]int{"first": 50, "later": 30})
}
