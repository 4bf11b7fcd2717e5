package proxy

import (
	"testing"

	"github.com/jackc/pgx/v5"
)

const epochQuery = "SELECT extract(epoch FROM '1970-01-01'::timestamptz)::int FROM constant"

func TestLiteralKeepsItsValueOnAnotherBackend(t *testing.T) {
	for name, statements := range map[string][3]string{
		"TimeZone":      {"SET TIME ZONE 1", epochQuery, "SET TimeZone = 'Asia/Tokyo'"},
		"SET LOCAL":     {"BEGIN; SET LOCAL TIME ZONE 1", epochQuery, "COMMIT"},
		"DateStyle":     {"SET DateStyle = DMY", "SELECT '13/01/2020'::date", "RESET ALL"},
		"IntervalStyle": {"SET IntervalStyle = sql_standard", "SELECT '-1 2:00'::interval", "RESET IntervalStyle"},
		"encoding":      {"SET NAMES 'LATIN1'", "SELECT length('ü')", "SET NAMES 'UTF8'"},
	} {
		t.Run(name, func(t *testing.T) {
			c := newComparison(t)
			c.compareQueries(statements[0])
			c.compare(newParse("literal", statements[1]), syncMessage)
			c.compareQueries(statements[2])
			const settingsQuery = "SELECT current_setting(unnest('{TimeZone,DateStyle,IntervalStyle}'::text[]))"
			for _, begin := range []string{"", "BEGIN"} {
				c.exec(c.other, "DEALLOCATE ALL")
				c.compareQueries(begin)
				c.compare(newCall("literal"), newUnnamed(settingsQuery), syncMessage)
				c.compareQueries("COMMIT", settingsQuery)
			}
		})
	}
}

func TestLiteralKeepsTheSettingsOfItsOwnBatch(t *testing.T) {
	c := newComparison(t)
	c.compare(newUnnamed("SET TIME ZONE 1"), newParse("literal", epochQuery), newUnnamed("SET TIME ZONE 2"), syncMessage)
	c.exec(c.other, "DEALLOCATE ALL")
	c.requireReply(c.compare(newCall("literal"), syncMessage), "DataRow [-3600]")
}

func TestParseOfLiteralDoesNotBeginPipeline(t *testing.T) {
	c := newComparison(t)
	replies := c.compare(newParse("literal", epochQuery), newUnnamed("VACUUM items"), syncMessage)
	c.requireReply(replies, "CommandComplete VACUUM")
}

func TestLiteralIsNotResolvedByAnotherSessionsSettings(t *testing.T) {
	f := newFixture(t)
	f.exec(f.connectDirectly(), "CREATE TABLE constant AS SELECT 1")
	first, second := f.connect("TimeZone=UTC"), f.connect("TimeZone=UTC")
	readEpoch := func(connection *pgx.Conn) (epoch int) {
		f.requireNoError(connection.QueryRow(f.ctx, epochQuery).Scan(&epoch))
		return epoch
	}
	readEpoch(first)
	f.exec(second, "BEGIN", "SET LOCAL TIME ZONE 1")
	readEpoch(second)
	f.exec(second, "COMMIT")
	if epoch := readEpoch(first); epoch != 0 {
		t.Fatalf("got the epoch %d after SET LOCAL, expected 0", epoch)
	}
}

func TestInvalidatedLiteralIsNotResolvedByAnotherSessionsSettings(t *testing.T) {
	f := newFixture(t)
	f.exec(f.connectDirectly(), "CREATE TABLE constant AS SELECT 1")
	first, second := f.connect("TimeZone=UTC"), f.connect("TimeZone=UTC")
	must(first.Prepare(f.ctx, "epoch", epochQuery))
	must(second.Prepare(f.ctx, "epoch", epochQuery))
	f.exec(f.admin, "ALTER TABLE constant SET (fillfactor = 50)")
	f.exec(second, "SET TIME ZONE 1", "epoch")
	var epoch int
	f.requireNoError(first.QueryRow(f.ctx, "epoch").Scan(&epoch))
	if epoch != 0 {
		t.Fatalf("got the epoch %d, expected 0", epoch)
	}
}
