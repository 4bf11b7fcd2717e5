package operator

import (
	"strings"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/client"
	"github.com/tablesplit/tablesplit/internal/cluster/config"
)

// This is expected to fail: see journal/evidence-of-lost-rows.md.
func TestKnownBugCutoverMissesARowThatWasLostAfterTheVerification(t *testing.T) {
	s := startRecoverySession(t)
	s.restartCleanly(deleteFirstCopiedRow, config.RoleShard)
	s.runCommands("cutover")
	if count := strings.Count(s.run(0, "", "export --from shards"), "\n"); count != s.rowCount-1 {
		t.Fatalf("the shards export %d of %d rows: if the bug is fixed, make this a regular test", count, s.rowCount)
	}
}

// This is expected to fail: see journal/evidence-of-lost-rows.md.
func TestKnownBugCombinedCopyDoesNotSaveACollectedDelete(t *testing.T) {
	s := &recoverySession{session: startSmallSession(t, 1, false)}
	s.cluster.Config.TombstoneAge = 200 * time.Millisecond
	s.require(s.cluster.Config.Save())
	combinedCopy := s.addCombinedCopy(t)
	s.insertRound("first", 50)
	s.runCommands("start", "wait --until ready")
	s.editDisks(backUpDisk, config.RoleSource, config.RoleShard)
	must(s.connect(s.cluster.Config).Delete(t.Context(), client.Row{"shipment_id": 1, "account_id": 1}))
	s.runCommands("wait --until caught-up --timeout 60s")
	metadata := combinedCopy.runSQL("SELECT nspname FROM pg_namespace WHERE nspname LIKE 'tablesplit%'")
	s.waitUntil("the combined copy has collected the tombstone", func() bool {
		return combinedCopy.runSQL("SELECT count(deleted_at) FROM "+metadata+".row_version") == "0"
	})
	s.editDisks(restoreDisk, config.RoleSource, config.RoleShard)
	s.runCommands("wait --until caught-up --timeout 60s")
	s.requireRows(map[string]int{"first": 50})
	// Both should have a delete.
	s.requireSavedWrites("copy", map[string]int{})
	s.requireSavedWrites("repair_copy", map[string]int{})
}
