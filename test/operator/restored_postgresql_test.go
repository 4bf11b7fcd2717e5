package operator

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/client"
	"github.com/tablesplit/tablesplit/internal/cluster/config"
)

const selectStatusDefault = "SELECT column_default FROM information_schema.columns WHERE table_name = 'shipments' AND column_name = 'status'"

// backUpDuringMigration restarts every node, and copies the controllers' disks, before a migration has run its SQL.
func (d sqlDatabase) backUpDuringMigration() (restoreNodes func()) {
	locker := must(pgx.Connect(d.Context(), d.url))
	must(locker.Exec(d.Context(), "BEGIN; LOCK shipments IN ACCESS SHARE MODE"))
	d.abandonCommand("migrate " + d.writeSQL("ALTER TABLE shipments ALTER status SET DEFAULT 'first'"))
	d.killRole(config.RoleSplitter)
	d.requireNoError(locker.Close(d.Context()))
	return d.backUpNodes(config.RoleController)
}

func (s *session) waitForMigration() {
	s.waitUntil("the migration ends", func() bool {
		status := s.getStatus()
		return status.Copy.Node != "" && !strings.Contains(status.NextStep, "is not complete")
	})
}

func TestRestoredControllerDoesNotRunAnOldMigrationAgain(t *testing.T) {
	s, source, _ := startSessionOnPostgreSQL(t)
	s.runCommands("start", "wait --until ready")
	s.assertOldMigrationIsNotRepeated(source)
}

func TestRestoredControllerDoesNotRunAnOldMigrationAgainBeforeTheStart(t *testing.T) {
	s, source, _ := startSessionOnPostgreSQL(t)
	s.assertOldMigrationIsNotRepeated(source)
	s.runCommands("start", "wait --until ready", "abort")
}

func (s *session) assertOldMigrationIsNotRepeated(source sqlDatabase) {
	restoreNodes := source.backUpDuringMigration()
	s.waitUntil("the migration continues after the restart", func() bool {
		value, _ := source.trySQL(selectStatusDefault)
		return value == "'first'::text"
	})
	s.runCommands("migrate " + s.writeSQL("ALTER TABLE shipments ALTER status SET DEFAULT 'second'"))
	restoreNodes()
	s.waitForMigration()
	source.assertValue(selectStatusDefault, "'second'::text")
	s.run(0, "the stores have seen a later command", "audit")
}

func TestRestoredNodesAdoptTheMigrationsOfTheSource(t *testing.T) {
	s, _, _ := startSessionOnPostgreSQL(t)
	s.runCommands("start", "wait --until ready", "cutover")
	restoreNodes := s.backUpNodes(config.RoleController, config.RoleSplitter, config.RoleGateway, config.RoleSearch)
	s.runCommands("migrate "+s.writeSQL("ALTER TABLE shipments DROP details"), "migrate "+s.writeSQL("ALTER TABLE shipments ADD note text"))
	restoreNodes()
	s.run(0, "revision 2", "migrate")
	s.callGateway(http.MethodPut, "/v1/rows/1/1", `{"note": "fragile"}`)
	s.runCommands("wait --until caught-up", "verify", "rollback")
	s.assertResponse(http.MethodGet, "/v1/rows/1/1", "", `"note":"fragile"`)
}

func TestRestoredControllerDoesNotUndoAnAbortOnPostgreSQL(t *testing.T) {
	s, source, _ := startSessionOnPostgreSQL(t)
	s.runCommands("start", "wait --until ready")
	restoreNodes := s.backUpNodes(config.RoleController)
	s.runCommands("abort")
	restoreNodes()
	s.waitForRepeatedCommand("abort")
	source.assertNothingInstalled()
}

