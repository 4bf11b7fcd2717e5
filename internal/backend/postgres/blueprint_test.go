package postgres_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/tablesplit/tablesplit/internal/backend/postgres"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/split/handoff"
)

func replaceUser(url, role string) string {
	return strings.Replace(url, "//tablesplit:", "//"+role+":", 1)
}

// createRole returns the name of a new role that logs in with the server's password.
func (s *testServer) createRole(t *testing.T, attributes string) string {
	name := "role_" + strings.ToLower(rand.Text())
	requireNoError(t, s.Exec(t.Context(), "postgres",
		fmt.Sprintf("CREATE ROLE %s LOGIN PASSWORD '%s' %s", name, s.Password, attributes)))
	return name
}

const applicationSetup = `
CREATE SCHEMA util; CREATE EXTENSION pg_trgm SCHEMA util; CREATE EXTENSION btree_gist; CREATE EXTENSION unaccent;
CREATE EXTENSION moddatetime; CREATE EXTENSION pgcrypto;
CREATE COLLATION util.byte_order (locale = 'POSIX');
CREATE TYPE state AS ENUM ('new', 'held'); CREATE TYPE leg AS (state state, place text);
CREATE TYPE weights AS RANGE (subtype = float8, subtype_diff = float8mi);
CREATE DOMAIN grams AS int; CREATE FUNCTION is_light(grams) RETURNS bool IMMUTABLE RETURN $1 < 1000;
CREATE DOMAIN light_grams AS grams CHECK (is_light(VALUE));
CREATE TEXT SEARCH CONFIGURATION plain_words (COPY = simple);
ALTER TEXT SEARCH CONFIGURATION plain_words ALTER MAPPING FOR word WITH unaccent, simple;
CREATE FUNCTION util.next_code() RETURNS text LANGUAGE sql AS $$ SELECT 'code' $$;
CREATE TABLE parcels (
  id bigserial, account_id int, code text COLLATE util.byte_order DEFAULT util.next_code(), legs leg[], span weights,
  weight light_grams, note text, signature text, updated_at timestamptz, parent_id bigint, period int4range,
  words tsvector GENERATED ALWAYS AS (to_tsvector('plain_words', note)) STORED, PRIMARY KEY (id, account_id),
  CHECK (account_id BETWEEN 0 AND 1000 AND code::varchar IN ('code', 'other')),
  EXCLUDE USING gist (account_id WITH =, period WITH &&),
  FOREIGN KEY (parent_id, account_id) REFERENCES parcels ON DELETE CASCADE) WITH (fillfactor = 70);
ALTER SEQUENCE parcels_id_seq RENAME TO parcel_numbers;
CREATE INDEX by_note ON parcels USING gin (note util.gin_trgm_ops);
INSERT INTO parcels (account_id, note) SELECT n, 'loaded' FROM generate_series(1, 20) n;
CREATE FUNCTION compute_signature(text) RETURNS text LANGUAGE plpgsql AS $$
  BEGIN RETURN left(encode(digest($1, 'sha1'), 'hex'), 4); END $$;
REVOKE ALL ON FUNCTION compute_signature FROM PUBLIC;
CREATE FUNCTION sign_parcel() RETURNS trigger LANGUAGE plpgsql AS $$
  BEGIN NEW.signature := compute_signature(NEW.note); RETURN NEW; END $$;
CREATE TRIGGER sign BEFORE INSERT ON parcels FOR EACH ROW EXECUTE FUNCTION sign_parcel();
CREATE TRIGGER touch BEFORE UPDATE ON parcels FOR EACH ROW EXECUTE FUNCTION moddatetime(updated_at);
ALTER TABLE parcels ENABLE ROW LEVEL SECURITY;
CREATE POLICY unloaded ON parcels TO {role} USING (note <> 'loaded');
GRANT SELECT, INSERT, DELETE, UPDATE (weight) ON parcels TO {role}; GRANT USAGE ON SEQUENCE parcel_numbers TO {role};
GRANT USAGE ON SCHEMA util TO {role}; GRANT EXECUTE ON FUNCTION compute_signature TO {role}`

