package operator

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tablesplit/tablesplit/internal/cli/localcluster"
	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/server/admin"
)

func (s *session) assertVerifiedRowCount(expected int64) {
	s.Helper()
	s.run(0, "is ready", "wait --until ready")
	if summary := s.getStatus().LastVerify; summary == nil || !summary.HasPassed || summary.RowCount != expected {
		s.Fatalf("the last verify is %+v, expected a passed one of %d rows", summary, expected)
	}
}

func TestVerificationFollowsTheCopyAndSurvivesARestart(t *testing.T) {
	const rowCount = 40000
	s := startSession(t, localcluster.Options{GenerateOptions: config.GenerateOptions{Shards: 4}})
	s.runCommands("import "+s.writeRows(rowCount), "throttle --rows-per-second 200", "start")
	getVerifiedRowCount := func() int64 { return s.getStatus().Verification.RowCount }
	s.waitUntil("rows are verified during the copy", func() bool { return getVerifiedRowCount() > 0 })
	s.run(1, "wait --until ready", "cutover")
	s.runCommands("pause copy")
	savedRowCount := getVerifiedRowCount()
	s.killRole(config.RoleSplitter)()
	if actual := getVerifiedRowCount(); actual < savedRowCount {
		t.Fatalf("%d rows are verified after the restart, expected at least %d", actual, savedRowCount)
	}
	s.runCommands("resume copy", "throttle --rows-per-second 0")
	s.assertVerifiedRowCount(rowCount)
	if audit := s.run(0, "", "audit"); strings.Contains(audit, "void verify") {
		t.Fatalf("the verification started again:\n%s", audit)
	}

	s.runCommands("rebuild shard/1")
	s.run(1, "needs a passed", "cutover")
	if phase := s.getStatus().Phase; phase != admin.PhaseCopied {
		t.Fatalf("the phase after a rebuild is %s, expected %s", phase, admin.PhaseCopied)
	}
	s.assertVerifiedRowCount(rowCount)
	s.runCommands("cutover")
}

func TestPostgreSQLSplitIsReadyWithoutAVerifyCommand(t *testing.T) {
	s, source, shards := startSessionOnPostgreSQL(t)
	s.runCommands("start")
	s.assertVerifiedRowCount(100)
	source.assertValue("SELECT count(*) FROM shipments", "100")
	s.runCommands("rebuild search")
	// A rewrite of the table fires no trigger, so the fence does not refuse it.
	shards[0].runSQL("ALTER TABLE shipments ALTER status TYPE text USING 'damaged'")
	s.run(1, "in shard/0 on primary", "wait --until ready")
	s.run(1, "found differences", "cutover")
}

func TestRollbackIsRefusedWhileTheTotalTableIsKnownToDiffer(t *testing.T) {
	s, source, shards := startSessionOnPostgreSQL(t)
	assertRollbackSafety := func(expected bool) {
		t.Helper()
		s.waitUntil("status has assessed the rollback", func() bool {
			rollback := s.getStatus().Rollback
			isRefused := strings.Contains(rollback.Reason, "found differences")
			if expected && isRefused || !expected && rollback.IsSafe {
				t.Fatalf("the rollback is %+v, expected IsSafe = %t", rollback, expected)
			}
			return isRefused || rollback.IsSafe
		})
	}
	s.runCommands("start", "wait --until ready", "cutover --shards 0")
	// The transaction is marked as a replicated one, so that it passes the fence and the streams skip it.
	damage := "SET tablesplit.writer = on; SELECT pg_logical_emit_message(true, message_prefix, 'R') FROM " +
		source.runSQL("SELECT nspname FROM pg_namespace WHERE nspname LIKE 'tablesplit%'") + ".store; " +
		"UPDATE shipments SET status = 'damaged'"
	shards[1].runSQL(damage)
	s.run(1, "shard/1", "verify")
	assertRollbackSafety(true)

	s.runCommands("verify --repair", "cutover")
	source.runSQL(damage)
	s.run(1, "in total", "verify")
	assertRollbackSafety(false)
	s.run(1, "found differences", "rollback")
	// A rebuild voids the verify, and its own verification then finds the same rows.
	s.runCommands("rebuild search")
	assertRollbackSafety(false)
	s.run(1, "in total", "wait --until ready")
	assertRollbackSafety(false)

	s.runCommands("verify --repair", "rollback")
	source.assertValue("SELECT count(*) FROM shipments WHERE status = 'damaged'", "0")

	// No verification runs while a sink is paused.
	s.runCommands("cutover")
	source.runSQL(damage)
	s.run(1, "in total", "verify")
	s.runCommands("pause search", "rebuild total")
	assertRollbackSafety(true)
	source.assertValue("SELECT count(*) FROM shipments WHERE status IS NULL", "100")
}

func TestSplitAfterAnAbortScansEachRowOnce(t *testing.T) {
	const rowCount = 1000
	s := startSession(t, localcluster.Options{GenerateOptions: config.GenerateOptions{Shards: 2}})
	rows := []byte("shipment_id,account_id,details\n")
	for id := range rowCount {
		rows = fmt.Appendf(rows, "%d,%[1]d,%s\n", id, strings.Repeat("x", 20<<10))
	}
	path := filepath.Join(t.TempDir(), "rows.csv")
	s.requireNoError(os.WriteFile(path, rows, 0o600))
	s.runCommands("import "+path, "start", "wait --until copied", "abort", "start")
	s.assertVerifiedRowCount(rowCount)
	if progress := s.getStatus().Copy; progress.RecopiedRowCount != 0 {
		t.Fatalf("the progress is %+v, expected no recopied row", progress)
	}
}

// The source's reader can be on a node that runs no statement between an abort and the next start.
func TestPostgreSQLSplitStartsRightAfterAnAbort(t *testing.T) {
	s, _, _ := startSessionOnPostgreSQL(t)
	for range 5 {
		s.runCommands("start", "wait --until ready --timeout 60s", "abort")
	}
}