func TestNodesFromBeforeTheStartAdoptTheMigrationsOfTheSource(t *testing.T) {
	s, _, _ := startSessionOnPostgreSQL(t)
	restoreNodes := s.backUpNodes(config.RoleController, config.RoleSplitter, config.RoleGateway, config.RoleSearch)
	s.runCommands("start", "wait --until ready", "cutover")
	s.runCommands("migrate "+s.writeSQL("ALTER TABLE shipments DROP details"), "migrate "+s.writeSQL("ALTER TABLE shipments ADD note text"))
	restoreNodes()
	s.waitForRepeatedCommand("start")
	s.callGateway(http.MethodPut, "/v1/rows/1/1", `{"note": "fragile"}`)
	s.runCommands("wait --until ready", "rollback")
}

func TestShardThatLostAMigrationGetsItsIndexAgain(t *testing.T) {
	s, source, shards := startSessionOnPostgreSQL(t)
	s.runCommands("start", "wait --until ready", "cutover",
		"migrate "+s.writeSQL("CREATE UNIQUE INDEX by_tracking_number ON shipments (account_id, tracking_number)"))
	// This is what a restore from before the migration leaves.
	metadata := source.runSQL("SELECT nspname FROM pg_namespace WHERE nspname LIKE 'tablesplit%'")
	shards[0].runSQL("DROP INDEX by_tracking_number; DELETE FROM " + metadata + ".migration_count")
	s.waitForRepeatedCommand("migrate")
	shards[0].assertValue("SELECT indisvalid FROM pg_index WHERE indexrelid = to_regclass('by_tracking_number')", "t")
}

// startErasedSessionOnPostgreSQL returns a cluster in which only the index knows of the split of 100 rows.
// sourceSQL runs while the other nodes are down.
func startErasedSessionOnPostgreSQL(t *testing.T, sourceSQL string) *recoverySession {
	started, source, shards := startSessionOnPostgreSQL(t)
	s := &recoverySession{session: started}
	s.runCommands("start", "wait --until ready")
	stopped := slices.Concat(s.listNodeNames(config.RoleController), s.listNodeNames(config.RoleSplitter), s.listNodeNames(config.RoleGateway))
	s.eraseNodes(stopped...)
	dropMetadata := "DROP SCHEMA " + source.runSQL("SELECT nspname FROM pg_namespace WHERE nspname LIKE 'tablesplit%'") + " CASCADE; "
	source.runSQL(dropMetadata + sourceSQL)
	for _, shard := range shards {
		shard.runSQL(dropMetadata + "DROP TABLE shipments")
	}
	s.startNamedNodes(stopped...)
	return s
}

func TestErasedControllerAndDatabasesDoNotEraseTheIndex(t *testing.T) {
	for name, sourceSQL := range map[string]string{
		"empty source":       "TRUNCATE shipments",
		"partial reload":     "DELETE FROM shipments WHERE shipment_id > 70",
		"source of new rows": "UPDATE shipments SET status = 'new' WHERE shipment_id > 1",
		"one missing row":    "DELETE FROM shipments WHERE shipment_id = 100",
	} {
		t.Run(name, func(t *testing.T) {
			s := startErasedSessionOnPostgreSQL(t, sourceSQL)
			const reason = "may have the last copy"
			s.waitUntil("a splitter has decided on the abort", func() bool {
				if lines := s.cluster.FindLogLines("repeated after a recovery"); len(lines) > 0 {
					t.Fatalf("a command was repeated: %s", lines[0])
				}
				return len(s.cluster.FindLogLines(reason)) > 0
			})
			s.run(1, reason, "start")
			_, err := s.connect(s.cluster.Config).Search(t.Context(), client.Query{})
			if err == nil || !strings.Contains(err.Error(), reason) {
				t.Fatalf("Search returned %v, expected an error with %q", err, reason)
			}
			if count := strings.Count(s.run(0, "", "export --from search"), "\n"); count != 100 {
				t.Fatalf("the index has %d rows, expected 100", count)
			}
			s.runCommands("abort", "start", "wait --until ready")
			s.callGateway(http.MethodPost, "/v1/search", "{}")
		})
	}
}

func TestIndexWhoseRowsTheSourceHasIsAborted(t *testing.T) {
	startErasedSessionOnPostgreSQL(t, "INSERT INTO shipments (shipment_id, account_id) VALUES (101, 1)").
		waitForRepeatedCommand("abort")
}
