package postgres_test

import (
	"strings"
	"testing"

	"github.com/tablesplit/tablesplit/internal/split/handoff"
)

// The server prints each of these conditions differently after it has parsed its own text.
const reprintedObjects = `
CREATE DOMAIN stage AS varchar(9) DEFAULT CASE WHEN user::varchar IN ('a', 'b') THEN 'a' ELSE 'b' END
	CONSTRAINT known CHECK (VALUE IN ('a', 'b'));
CREATE FUNCTION is_open(code varchar, at timestamp DEFAULT '2020-01-01') RETURNS bool IMMUTABLE
	RETURN code IN ('a', 'b') AND at > '2001-01-01';
CREATE PROCEDURE inspect(code varchar) BEGIN ATOMIC SELECT code IN ('a', 'b'); END;
CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN CALL public.inspect(NEW.code); RETURN NEW; END';
ALTER TABLE shipments ADD code varchar(9), ADD stage stage, ADD at timestamp,
	ADD is_known bool DEFAULT (user::varchar IN ('a', 'b'));
ALTER TABLE shipments ADD is_early bool GENERATED ALWAYS AS (code IN ('a', 'b') AND at > '2001-01-01') STORED,
	ADD CONSTRAINT in_range CHECK (account_id BETWEEN 0 AND 99 AND code IN ('a', 'b') AND at > '2001-01-01'),
	ADD CONSTRAINT nested CHECK (code = ANY(ARRAY['a', 'b'::text]::varchar[]::text[]) OR is_open(code)),
	ADD CONSTRAINT excluded EXCLUDE (shipment_id WITH =, (code IN ('a', 'b')) WITH =) WHERE (code IN ('a', 'b'));
CREATE UNIQUE INDEX by_time ON shipments (shipment_id, (code IN ('a', 'b')) DESC, at) WHERE code IN ('a', 'b');
CREATE POLICY visible ON shipments USING (code IN ('a', 'b') AND at > '2001-01-01') WITH CHECK (code IN ('a', 'b'));
CREATE TRIGGER keep_row BEFORE UPDATE ON shipments FOR EACH ROW
	WHEN (OLD.code IN ('a', 'b') AND NEW.at > '2001-01-01') EXECUTE FUNCTION keep_row()`

func TestReprintedExpressionsAreNoDifference(t *testing.T) {
	s, cluster := newMigratableSplit(t, shipmentsSetup+";"+reprintedObjects)
	const listOIDs = `SELECT array_agg(oid ORDER BY oid)
		FROM (SELECT oid FROM pg_constraint UNION SELECT oid FROM pg_policy
		UNION SELECT oid FROM pg_trigger UNION SELECT oid FROM pg_attrdef UNION SELECT indexrelid
			FROM pg_index) objects`
	oids := s.queryText(s.shards[0], listOIDs)
	s.runMigration(cluster, "ALTER INDEX by_time RENAME TO by_code")
	s.assertQuery(s.shards[0], listOIDs, oids)
	s.runCutover(handoff.Request{})
}

func TestCastBesideAnArrayIsADifference(t *testing.T) {
	s, cluster := newMigratableSplit(t, shipmentsSetup+";"+reprintedObjects)
	s.exec(s.source, strings.ReplaceAll(`DROP INDEX by_time;
		CREATE UNIQUE INDEX by_time ON shipments (shipment_id, (code IN ('a', 'b')) DESC, (at::date))
			WHERE code IN ('a', 'b');
		ALTER TABLE shipments DROP CONSTRAINT in_range,
			ADD CONSTRAINT in_range CHECK (account_id BETWEEN 0 AND 99 AND {condition}),
			ALTER is_known SET DEFAULT user::varchar(1) IN ('a', 'b');
		ALTER POLICY visible ON shipments USING ({condition});
		CREATE OR REPLACE FUNCTION is_open(code varchar, at timestamp DEFAULT '2020-01-01') RETURNS bool IMMUTABLE
			RETURN {condition};
		CREATE OR REPLACE TRIGGER keep_row BEFORE UPDATE ON shipments FOR EACH ROW
			WHEN (OLD.code IN ('a', 'b') AND NEW.at::date > '2001-01-01 00:00'::timestamp) EXECUTE FUNCTION keep_row()`,
		"{condition}", "code IN ('a', 'b') AND at::date > '2001-01-01 00:00'::timestamp"))
	s.waitForRefusal(handoff.Request{ToShards: true}, "by_time", "in_range", "is_known", "visible", "is_open",
		"keep_row")
	s.runMigration(cluster, "")
	s.runCutover(handoff.Request{})
}

func TestReprintedExpressionsOfPartitionsAreNoDifference(t *testing.T) {
	s, _ := newMigratableSplit(t, strings.ReplaceAll(`CREATE SEQUENCE lot;
		CREATE TABLE shipments (shipment_id int PRIMARY KEY, "Code" varchar(9),
			lot bigint DEFAULT CASE WHEN user::varchar IN ('a', 'b') THEN 0 ELSE nextval('lot') END,
			CHECK ({condition})) PARTITION BY RANGE (shipment_id);
		CREATE TABLE early PARTITION OF shipments ("Code" DEFAULT CASE WHEN user::varchar IN ('a', 'b') THEN 'a' END,
			CHECK ({condition})) FOR VALUES FROM (0) TO (10);
		CREATE UNIQUE INDEX ON shipments (shipment_id, ({condition})) WHERE {condition};
		CREATE UNIQUE INDEX ON early (shipment_id) WHERE {condition};
		CREATE POLICY visible ON early USING (EXISTS (SELECT FROM pg_roles WHERE rolname = early."Code"
			AND {condition}))`,
		"{condition}", `CASE WHEN "Code" IN ('a', 'b') THEN shipment_id BETWEEN 1 AND 9 AND "Code" <> '' END`))
	s.runCutover(handoff.Request{})
}