func TestShardsServeTheApplicationWithoutManualDDL(t *testing.T) {
	role := requireServer(t, getSharedServer).createRole(t, "")
	s := newSplit(t, "parcels", "account_id", strings.ReplaceAll(applicationSetup, "{role}", role))
	application := s.connect(replaceUser(s.shardURLs[0], role))
	requireNoError(t, s.stores[1].Prepare(s.ctx, nil))
	s.assertSQLState(application, "TABLE parcels", "42501") // A table that is not loaded would give wrong answers.
	s.start().runCutover(handoff.Request{})

	account := findShardKey(0, 1)
	s.exec(application, fmt.Sprintf(`INSERT INTO parcels (account_id, note, period) VALUES (%[1]d, 'Émile', '[1,5)');
		INSERT INTO parcels (account_id, note, parent_id) VALUES (%[1]d, 'child', (SELECT max(id) FROM parcels));
		UPDATE parcels SET weight = 5`, account))
	s.assertQuery(
		application,
		"SELECT (code, signature, words, updated_at IS NOT NULL) FROM parcels WHERE parent_id IS NULL",
		s.queryText(s.source, "SELECT ('code', compute_signature('Émile'), to_tsvector('plain_words', 'Émile'), true)"),
	)
	s.exec(application, "SELECT nextval('parcel_numbers')")
	s.assertSQLState(application, "UPDATE parcels SET note = ''", "42501")
	s.assertSQLState(application, "UPDATE parcels SET weight = 1000", "23514")
	s.assertSQLState(application,
		fmt.Sprintf("INSERT INTO parcels (account_id, note, period) VALUES (%d, '', '[2,3)')", account), "23P01")
	s.assertQuery(s.shards[0], "SELECT reloptions FROM pg_class WHERE relname = 'parcels'", "{fillfactor=70}")
	s.assertQuery(s.shards[0], "SELECT has_function_privilege('public', 'compute_signature(text)', 'EXECUTE')", "false")
	s.assertQuery(s.shards[0], "SELECT to_regclass('by_note')", "by_note")
	s.assertConverged()
	s.exec(application, "DELETE FROM parcels WHERE parent_id IS NULL")
	s.assertConverged()
	s.assertQuery(s.source, "SELECT count(*) FROM parcels", "20")
}

func TestCutoverNeedsTheApplicationsPrivileges(t *testing.T) {
	role := requireServer(t, getSharedServer).createRole(t, "")
	s := newSplit(t, "shipments", "shipment_id", shipmentsSetup+"; GRANT SELECT, UPDATE ON shipments TO "+role).start()
	database := s.queryText(s.shards[1], "SELECT current_database()")
	s.exec(s.shards[0], "REVOKE UPDATE ON shipments FROM "+role)
	s.exec(s.shards[1], "REVOKE CONNECT ON DATABASE "+database+" FROM PUBLIC")
	s.waitForCutoverRefusal("lacks UPDATE ON TABLE shipments", "lacks CONNECT ON DATABASE")
	s.exec(s.shards[0], "GRANT UPDATE ON shipments TO "+role)
	s.exec(s.shards[1], "GRANT CONNECT ON DATABASE "+database+" TO "+role)
	s.handOff(true)
	for _, url := range s.shardURLs {
		s.exec(s.connect(replaceUser(url, role)), "UPDATE shipments SET note = 'after cutover'")
	}
	s.assertConverged()
}

const addTrigger = `CREATE TRIGGER late BEFORE UPDATE ON shipments
	FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger()`

func TestCutoverIsRefusedDuringAMigration(t *testing.T) {
	s := newShipmentsSplit(t).start()
	s.handOff(true) // The first handoff installs the fence, and so would wait for the migration's lock anyway.
	s.handOff(false)
	migration := s.begin(s.source, addTrigger)
	s.waitForCutoverRefusal("an open transaction")
	requireNoError(t, migration.Commit(s.ctx))
	s.waitForCutoverRefusal(`lacks trigger "late"`)
}

// interceptedStore calls beforeHandoff before each step of a handoff.
type interceptedStore struct {
	*postgres.Source
	beforeHandoff func()
}

func (s interceptedStore) Handoff(ctx context.Context, steps []change.Handoff) ([]change.Ownership, error) {
	s.beforeHandoff()
	return s.Source.Handoff(ctx, steps)
}

func TestCutoverIsRefusedByAMigrationBetweenItsCheckAndItsFence(t *testing.T) {
	t.Parallel()
	for ending, reason := range map[string]string{"COMMIT": `lacks trigger "late"`, "SELECT": "an open transaction"} {
		t.Run(ending, func(t *testing.T) {
			s := newShipmentsSplit(t).start()
			session, err := s.source.Acquire(s.ctx)
			requireNoError(t, err)
			defer session.Release()
			migrate := sync.OnceFunc(func() {
				if _, err := session.Exec(s.ctx, "BEGIN; "+addTrigger+"; "+ending); err != nil {
					t.Error(err)
				}
			})
			intercepted := *s
			intercepted.topology = change.NewTopology(interceptedStore{s.total, migrate}, s.topology.Shards, nil)
			intercepted.waitForCutoverRefusal(reason)
		})
	}
}
