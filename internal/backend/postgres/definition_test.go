package postgres_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/pgroute"
)

func TestShardsGetTheSameDefaultsUnderAnySettings(t *testing.T) {
	s := newSplit(t, "parcels", "account_id", `
		CREATE SCHEMA extra; CREATE TYPE extra.mood AS ENUM ('calm');
		CREATE DOMAIN known_mood AS extra.mood NOT NULL DEFAULT 'calm'; CREATE DOMAIN code AS text COLLATE "POSIX";
		CREATE TABLE parcels (account_id int PRIMARY KEY, day date DEFAULT '2024-03-04', span interval DEFAULT '-1 day -2 hours',
			ratio float8 DEFAULT '0.12345678901234567', moment timestamptz DEFAULT '2024-01-01 00:00Z', path text DEFAULT 'a\b', feeling known_mood, label code,
			state varchar(9) DEFAULT 'new' CHECK (state IN ('new', 'old')), is_known bool GENERATED ALWAYS AS (state IN ('new', 'old')) STORED,
			remark varchar(9) DEFAULT NULL, tags text[] DEFAULT ARRAY[]::varchar[], codes varchar[] DEFAULT ARRAY['a'], created timestamp DEFAULT (now() AT TIME ZONE 'utc'),
			expires timestamptz(3) DEFAULT CURRENT_TIMESTAMP + '1 day', balance numeric(9, 2) DEFAULT -1, options jsonb DEFAULT '{}');
		DO $$ DECLARE setting text; BEGIN
			FOREACH setting IN ARRAY ARRAY['DateStyle = SQL, DMY', 'IntervalStyle = sql_standard', 'extra_float_digits = -3',
				'TimeZone = "Asia/Kolkata"', 'standard_conforming_strings = off'] LOOP
				EXECUTE format('ALTER DATABASE %I SET %s', current_database(), setting);
			END LOOP; END $$`).start()
	const insert = "INSERT INTO parcels VALUES ($1)"
	s.exec(s.source, insert, findShardKey(0, 0))
	s.waitForCutoverRefusal("DateStyle", "IntervalStyle", "TimeZone", "standard_conforming_strings")
	s.exec(s.source, "ALTER DATABASE "+s.queryText(s.source, "SELECT current_database()")+" RESET ALL")
	s.handOff(true)
	s.exec(s.shards[0], insert, findShardKey(0, 100))
	s.assertQuery(s.shards[0], "SELECT string_agg(DISTINCT (day, span, ratio, moment AT TIME ZONE 'UTC', path, feeling)::text, ' ') FROM parcels",
		`(2024-03-04,"-1 days -02:00:00",0.12345678901234566,"2024-01-01 00:00:00","a\\b",calm)`)
	s.assertSQLState(s.shards[0], "UPDATE parcels SET feeling = NULL", "23502")
	s.assertQuery(s.shards[0], "SELECT min(collation for (label)) FROM parcels", `"POSIX"`)
}

func TestShardsKeepUniqueConstraints(t *testing.T) {
	s := newSplit(t, "stops", "account_id", `
		CREATE TABLE stops (id int CONSTRAINT stop_identity PRIMARY KEY, account_id int NOT NULL, code int CONSTRAINT one_code UNIQUE,
			rank int CONSTRAINT one_rank UNIQUE DEFERRABLE INITIALLY DEFERRED, period int4range, CONSTRAINT disjoint EXCLUDE USING gist (period WITH &&));
		INSERT INTO stops SELECT n, n, n, n FROM generate_series(1, 20) n`).start()
	s.handOff(true)
	s.exec(s.shards[0], `INSERT INTO stops TABLE stops ON CONFLICT ON CONSTRAINT stop_identity DO UPDATE SET code = -excluded.code;
		INSERT INTO stops TABLE stops ON CONFLICT ON CONSTRAINT one_code DO NOTHING;
		UPDATE stops SET rank = 0; UPDATE stops SET rank = -id`)
	s.assertConverged()
}

// A shard that lacked one of these would store other values, show other rows, or accept rows that prevent a rollback.
func TestCutoverIsRefusedUntilTheShardsHaveEachMigration(t *testing.T) {
	s := newShipmentsSplit(t).start()
	for _, migration := range []struct{ statement, expected string }{
		{"ALTER TABLE shipments ALTER note SET DEFAULT 'new'", "'new'"},
		{"ALTER TABLE shipments ALTER note DROP DEFAULT", "DEFAULT NULL"},
		{"ALTER TABLE shipments ALTER note SET NOT NULL", "NOT NULL"},
		{"ALTER TABLE shipments ADD CONSTRAINT positive CHECK (shipment_id > 0)", "positive"},
		{"CREATE UNIQUE INDEX by_account ON shipments (account_id, shipment_id)", "by_account"},
		{"ALTER TABLE shipments ENABLE ROW LEVEL SECURITY", "ENABLE ROW LEVEL SECURITY"},
		{"ALTER TABLE shipments FORCE ROW LEVEL SECURITY", "FORCE ROW LEVEL SECURITY"},
		{"CREATE POLICY own_account ON shipments AS RESTRICTIVE USING (account_id = 1)", "own_account"},
	} {
		s.exec(s.source, migration.statement)
		s.waitForCutoverRefusal(migration.expected)
		for _, shard := range s.shards {
			s.exec(shard, migration.statement)
		}
	}
	s.handOff(true)
	s.assertConverged()
}

