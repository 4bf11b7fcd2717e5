package postgres_test

import (
	"fmt"
	"log/slog"
	"regexp"
	"strings"
	"testing"

	"github.com/tablesplit/tablesplit/internal/backend/postgres"
	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/server/admin"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// openCluster opens the stores of the table shipments as a node does, and makes them the split's.
func (s *split) openCluster(shardsURL string, count int) *postgres.Cluster {
	definition, err := postgres.DeriveDefinition(s.ctx, s.sourceURL, "", "shipments", "shipment_id")
	requireNoError(s.T, err)
	s.schema, err = schema.New(definition)
	requireNoError(s.T, err)
	settings := &config.Config{Shards: count,
		PostgreSQL: config.NewPostgreSQL(config.Database{URL: s.sourceURL}, []string{shardsURL}, count)}
	cluster, err := postgres.OpenCluster(settings, s.schema, nil, slog.Default())
	requireNoError(s.T, err)
	s.Cleanup(func() { _ = cluster.Close() })
	s.table, s.total, s.stores = "shipments", cluster.Total, []postgres.Store{cluster.Total}
	for _, shard := range cluster.Shards {
		s.stores = append(s.stores, shard)
	}
	s.topology, cluster.FlushStreams = change.NewTopology(cluster.Total, cluster.ListShardStores(), nil), s.flushStreams
	return cluster
}

// assertFailures expects one run of check to fail once for each of expected, and returns the fixes.
func (s *split) assertFailures(cluster *postgres.Cluster, expected ...string) (fixes []string) {
	s.Helper()
	var failures []string
	for _, finding := range cluster.Check(s.ctx) {
		if finding.Severity == admin.SeverityFailure {
			failures, fixes = append(failures, finding.Message+"; "+finding.Fix), append(fixes, finding.Fix)
		}
	}
	text := strings.Join(failures, "\n")
	for _, part := range expected {
		if !strings.Contains(text, part) {
			s.Fatalf("the failures are:\n%s\nexpected one with %q", text, part)
		}
	}
	if len(failures) != len(expected) {
		s.Fatalf("the failures are:\n%s\nexpected %d", text, len(expected))
	}
	return fixes
}

func TestCheckFindsThatTheRoleCannotCreateTheShards(t *testing.T) {
	t.Parallel()
	server := requireServer(t, getSharedServer)
	role := server.createRole(t, "REPLICATION")
	s := newSource(t, server, shipmentsSetup+"; ALTER TABLE shipments OWNER TO "+role)
	s.exec(s.source, "GRANT SET ON PARAMETER session_replication_role TO "+role)
	shardDatabase := role + "_0"
	s.exec(s.source, "CREATE DATABASE "+shardDatabase)
	s.exec(s.source, fmt.Sprintf("GRANT CREATE ON DATABASE %s, %s TO %s",
		s.queryText(s.source, "SELECT current_database()"), shardDatabase, role))
	s.sourceURL = replaceUser(s.sourceURL, role)
	cluster := s.openCluster(strings.Replace(replaceUser(server.GetURL(shardDatabase), role), "_0?", "_{shard}?", 1), 1)

	fixes := s.assertFailures(cluster, "permission denied for schema public")
	if err := cluster.CheckStart(s.ctx); !failure.Is(err, failure.Refused) {
		t.Fatalf("CheckStart returned error %v, expected Refused", err)
	}
	s.assertQuery(s.source, "SELECT count(*) FROM pg_namespace WHERE nspname LIKE 'tablesplit%'", "0")
	shard := s.connect(server.GetURL(shardDatabase))
	s.exec(shard, fixes[0])
	s.assertFailures(cluster)
	s.assertQuery(shard, "SELECT to_regclass('shipments')", "")
	requireNoError(t, cluster.Prepare(s.ctx, s.topology))
}

func TestCheckListsEveryProblemAtOnce(t *testing.T) {
	t.Parallel()
	server, shardServer := requireServer(t, getSharedServer), newPrivateServer(t)
	application, splitter := server.createRole(t, ""), shardServer.createRole(t, "")
	s := newSource(t, server, shipmentsSetup+`; GRANT ALL ON shipments TO `+application+`;
		CREATE EXTENSION moddatetime; ALTER TABLE shipments ADD updated_at timestamptz;
		CREATE TRIGGER touch BEFORE UPDATE ON shipments FOR EACH ROW EXECUTE FUNCTION moddatetime(updated_at);
		CREATE TABLE audit (id bigint);
		CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN 
			INSERT INTO audit SELECT count(*) FROM public.shipments; RETURN NULL; END $$;
		CREATE TRIGGER audit AFTER DELETE ON shipments EXECUTE FUNCTION audit()`)
	shardsURL := shardServer.createDatabase(t)
	shards, cluster := s.connect(shardsURL), s.openCluster(replaceUser(shardsURL, splitter), shardCount)
	s.exec(
		shards,
		fmt.Sprintf("ALTER DATABASE %s OWNER TO %s", s.queryText(shards, "SELECT current_database()"), splitter),
	)
	s.assertFailures(
		cluster,
		"may use rows of another shard key",
		"GRANT SET ON PARAMETER",
		`" REPLICATION`,
		"CREATE EXTENSION moddatetime",
		`cannot create trigger "touch"`,
		`public.audit, which trigger "audit" uses`,
		`shard/0 and 1 more: lacks role "`+application,
	)

	s.exec(shards, fmt.Sprintf(`GRANT SET ON PARAMETER session_replication_role TO %[1]s; ALTER ROLE %[1]s REPLICATION;
		CREATE EXTENSION moddatetime; CREATE ROLE %[2]s LOGIN PASSWORD '%[3]s'`, splitter, application, shardServer.Password))
	s.exec(s.source, "ALTER TABLE shipments DISABLE TRIGGER audit")
	s.assertFailures(cluster)
	requireNoError(t, cluster.Prepare(s.ctx, s.topology))
	s.start().handOff(true)
	s.exec(s.connect(replaceUser(shardsURL, application)), "UPDATE shard_1.shipments SET note = 'after cutover'")
	s.assertQuery(shards, "SELECT bool_and(updated_at IS NOT NULL) FROM shard_1.shipments", "true")
}

func TestRepeatedStartCopiesLaterMigrations(t *testing.T) {
	t.Parallel()
	server := requireServer(t, getSharedServer)
	role, shardsURL := server.createRole(t, ""), server.createDatabase(t)
	const createFunction = `CREATE OR REPLACE FUNCTION mark() RETURNS trigger LANGUAGE plpgsql AS $$
		BEGIN NEW.note := '%s'; RETURN NEW; END $$;`
	s := newSource(t, server, shipmentsSetup+"; "+fmt.Sprintf(createFunction, "old")+`
		CREATE TRIGGER mark BEFORE UPDATE ON shipments FOR EACH ROW EXECUTE FUNCTION mark();
		CREATE TYPE mood AS ENUM ('calm'); ALTER TABLE shipments ADD feeling mood,
			ADD CONSTRAINT short CHECK (length(note) < 7)`)
	cluster := s.openCluster(shardsURL, shardCount)
	s.start().exec(s.source, fmt.Sprintf(createFunction, "replaced")+`ALTER TABLE shipments DROP CONSTRAINT short;
		ALTER TYPE mood ADD VALUE 'tense' BEFORE 'calm'; CREATE INDEX by_note ON shipments (note);
			GRANT ALL ON shipments TO `+role)
	s.waitForCutoverRefusal("function public.mark()", `constraint "short"`, "'tense'", role)

	requireNoError(t, cluster.Prepare(s.ctx, s.topology))
	s.handOff(true)
	application := s.connect(replaceUser(shardsURL, role))
	s.exec(application, "UPDATE shard_0.shipments SET feeling = 'tense'")
	s.assertQuery(application, "SELECT min(note) || ' ' || to_regclass('shard_0.by_note') FROM shard_0.shipments",
		"replaced shard_0.by_note")
}

func TestCheckRefusesDatabasesThatCannotBehaveLikeTheSource(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ options, setup, expected string }{
		"encoding":   {"ENCODING 'LATIN1'", "", "ENCODING 'LATIN1'"},
		"expression": {icuDatabase, "CHECK (lower(details ->> 'name') <> 'é')", `constraint "folded"`},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSplitInDatabases(t, test.options, "", "shipments", "shipment_id", shipmentsSetup+
				"; ALTER TABLE shipments ADD details jsonb CONSTRAINT folded "+test.setup+" CHECK (details ->> 'name' <> '')")
			s.assertFailures(s.openCluster(s.shardURLs[0], shardCount), test.expected)
		})
	}
}

