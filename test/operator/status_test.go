package operator

import (
	"strings"
	"testing"

	"github.com/tablesplit/tablesplit/internal/server/admin"
)

func TestPhaseIsUnknownWhileNeitherTableAnswers(t *testing.T) {
	s := startSmallSession(t, 1, false)
	s.runCommands("start", "wait --until ready", "cutover")
	s.requireNoError(s.cluster.KillNodes("source-0", "source-1", "shard-0", "shard-1"))
	var status admin.Status
	s.waitUntil("no table answers", func() bool {
		status = s.getStatus()
		return status.Shards[0].WriteSide == admin.WriteSideUnknown
	})
	if status.Phase != "unknown" || !strings.Contains(status.Rollback.Reason, "neither table") {
		t.Fatalf("the phase is %s, and the rollback is %+v", status.Phase, status.Rollback)
	}
}

func TestGroupThatLacksReplicasIsAProblem(t *testing.T) {
	s := startSmallSession(t, 1, false)
	s.runCommands("import " + s.writeRows(10))
	s.requireNoError(s.cluster.KillNodes("source-1", "source-2"))
	s.waitUntil("the recovery succeeds", func() bool {
		_, err := s.runProgram(executable, 0, "", "cluster recover total --accept-data-loss")
		return err == nil
	})
	s.runCommands("cluster drain source-1", "cluster drain source-2", "cluster remove source-1", "cluster remove source-2")
	s.run(0, "total has 1 of 3 replicas", "status")
	s.run(1, "total has 1 of 3 replicas", "check")
}