// These change what the table shows, or its order, without a log record.
func TestUnloggedAlterationHalts(t *testing.T) {
	t.Parallel()
	for name, alteration := range map[string]struct{ statement, expected string }{
		"enum label": {"ALTER TYPE mood RENAME VALUE 'calm' TO 'quiet'", "enum"},
		"collation":  {`ALTER TABLE parcels ALTER code TYPE text COLLATE "POSIX"`, "POSIX"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSplit(t, "parcels", "account_id", `CREATE TYPE mood AS ENUM ('calm'); CREATE TABLE parcels (code text COLLATE "C" PRIMARY KEY, account_id int NOT NULL, feeling mood);
				INSERT INTO parcels SELECT n, n, 'calm' FROM generate_series(1, 20) n`).start()
			// A new label changes no row.
			for _, pool := range append(s.shards, s.source) {
				s.exec(pool, "ALTER TYPE mood ADD VALUE 'tense'")
			}
			s.exec(s.source, "UPDATE parcels SET feeling = 'tense' WHERE code < '2'")
			s.assertConverged()
			s.exec(s.source, alteration.statement)
			s.waitForMessage(change.TotalLog, alteration.expected, "resume_stream()")
			for _, shard := range s.shards {
				s.exec(shard, alteration.statement+"; SELECT "+s.getMetadata()+".resume_stream()")
			}
			s.exec(s.source, "SELECT "+s.getMetadata()+".resume_stream(); DELETE FROM parcels WHERE code > '7'")
			s.assertConverged()
			s.handOff(true)
		})
	}
}

// A child's rows appear in the table, and pass neither its triggers nor its publication.
func TestInheritanceHaltsUntilRemoved(t *testing.T) {
	s := newShipmentsSplit(t).start()
	resume := "; SELECT " + s.getMetadata() + ".resume_stream()"
	s.exec(s.source, "CREATE TABLE archived () INHERITS (shipments); INSERT INTO archived VALUES (1000, 1)"+resume)
	if _, err := s.total.Handoff(s.ctx, fenceStep); err == nil || !strings.Contains(err.Error(), "inheritance") {
		t.Fatalf("the fence returned error %v, expected it to name the inheritance", err)
	}
	s.waitForMessage(change.TotalLog, "inheritance")
	s.exec(s.source, "ALTER TABLE archived NO INHERIT shipments; UPDATE shipments SET note = 'resumed'"+resume)
	s.assertConverged()
}

// Bulk loads disable the triggers, and ENABLE TRIGGER ALL leaves them off for session_replication_role = replica.
func TestResumeRestoresTheFence(t *testing.T) {
	s := newShipmentsSplit(t).start()
	requireNoError(t, s.total.PrepareHandoff(s.ctx))
	s.exec(s.source, `ALTER TABLE shipments DISABLE TRIGGER ALL; INSERT INTO shipments VALUES (1000, 1); ALTER TABLE shipments ENABLE TRIGGER ALL`)
	s.waitForMessage(change.TotalLog, "resume_stream()")
	s.exec(s.source, "SELECT "+s.getMetadata()+".resume_stream(); UPDATE shipments SET note = 'resumed'")
	s.assertConverged()
	s.handOff(true)
	s.assertSQLState(s.source, "SET LOCAL session_replication_role = replica; DELETE FROM shipments", pgroute.CodeWrongSide)
}

func TestCheckRefusesValuesThatAreValidInOneDatabase(t *testing.T) {
	s := newSplit(t, "parcels", "id", `CREATE TYPE mood AS ENUM ('calm'); CREATE TYPE report AS (feeling mood); CREATE TYPE size AS (width int, unit text);
		CREATE TABLE parcels (id int PRIMARY KEY, scan oid, origin regclass, reports report[], dimensions size, feelings mood[])`)
	problems, err := s.total.Check(s.ctx)
	requireNoError(t, err)
	for name, isRefused := range map[string]bool{"scan": true, "origin": true, "reports": false, "dimensions": false, "feelings": false} {
		if strings.Contains(fmt.Sprint(problems), "column "+name+" ") != isRefused {
			t.Errorf("the problems are %v, expected a refusal of column %s = %t", problems, name, isRefused)
		}
	}
}

// The source needs no such index, but it keeps the shards' side of verify cheap.
func TestShardWithALinguisticKeyGetsScanIndex(t *testing.T) {
	s := newSplitInDatabases(t, icuDatabase, icuDatabase, "parcels", "code",
		"CREATE TABLE parcels (code text PRIMARY KEY); INSERT INTO parcels SELECT chr(n) FROM generate_series(65, 122) n")
	s.start().assertConverged()
	s.assertQuery(s.shards[0], `SELECT count(*) FROM pg_indexes WHERE tablename = 'parcels' AND indexdef LIKE '%COLLATE "C"%'`, "1")
}
