package operator

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/server/admin"
)

func (s *session) writeSQL(text string) string {
	path := filepath.Join(s.TempDir(), "migration.sql")
	s.requireNoError(os.WriteFile(path, []byte(text), 0o600))
	return path
}

// assertEqualTables compares the source with the shards in SQL alone, in the rows that no load writes.
func (d sqlDatabase) assertEqualTables(shards []sqlDatabase) {
	d.Helper()
	d.runCommands("wait --until caught-up --timeout 90s")
	const digest = "SELECT sum(hashtext(to_jsonb(t)::text)) FROM shipments t WHERE shipment_id <= 100"
	sum := d.runSQL(fmt.Sprintf("SELECT (%s)::int8 + (%s)", shards[0].runSQL(digest), shards[1].runSQL(digest)))
	if expected := d.runSQL(digest); sum != expected {
		d.Fatalf("the shards have digest %s, expected %s", sum, expected)
	}
}

func (d sqlDatabase) assertValue(query, expected string) {
	d.Helper()
	if actual := d.runSQL(query); actual != expected {
		d.Fatalf("%s returns %q, expected %q", query, actual, expected)
	}
}

func TestSQLMigrationsInEveryPhase(t *testing.T) {
	t.Run("plain", func(t *testing.T) { testSQLMigrations(t, "SELECT 1") })
	t.Run("partitioned", func(t *testing.T) {
		testSQLMigrations(t, `ALTER TABLE shipments RENAME TO early;
			CREATE TABLE shipments (LIKE early INCLUDING ALL) PARTITION BY RANGE (shipment_id);
			ALTER TABLE shipments ATTACH PARTITION early FOR VALUES FROM (0) TO (1000); CREATE TABLE late PARTITION OF shipments DEFAULT`)
	})
}

func TestShardThatIsCreatedAfterAMigrationCountsIt(t *testing.T) {
	s, source, shards := startSessionOnPostgreSQL(t)
	s.runCommands("migrate "+s.writeSQL("ALTER TABLE shipments ADD note text"), "start")
	// A lower count would make the coordinator repeat the migration after the cutover.
	for _, database := range append(shards, source) {
		metadata := database.runSQL(`SELECT DISTINCT pubname FROM pg_publication_rel r
			JOIN pg_publication p ON p.oid = prpubid JOIN pg_namespace ON nspname = pubname WHERE prrelid = 'shipments'::regclass`)
		database.assertValue("SELECT count FROM "+metadata+".migration_count", "1")
	}
}