func TestCheckCountsTheSlotsOfDatabasesThatDoNotExistYet(t *testing.T) {
	t.Parallel()
	// The count includes the senders of other databases.
	server := newPrivateServer(t)
	s := newSource(t, server, shipmentsSetup)
	cluster := s.openCluster(strings.Replace(server.GetURL("absent"), "absent", "absent_{shard}", 1), 128)
	s.assertFailures(
		cluster,
		"the server needs 129 replication slots",
		"127 more: the database does not exist; CREATE DATABASE",
	)
}

// A managed service grants replication through a role of its own. The view stands in for its catalog.
func TestCheckAcceptsARoleThatReplicatesWithoutTheAttribute(t *testing.T) {
	t.Parallel()
	server := requireServer(t, getSharedServer)
	role := server.createRole(t, "SUPERUSER")
	s := newSource(t, server, shipmentsSetup+`; ALTER ROLE `+role+` SET search_path = public, pg_catalog;
		CREATE VIEW pg_roles AS SELECT rolname, false AS rolsuper, false AS rolreplication FROM pg_catalog.pg_roles`)
	s.sourceURL = replaceUser(s.sourceURL, role)
	problems, err := s.openStores(server, "shipments", "shipment_id").total.Check(s.ctx)
	if err != nil || len(problems) > 0 {
		t.Fatalf("Check returned %v and error %v, expected no problem", problems, err)
	}
}

