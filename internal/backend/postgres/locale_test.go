package postgres_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/split/verify"
	"github.com/tablesplit/tablesplit/pgroute"
)

const icuDatabase = "LOCALE_PROVIDER icu ICU_LOCALE 'en-US'"

// skipWithoutICU skips a test whose SQL names ICU, if the server was built without it.
func skipWithoutICU(t *testing.T, sql string) {
	server := requireServer(t, getSharedServer)
	if strings.Contains(sql, "icu") && server.Exec(t.Context(), "postgres", `SELECT '' COLLATE "en-x-icu"`) != nil {
		t.Skip("the server has no ICU")
	}
}

// newSplitInDatabases is newSplit with options for CREATE DATABASE.
func newSplitInDatabases(t *testing.T, sourceOptions, shardOptions, table, shardKey, setup string) *split {
	t.Parallel()
	skipWithoutICU(t, sourceOptions)
	server := requireServer(t, getSharedServer)
	return newSource(t, server, setup, "TEMPLATE template0", sourceOptions).
		openStores(server, table, shardKey, "TEMPLATE template0", shardOptions)
}

func TestShardsInAnotherLocaleBehaveLikeTheSource(t *testing.T) {
	s := newSplitInDatabases(t, icuDatabase, "", "people", "account_id", fmt.Sprintf(`
		CREATE TABLE people (id int, account_id int DEFAULT %d, name text,
			folded text GENERATED ALWAYS AS (lower(name)) STORED,
			PRIMARY KEY (id, account_id));
		CREATE UNIQUE INDEX one_name ON people (account_id, lower(name));
		INSERT INTO people (id, name) VALUES (1, 'ÉMILE'), (2, 'Zoe'), (3, 'adam')`, findShardKey(0, 0))).start()
	s.handOff(true)
	s.assertQuery(s.shards[0], "SELECT string_agg(folded, ' ' ORDER BY name) FROM people", "adam émile zoe")
	s.assertSQLState(s.shards[0], "INSERT INTO people (id, name) VALUES (4, 'émile')", "23505")
	s.assertConverged()
}

func TestVerifyComparesGeneratedColumns(t *testing.T) {
	s := newSplit(t, "shipments", "account_id",
		shipmentsSetup+"; ALTER TABLE shipments ADD is_first bool GENERATED ALWAYS AS (shipment_id = 1) STORED").start()
	s.assertConverged()
	// This stores another value without a change of definition, as a function or a locale that differs would.
	s.exec(s.shards[pgroute.ComputeShard("1", shardCount)], `BEGIN;
		UPDATE pg_attribute SET attgenerated = '' WHERE attname = 'is_first';
		SET LOCAL tablesplit.writer = 'on'; UPDATE shipments SET is_first = false WHERE shipment_id = 1;
		UPDATE pg_attribute SET attgenerated = 's' WHERE attname = 'is_first'; COMMIT`)
	report, err := verify.Run(s.ctx, verify.Options{Topology: s.topology, RangeBytes: 1 << 20})
	if err != nil || report.DifferenceCount != 1 {
		t.Fatalf("verify returned %+v and error %v, expected 1 difference", report, err)
	}
}

func TestOtherServerEncodings(t *testing.T) {
	t.Parallel()
	// In WIN1252 the euro sign is below é, and in UTF-8 above it.
	for encoding, letters := range map[string]string{"LATIN1": "aéÿ", "WIN1252": "a€é", "EUC_JP": "a亜一", "SQL_ASCII": "a€é"} {
		t.Run(encoding, func(t *testing.T) {
			options, constraints := "ENCODING '"+encoding+"'", ""
			if encoding == "EUC_JP" {
				for _, name := range []string{"code", "details", "note"} {
					constraints += fmt.Sprintf(`, CONSTRAINT tablesplit_exact_%[1]s
						CHECK (convert_from(convert_to(concat(%[1]s), 'UTF8'), 'UTF8') COLLATE "C" = concat(%[1]s))`, name)
				}
			}
			s := newSplitInDatabases(t, options, options, "parcels", "code", fmt.Sprintf(`
				CREATE TABLE parcels (code text PRIMARY KEY, details jsonb, note text%s);
				INSERT INTO parcels SELECT letter || n, to_jsonb(letter), repeat(letter, 900)
				FROM generate_series(1, 1000) n, string_to_table('%s', ' ') letter`,
				constraints, strings.Join(strings.Split(letters, ""), " "))).start()
			s.exec(s.source, "UPDATE parcels SET code = code || 'x' WHERE code LIKE '%7'")
			s.assertConverged()
			s.handOff(true)
			s.exec(s.shards[0], "UPDATE parcels SET note = code WHERE code LIKE '%3'")
			s.assertConverged()
		})
	}
}

func TestTextWithoutAUnicodeMappingKeepsTheSinksIncompleteUntilItIsCorrected(t *testing.T) {
	t.Parallel()
	for encoding, message := range map[string]string{"SQL_ASCII": "invalid byte sequence", "WIN1252": "no equivalent"} {
		t.Run(encoding, func(t *testing.T) {
			options := "ENCODING '" + encoding + "'"
			s := newSplitInDatabases(t, options, options, "shipments", "account_id", shipmentsSetup).start()
			s.exec(s.source, `UPDATE shipments SET note = convert_from('\x9d', '`+encoding+"') WHERE shipment_id = 1")
			s.waitUntil(func() error {
				if state, err := s.stores[1].GetState(s.ctx); err != nil || state.IsComplete() {
					return fmt.Errorf("shard 0 has state %+v and error %w, expected it to be incomplete", state, err)
				}
				_, err := s.total.Scan(s.ctx, &change.Scan{}, func([]change.Row) error { return nil })
				if !strings.Contains(fmt.Sprint(err), message) {
					return fmt.Errorf("the repair's scan returned %w, expected %q", err, message)
				}
				return nil
			})
			s.exec(s.source, "UPDATE shipments SET note = 'é' WHERE shipment_id < 5")
			s.assertConverged()
		})
	}
}