func testSQLMigrations(t *testing.T, setup string) {
	s, source, shards := startSessionOnPostgreSQL(t)
	source.runSQL(setup)
	s.run(0, "Added column note", "migrate "+s.writeSQL("\ufeffALTER TABLE shipments ADD note text;"))
	stopAndCheck := s.startCheckedLoad()
	s.runCommands("start", "wait --until caught-up", "verify", "cutover --shards 0")

	// The total table's stream crosses the migration, and the paused copy shows that no row is copied again.
	s.runCommands("pause copy", "pause total")
	shards[0].runSQL("UPDATE shipments SET note = 'before' WHERE shipment_id <= 100")
	path := s.writeSQL(`BEGIN; CREATE TYPE speed AS ENUM ('slow');
		ALTER TABLE public.shipments ADD speed speed NOT NULL DEFAULT 'slow', ADD seen_at timestamptz DEFAULT now(),
			ADD tags int[] DEFAULT '{1,2}';
		CREATE INDEX ON shipments (speed); COMMIT;`)
	s.run(0, "Added column seen_at", "migrate "+path)
	s.run(0, "revision 2", "migrate "+path)
	s.runCommands("migrate "+s.writeSQL("ALTER TYPE speed ADD VALUE 'fast'"), "resume total")
	shards[0].runSQL("UPDATE shipments SET speed = 'fast', tags = NULL WHERE shipment_id < 50")
	for id := range 4 {
		s.callGateway(http.MethodPatch, fmt.Sprintf("/v1/rows/%d/%[1]d", 60+id), `{"speed": "fast"}`)
	}
	source.assertEqualTables(shards)
	source.assertValue("SELECT count(*) FROM shipments WHERE speed = 'fast' AND shipment_id >= 60", "4")
	for _, database := range append(shards, source) {
		database.assertValue(
			"SELECT count(*) FROM pg_indexes WHERE tablename = 'shipments' AND indexdef LIKE '%(speed)'",
			"1",
		)
	}

	s.runCommands("migrate " + s.writeSQL("ALTER TABLE shipments ADD CONSTRAINT is_known CHECK (note <> '?') NOT VALID"))
	shards[0].assertValue(
		"SELECT count(*) FROM pg_constraint WHERE conname = 'is_known' AND conrelid = 'shipments'::regclass", "1")

	// These rows of one account make the build of a unique index fail.
	s.callGateway(http.MethodPut, "/v1/rows/500/500", `{"speed": "slow"}`)
	s.callGateway(http.MethodPut, "/v1/rows/501/500", `{"speed": "slow"}`)
	s.runCommands("wait --until caught-up")
	source.assertValue("SELECT count(*) FROM shipments WHERE account_id = 500", "2")
	useSequence := func(column string) string {
		return "CREATE SEQUENCE lots; ALTER TABLE shipments ALTER " + column + " SET DEFAULT nextval('lots')"
	}
	for text, expected := range map[string]string{
		"ALTER TABLE shipments ADD lot float DEFAULT random()":     "is rewritten",
		"ALTER TABLE shipments RENAME note TO remark":              "column note renamed",
		"ALTER TABLE shipments DROP note, ADD note text":           "column note renamed, replaced",
		"ALTER TABLE shipments ALTER note TYPE bpchar":             "another type",
		"ALTER TYPE speed RENAME VALUE 'fast' TO 'quick'":          "enum value renamed",
		"ALTER TABLE shipments ADD lot int; " + useSequence("lot"): "cannot divide",
		useSequence("weight_grams"):                                "cannot divide",
		"ALTER TABLE shipments ADD lot int; SELEC":                 "syntax error",
		"CREATE UNIQUE INDEX ON shipments (speed)":                 "cannot hold across shards",
		"CREATE UNIQUE INDEX ON shipments (account_id, speed)":     "but not its indexes",

		"ALTER TABLE shipments ADD lot date DEFAULT '10000-01-01'":                          "is not a date",
		"ALTER TABLE shipments ADD lot timestamptz DEFAULT '0044-03-15 BC'":                 "is not a timestamp",
		"CREATE DOMAIN count AS int CHECK (VALUE > 0); ALTER TABLE shipments ADD lot count": "is rewritten",
	} {
		s.run(1, expected, "migrate "+s.writeSQL(text))
	}
	source.assertValue("SELECT count(*) FROM pg_index WHERE NOT indisvalid", "0")
	s.runCommands("resume copy")
	s.run(0, "Dropped column carrier", "migrate "+s.writeSQL("ALTER TABLE shipments DROP carrier, DROP tags"))
	s.runCommands("wait --until caught-up", "rollback")
	stopAndCheck()
	source.assertEqualTables(shards)
}

func TestRetriedMigrationDoesNotRunAgainAfterALaterOne(t *testing.T) {
	s, source, _ := startSessionOnPostgreSQL(t)
	operator := must(admin.Connect(t.Context(), s.cluster.Config))
	defer operator.Close()
	source.runSQL("CREATE TABLE executions ()")
	request := must(json.Marshal(admin.MigrateRequest{ID: "first", SQL: "INSERT INTO executions DEFAULT VALUES"}))
	for range 2 {
		s.waitUntil("the migration is complete", func() bool {
			_, err := operator.Router().Pool().Call(t.Context(), s.cluster.Config.ListNodes(config.RoleSplitter)[0].Address, 0, admin.MethodMigrate, request)
			return err == nil
		})
		s.runCommands("migrate " + s.writeSQL("SELECT 1"))
	}
	source.assertValue("SELECT count(*) FROM executions", "1")
}

