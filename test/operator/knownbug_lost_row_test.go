package operator

import (
	"strings"
	"testing"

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
