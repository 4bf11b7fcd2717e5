package postgres_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/split/handoff"
	"github.com/tablesplit/tablesplit/internal/split/verify"
)

// applyCheckFixes runs the fix of each blocking problem of the source, and returns their number.
func (s *split) applyCheckFixes() (fixCount int) {
	s.Helper()
	problems, err := s.total.Check(s.ctx)
	requireNoError(s.T, err)
	for _, problem := range problems {
		if problem.IsBlocking {
			s.exec(s.source, problem.Fix)
			fixCount++
		}
	}
	return fixCount
}

// lossyColumns has, for each column that a copy could change, a value that it keeps and one that it would change.
var lossyColumns = map[string]struct{ encoding, columnType, primaryKey, exactValue, lossyValue string }{
	"xml declaration": {"UTF8", "xml", "id", `'<a/>'`, `'<?xml version="1.0" encoding="UTF-8"?><a/>'`},
	"xml array":       {"UTF8", "xml[]", "id", `'{<a/>,NULL}'`, `ARRAY['<?xml version="1.0"?><a/>'::xml]`},
	"seg":             {"UTF8", "seg", "id", "'1.5'", "'1.23456789'"},
	"padded key":      {"UTF8", "bpchar", "id, value", "'a'", "'a  '"},
	"EUC_JP":          {"EUC_JP", "text", "id", `E'\xa2\xe2'`, `E'\xad\xf0'`},
	"EUC_TW":          {"EUC_TW", "text", "id", `E'\xc4\xa1'`, `E'\x8e\xa1\xc4\xa1'`},
	"EUC_JIS_2004":    {"EUC_JIS_2004", "text", "id", `E'\xab\xc4'`, `E'\xa9\xdc\xab\xdc'`},
}

func TestColumnThatACopyCouldChangeNeedsAConstraint(t *testing.T) {
	t.Parallel()
	for name, test := range lossyColumns {
		t.Run(name, func(t *testing.T) {
			options := "ENCODING '" + test.encoding + "'"
			s := newSplitInDatabases(t, options, options, "parcels", "id", fmt.Sprintf(`CREATE EXTENSION seg;
				CREATE TABLE parcels (id int, value %s, PRIMARY KEY (%s));
				INSERT INTO parcels SELECT generate_series(1, 20), %s`, test.columnType, test.primaryKey, test.exactValue))
			if err := s.total.Prepare(s.ctx, nil); err == nil || !strings.Contains(err.Error(), "tablesplit_exact_value") {
				t.Fatalf("Prepare returned %v, expected a refusal that names the constraint", err)
			}
			if fixCount := s.applyCheckFixes(); fixCount != 1 {
				t.Fatalf("check returned %d blocking problems, expected 1", fixCount)
			}
			update := "UPDATE parcels SET value = " + test.lossyValue
			s.start().assertSQLState(s.source, update, "23514")
			s.assertConverged()
			s.handOff(true)
			s.assertSQLState(s.shards[0], update, "23514")

			s.exec(s.shards[0], "ALTER TABLE parcels DROP CONSTRAINT tablesplit_exact_value")
			s.waitForRefusal(handoff.Request{}, "shard/0", "tablesplit_exact_value")
		})
	}
}

// The split is in the state of one that an earlier release has started.
func TestVerifyReportsAValueThatTheCopyHasChanged(t *testing.T) {
	t.Parallel()
	for name, test := range lossyColumns {
		t.Run(name, func(t *testing.T) {
			options := "ENCODING '" + test.encoding + "'"
			s := newSplitInDatabases(t, options, options, "parcels", "id", fmt.Sprintf(
				"CREATE EXTENSION seg; CREATE TABLE parcels (id int, value %s, PRIMARY KEY (%s))", test.columnType, test.primaryKey))
			s.applyCheckFixes()
			s.start().exec(s.source, "ALTER TABLE parcels DROP CONSTRAINT IF EXISTS tablesplit_exact_value")
			s.exec(s.source, fmt.Sprintf("INSERT INTO parcels VALUES (1, %s), (2, %s)", test.exactValue, test.lossyValue))
			report, err := verify.Run(s.ctx, verify.Options{Topology: s.topology, RangeBytes: 1 << 20})
			if err != nil || report.DifferenceCount != 1 {
				t.Fatalf("verify returned %+v and error %v, expected 1 difference", report, err)
			}
			s.waitForCutoverRefusal("total", "tablesplit_exact_value")
		})
	}
}

