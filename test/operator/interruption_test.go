//go:build long

package operator

import (
	"fmt"
	"net/http"
	"strings"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/server/admin"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// interruption is a fault of the coordinator in one of the two steps of a migration or a finish.
type interruption struct{ isKill, isAfterDecision bool }

var interruptions = map[string]interruption{
	"kill before the decision": {true, false}, "pause before the decision": {false, false},
	"kill after the decision": {true, true}, "pause after the decision": {false, true},
}

func (s *session) signalNodes(signal syscall.Signal, names ...string) {
	for _, name := range names {
		s.requireNoError(s.cluster.SignalNode(name, signal))
	}
}

// interruptCommand abandons a command and interrupts its coordinator, which comes back after the command is complete.
// The paused blockers keep the command in its second step.
func (s *session) interruptCommand(fault interruption, commandLine string, blockers []string, isDecided func() bool) {
	const coordinator = "splitter-1" // The command line asks splitter-0 first.
	s.runCommands("cluster drain splitter-0", "cluster drain --cancel splitter-0")
	if fault.isAfterDecision {
		s.signalNodes(syscall.SIGSTOP, blockers...)
		s.abandonCommand(commandLine)
		s.waitUntil("the command is decided", isDecided)
		s.interruptCoordinator(coordinator, fault.isKill, func() { s.signalNodes(syscall.SIGCONT, blockers...) })
	} else {
		s.interruptCoordinator(coordinator, fault.isKill, func() { s.abandonCommand(commandLine) })
	}
}

// interruptCoordinator pauses or kills the coordinator, calls unblock, and brings it back once no command is left.
func (s *session) interruptCoordinator(coordinator string, isKill bool, unblock func()) {
	s.signalNodes(syscall.SIGSTOP, coordinator)
	if unblock(); isKill {
		s.requireNoError(s.cluster.KillNodes(coordinator))
	}
	if s.runCommands("wait --until caught-up"); !isKill {
		s.signalNodes(syscall.SIGCONT, coordinator)
	}
	s.requireNoError(s.cluster.Start(s.Context()))
}

func (s *session) hasColumn(name string) bool {
	return strings.Contains(s.callGateway(http.MethodGet, "/v1/schema", ""), `"`+name+`"`)
}

func TestInterruptedMigrationCompletesUnderLoad(t *testing.T) {
	s, definition := startSmallSession(t, 2, false), schema.DefaultDefinition()
	stopAndCheck := s.startCheckedLoad()
	s.runCommands("import "+s.writeRows(100), "start", "wait --until caught-up", "verify", "cutover --shards 0")
	for _, fault := range interruptions {
		name := fmt.Sprint("added", len(definition.Columns))
		definition.Columns = append(definition.Columns, schema.Column{
			Name: name, Type: schema.Int64, Default: new("3"), Search: []schema.SearchMode{schema.SearchEquality},
		})
		s.interruptCommand(fault, "migrate "+s.writeSchema(definition), []string{"search-0", "search-1"},
			func() bool { return s.hasColumn(name) })
		s.callGateway(http.MethodPatch, "/v1/rows/1/1", `{"`+name+`": 9}`)
		s.runCommands("wait --until caught-up")
		s.assertResponse(http.MethodPost, "/v1/search", `{"filter": {"`+name+`": 9}}`, `"total":1,`)
	}
	s.runCommands("rollback")
	stopAndCheck()
}

func TestInterruptedFinishCompletesUnderLoad(t *testing.T) {
	for name, fault := range interruptions {
		t.Run(name, func(t *testing.T) { startSmallSession(t, 2, false).interruptFinish(fault, "shard-0", "shard-1") })
		t.Run(name+" on PostgreSQL", func(t *testing.T) {
			s, _, _ := startSessionOnPostgreSQL(t)
			s.interruptFinish(fault, s.cluster.ListServers(config.RoleShard)...)
		})
	}
}

func (s *session) interruptFinish(fault interruption, blockers ...string) {
	stopAndCheck := s.startCheckedLoad()
	s.runCommands("start", "wait --until caught-up", "verify", "cutover")
	s.interruptCommand(fault, "finish --yes", blockers, func() bool {
		return strings.Contains(s.run(1, "", "rollback --dry-run --json"), "is finished")
	})
	s.run(1, "the split is finished", "rollback")
	if phase := s.getStatus().Phase; phase != admin.PhaseFinished {
		s.Errorf("the phase is %s, expected finished", phase)
	}
	stopAndCheck()
}

func TestInterruptedSQLMigrationCompletesUnderLoad(t *testing.T) {
	s, source, shards := startSessionOnPostgreSQL(t)
	stopAndCheck := s.startCheckedLoad()
	s.runCommands("start", "wait --until caught-up", "verify", "cutover --shards 0")
	columnCount := 0
	for _, fault := range interruptions {
		columnCount++
		name := fmt.Sprint("added", columnCount)
		path := s.writeSQL("ALTER TABLE shipments ADD " + name + " int DEFAULT 3; CREATE INDEX ON shipments (" + name + ")")
		s.interruptCommand(fault, "migrate "+path, []string{"search-0", "search-1"}, func() bool { return s.hasColumn(name) })
		s.callGateway(http.MethodPatch, "/v1/rows/1/1", `{"`+name+`": 9}`)
	}
	// The installation lock of one shard keeps the migration between the source's change and its decision.
	for _, isKill := range []bool{true, false} {
		columnCount--
		name := fmt.Sprint("added", columnCount)
		unlock := shards[1].holdLock("SELECT pg_advisory_xact_lock(hashtext('tablesplit'), 0)")
		s.abandonCommand("migrate " + s.writeSQL("ALTER TABLE shipments DROP "+name))
		s.waitUntil("the source has changed", func() bool {
			_, err := source.trySQL("SELECT " + name + " FROM shipments")
			return err != nil
		})
		s.interruptCoordinator(s.getStatus().Copy.Node, isKill, unlock)
	}
	stopAndCheck()
	source.assertEqualTables(shards)
	shards[0].assertValue("SELECT count(*) FROM pg_indexes WHERE indexdef LIKE '%(added_)'", "2")
}

func TestOnlyItsOwnStreamWaitsForALongQueryOnAShardThatIsASink(t *testing.T) {
	s, source, shards := startSessionOnPostgreSQL(t)
	s.runCommands("start", "wait --until ready")
	for index, clause := range []string{"ADD price int DEFAULT 3", "DROP price"} {
		unlock := shards[1].holdLock("LOCK shipments IN ACCESS SHARE MODE")
		s.abandonCommand("migrate " + s.writeSQL("ALTER TABLE shipments "+clause))
		s.waitUntil("the migration is decided", func() bool { return s.hasColumn("price") == (index == 0) })
		carrier := fmt.Sprint("carrier ", index)
		source.runSQL("UPDATE shipments SET carrier = '" + carrier + "'")
		s.waitUntil("shard 0 has the update", func() bool {
			return shards[0].runSQL("SELECT min(carrier) FROM shipments") == carrier
		})
		unlock()
		s.waitForMigration()
	}
	s.runCommands("wait --until ready", "cutover")
	source.assertEqualTables(shards)
}

// holdLock keeps the locks of statement until the returned function is called.
func (d sqlDatabase) holdLock(statement string) (unlock func()) {
	connection := must(pgx.Connect(d.Context(), d.url))
	must(connection.Exec(d.Context(), "BEGIN; "+statement))
	return func() { d.requireNoError(connection.Close(d.Context())) }
}
