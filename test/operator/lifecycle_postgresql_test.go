package operator

import (
	"context"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/pgserver"
	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/server/admin"
)

// countInstalledObjects counts what tablesplit adds to a database.
const countInstalledObjects = `SELECT (SELECT count(*) FROM pg_namespace WHERE nspname LIKE 'tablesplit%') +
	(SELECT count(*) FROM pg_trigger) + (SELECT count(*) FROM pg_publication) +
	(SELECT count(*) FROM pg_replication_slots WHERE database = current_database())`

// sqlDatabase runs each statement on a new connection, so it outlives restarts of its server.
type sqlDatabase struct {
	*session
	url string
}

func startSessionOnPostgreSQL(t *testing.T) (s *session, source sqlDatabase, shards []sqlDatabase) {
	if _, err := pgserver.FindProgram("initdb"); err != nil {
		t.Skip(err)
	}
	s = startSmallSession(t, 2, true)
	open := func(database config.Database) sqlDatabase {
		return sqlDatabase{s, must(s.cluster.Config.ResolveURL(database))}
	}
	for _, database := range s.cluster.Config.PostgreSQL.Shards {
		shards = append(shards, open(database))
	}
	source = open(s.cluster.Config.PostgreSQL.Source)
	source.runSQL("INSERT INTO shipments (shipment_id, account_id) SELECT id, id FROM generate_series(1, 100) id")
	return s, source, shards
}

// trySQL returns the first value of the last result, if it has one.
func (d sqlDatabase) trySQL(statements string) (string, error) {
	connection, err := pgx.Connect(d.Context(), d.url)
	if err != nil {
		return "", err
	}
	defer connection.Close(context.Background())
	results, err := connection.PgConn().Exec(d.Context(), statements).ReadAll()
	if err != nil || len(results[len(results)-1].Rows) == 0 {
		return "", err
	}
	return string(results[len(results)-1].Rows[0][0]), nil
}

func (d sqlDatabase) runSQL(statements string) string {
	d.Helper()
	value, err := d.trySQL(statements)
	d.requireNoError(err)
	return value
}

func (d sqlDatabase) assertNothingInstalled() {
	d.Helper()
	if count := d.runSQL(countInstalledObjects); count != "0" {
		d.Errorf("database %s still has %s objects of tablesplit", d.runSQL("SELECT current_database()"), count)
	}
}

func TestAbortReleasesTheSourceWhileTheShardsAreDown(t *testing.T) {
	s, source, shards := startSessionOnPostgreSQL(t)
	s.runCommands("start", "wait --until copied")
	s.requireNoError(s.cluster.KillNodes(s.cluster.ListServers(config.RoleShard)...))
	s.abandonCommand("abort")
	s.waitUntil("the source is released", func() bool { return source.runSQL(countInstalledObjects) == "0" })
	s.run(1, "`tablesplit abort` is not complete", "start")

	s.requireNoError(s.cluster.Start(t.Context()))
	s.waitUntil("the phase is idle", func() bool { return s.getStatus().Phase == admin.PhaseIdle })
	for _, database := range append(shards, source) {
		database.assertNothingInstalled()
	}
}

func TestFailedStartLeavesNothingInstalled(t *testing.T) {
	s, source, shards := startSessionOnPostgreSQL(t)
	// The trigger fails only a transaction that commits, so no rehearsal of the check finds it.
	shards[1].runSQL(`CREATE TABLE once (id int UNIQUE DEFERRABLE INITIALLY DEFERRED);
		CREATE FUNCTION reject() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE ''no DDL today''; END';
		CREATE CONSTRAINT TRIGGER reject AFTER INSERT ON once INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION reject();
		CREATE FUNCTION note() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO public.once VALUES (NULL); END';
		CREATE EVENT TRIGGER note ON ddl_command_start WHEN TAG IN ('CREATE SCHEMA') EXECUTE FUNCTION note()`)
	s.run(0, "", "check")
	s.run(1, "no DDL today", "start")
	shards[1].runSQL("DROP EVENT TRIGGER note; DROP TABLE once")
	for _, database := range append(shards, source) {
		database.assertNothingInstalled()
	}
	s.runCommands("start", "wait --until copied")
	s.run(0, "100 rows", "verify")
}

func TestAbortWorksAfterTheTableWasAltered(t *testing.T) {
	s, source, shards := startSessionOnPostgreSQL(t)
	s.runCommands("start", "wait --until copied", "verify", "cutover", "rollback")
	source.runSQL("ALTER TABLE shipments ADD COLUMN added int NOT NULL DEFAULT 1, DROP COLUMN carrier")
	shards[0].runSQL("DROP TABLE shipments CASCADE")
	s.requireNoError(s.cluster.Stop(t.Context()))
	s.requireNoError(s.cluster.Start(t.Context()))
	s.run(0, "aborted", "abort")
	for _, database := range append(shards, source) {
		database.assertNothingInstalled()
	}
	source.runSQL("UPDATE shipments SET added = 2")
}