func TestRepeatedMigrationDoesNotRunAgainAfterAnAbort(t *testing.T) {
	const statement = "INSERT INTO executions DEFAULT VALUES"
	s, source, _ := startSessionOnPostgreSQL(t)
	source.runSQL("CREATE TABLE executions ()")
	migrate := "migrate " + s.writeSQL(statement)
	s.runCommands("start", migrate, "abort")
	s.run(1, "ran before the last abort", migrate)
	source.assertValue("SELECT count(*) FROM executions", "1")
	s.runCommands("migrate " + s.writeSQL(statement+" -- again"))
	source.assertValue("SELECT count(*) FROM executions", "2")
}

func TestReplicatedRowDoesNotGetTheSinksDefaultForANewColumn(t *testing.T) {
	s, source, shards := startSessionOnPostgreSQL(t)
	s.runCommands("start", "wait --until ready", "cutover")
	shards[0].runSQL("CREATE TABLE saved AS TABLE shipments; DELETE FROM shipments")
	s.runCommands("wait --until caught-up")
	source.runSQL("ALTER TABLE shipments ADD seen_at timestamptz DEFAULT now()")
	rowCount := source.runSQL("SELECT count(*) FROM shipments")
	shards[0].runSQL("INSERT INTO shipments TABLE saved")
	s.waitUntil("the total table has taken or refused the rows", func() bool {
		return source.runSQL("SELECT count(*) FROM shipments") != rowCount ||
			strings.Contains(s.run(0, "", "status"), `has the new column "seen_at"`)
	})
	s.run(0, "Added column seen_at", "migrate")
	source.assertEqualTables(shards)
}

func TestStreamWaitsForAColumnThatAnotherToolAdded(t *testing.T) {
	s, source, shards := startSessionOnPostgreSQL(t)
	waitForAdvice := func() {
		s.waitUntil("status names the command", func() bool {
			status := s.run(0, "", "status")
			return strings.Contains(status, "tablesplit migrate") && strings.Contains(status, "Fix the problems first")
		})
	}
	s.runCommands("start", "wait --until caught-up", "pause copy")
	const addition = "ALTER TABLE shipments ADD priority int NOT NULL DEFAULT 3; ALTER TABLE shipments ALTER priority DROP DEFAULT"
	source.runSQL(addition + "; UPDATE shipments SET priority = 9 WHERE shipment_id <= 10")
	waitForAdvice()
	s.callGateway(http.MethodPatch, "/v1/rows/1/1", `{"status": "held"}`)
	s.run(1, "without a file", "migrate "+s.writeSQL(addition))
	s.run(0, "Added column priority", "migrate")
	source.assertEqualTables(shards)

	// Each shard evaluates now() by itself, so the total table's rows have to be repaired.
	s.runCommands("resume copy", "verify", "cutover")
	const timeAddition = "ALTER TABLE shipments ADD seen_at timestamptz DEFAULT now()"
	for _, shard := range shards {
		shard.runSQL(timeAddition + "; UPDATE shipments SET seen_at = NULL WHERE shipment_id <= 10")
	}
	waitForAdvice()
	s.run(1, "same change on the source", "migrate")
	s.run(0, "Added column seen_at", "migrate "+s.writeSQL(timeAddition))
	source.assertEqualTables(shards)
	source.assertValue("SELECT count(*) FROM shipments WHERE priority = 9 AND seen_at IS NULL", "10")

	// A migration that took the rename for a drop would delete the values on the write sides.
	resume := "SELECT " + source.runSQL("SELECT nspname FROM pg_namespace WHERE nspname LIKE 'tablesplit%'") +
		".resume_stream()"
	source.runSQL("ALTER TABLE shipments RENAME priority TO urgency")
	s.run(1, "column priority renamed", "migrate")
	source.runSQL(resume)
	s.run(1, "may have been renamed", "migrate")
	source.runSQL("ALTER TABLE shipments RENAME urgency TO priority; " + resume)
	s.runCommands("wait --until caught-up", "verify", "rollback")
}