func TestCheckEstimatesTheDurationFromASample(t *testing.T) {
	t.Parallel()
	server := requireServer(t, getSharedServer)
	s := newSource(t, server, shipmentsSetup+`;
		CREATE FUNCTION compute_slowly(id bigint) RETURNS bigint IMMUTABLE LANGUAGE plpgsql AS $$
			BEGIN PERFORM pg_sleep(0.02) WHERE current_setting('session_replication_role') = 'replica';
				RETURN id; END $$;
		CREATE INDEX ON shipments (compute_slowly(shipment_id)); ANALYZE shipments`)
	findings := fmt.Sprint(s.openCluster(server.createDatabase(t), shardCount).Check(s.ctx))
	// The sample needs 4 s, and each of the two shards 2 s for its 100 rows.
	if !regexp.MustCompile(`about 200 rows: an estimated ([3-9]s|\d\w+s) .* took ([4-9]|\d\d)(\.\d+)?s`).
		MatchString(findings) {
		t.Fatalf("the findings are %s, expected an estimate above 2 s", findings)
	}
}

func TestStoreUsesNoSessionThatTheServerHasEnded(t *testing.T) {
	t.Parallel()
	server := requireServer(t, getSharedServer)
	s := newSource(t, server, shipmentsSetup)
	cluster := s.openCluster(server.createDatabase(t), 1)
	for range 3 {
		if err := cluster.CheckStart(s.ctx); err != nil && strings.Contains(err.Error(), "administrator command") {
			t.Fatalf("CheckStart returned %v, expected it to use a new session", err)
		}
		s.exec(s.source, `SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity
			WHERE datname = current_database() AND application_name = $1`, s.getMetadata())
	}
}