func TestComparisonFailsOnARowOfAnotherShard(t *testing.T) {
	s := newShipmentsSplit(t).start()
	s.exec(s.shards[0], fmt.Sprintf("SET LOCAL tablesplit.writer = 'on'; INSERT INTO shipments VALUES (999, %d)", findShardKey(1, 0)))
	for _, repairs := range []bool{false, true} {
		report, err := verify.Run(s.ctx, verify.Options{Topology: s.topology, RangeBytes: 1 << 20, Repair: repairs})
		isMisplaced := func(d verify.Difference) bool {
			return d.Kind == verify.KindMisplaced && d.Target == "shard/0" && d.Shard == 1 && !d.IsRepaired
		}
		if err != nil || report.HasPassed() || !slices.ContainsFunc(report.Differences, isMisplaced) {
			t.Fatalf("verify with Repair %t returned %+v and error %v, expected a misplaced row", repairs, report, err)
		}
	}
	s.assertQuery(s.shards[0], "SELECT count(*)::text FROM shipments WHERE shipment_id = 999", "1")
}

func TestScanFailsIfTheIndexMissesARow(t *testing.T) {
	skipWithoutICU(t, icuDatabase)
	s := newSplit(t, "parcels", "code", `CREATE COLLATION changing (provider = icu, locale = 'en');
		CREATE TABLE parcels (code text COLLATE changing PRIMARY KEY);
		INSERT INTO parcels SELECT 'lot ' || generate_series(1, 5000); ANALYZE parcels;
		UPDATE pg_collation SET colllocale = 'en-u-kn' WHERE collname = 'changing'`)
	s.isCopyDisabled = true
	s.startStreams()
	s.waitForResult(s.source, "SELECT count(*) FROM pg_stat_activity WHERE backend_type = 'walsender' AND datname = current_database()", "1")
	scan := &change.Scan{Range: change.KeyRange{Start: []byte("a")}}
	_, err := s.total.Scan(s.ctx, scan, func([]change.Row) error { return nil })
	if err == nil || !strings.Contains(err.Error(), "REINDEX") {
		t.Fatalf("Scan returned %v, expected the advice to rebuild the index", err)
	}
}

func TestKeyAtTheEndOfTheTimestampRangeIsCopied(t *testing.T) {
	s := newSplitInDatabases(t, icuDatabase, icuDatabase, "parcels", "id", `CREATE TABLE parcels (id text, sent_at timestamp, PRIMARY KEY (id, sent_at));
		INSERT INTO parcels VALUES (1, '294276-12-31 23:59:59.999999'), (2, '294270-01-01 00:00:00.999999'),
			(3, '1969-12-31 23:59:59.5'), (4, '0044-03-15 12:00:00.000001 BC')`).start()
	s.assertConverged()
}

const replicaTriggerSetup = `CREATE FUNCTION mark_note() RETURNS trigger LANGUAGE plpgsql AS
		'BEGIN NEW.note := NEW.note || ''!''; RETURN NEW; END';
	CREATE TRIGGER mark_note BEFORE UPDATE ON shipments FOR EACH ROW EXECUTE FUNCTION mark_note();
	ALTER TABLE shipments ENABLE ALWAYS TRIGGER mark_note`

func TestTriggerThatFiresForReplicatedRowsStopsHandoffsAndTheStream(t *testing.T) {
	s := newShipmentsSplit(t).start()
	s.exec(s.source, replicaTriggerSetup)
	s.waitForCutoverRefusal("mark_note", "second time")
	s.exec(s.source, "DROP FUNCTION mark_note CASCADE")
	s.handOff(true)

	s.exec(s.source, replicaTriggerSetup)
	s.exec(s.shards[0], "UPDATE shipments SET note = 'updated'")
	s.waitForMessage(0, "ENABLE TRIGGER mark_note")
	s.exec(s.source, "ALTER TABLE shipments ENABLE TRIGGER mark_note")
	s.assertConverged()
}
