package operator

import (
	"net/http"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/cluster/config"
)

func TestRestoredControllerDoesNotRunAnOldMigrationAgain(t *testing.T) {
	s, source, _ := startSessionOnPostgreSQL(t)
	s.runCommands("start", "wait --until ready")
	locker := must(pgx.Connect(t.Context(), source.url))
	must(locker.Exec(t.Context(), "BEGIN; LOCK shipments IN ACCESS SHARE MODE"))
	s.abandonCommand("migrate " + s.writeSQL("ALTER TABLE shipments ALTER status SET DEFAULT 'first'"))
	s.killRole(config.RoleSplitter) // The backup restarts every node.
	s.requireNoError(locker.Close(t.Context()))
	restoreNodes := s.backUpNodes(config.RoleController)
	s.runCommands("migrate " + s.writeSQL("ALTER TABLE shipments ALTER status SET DEFAULT 'second'"))
	restoreNodes()
	s.waitUntil("the migration ends", func() bool { return !strings.Contains(s.getStatus().NextStep, "is not complete") })
	source.assertValue("SELECT column_default FROM information_schema.columns WHERE table_name = 'shipments' AND column_name = 'status'",
		"'second'::text")
	s.run(0, "its SQL was not repeated", "audit")
}

func TestRestoredNodesAdoptTheMigrationsOfTheSource(t *testing.T) {
	s, _, _ := startSessionOnPostgreSQL(t)
	s.runCommands("start", "wait --until ready", "cutover")
	restoreNodes := s.backUpNodes(config.RoleController, config.RoleSplitter, config.RoleGateway, config.RoleSearch)
	s.runCommands("migrate "+s.writeSQL("ALTER TABLE shipments DROP details"), "migrate "+s.writeSQL("ALTER TABLE shipments ADD note text"))
	restoreNodes()
	s.waitForRepeatedCommand("migrate")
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
