package postgres_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/split/handoff"
)

const (
	nestedTypesSetup = `
CREATE TYPE mood AS ENUM ('calm'); CREATE DOMAIN known_mood AS mood; CREATE TYPE size AS ENUM ('small');
CREATE TYPE sizes AS RANGE (subtype = size); CREATE TYPE dimensions AS (width int, height int);
CREATE TABLE parcels (id int PRIMARY KEY, %s)`
	replaceNote = "ALTER TABLE shipments DROP COLUMN note, ADD COLUMN note text"
)

// Each of these changes the stored values, and leaves the names and types of the columns as they were.
func TestAlterationThatKeepsTheColumnListIsNoticed(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ column, alteration string }{
		"replaced column": {"note text DEFAULT 'secret'", "ALTER TABLE parcels DROP note, ADD note text"},
		"array of domain": {"note known_mood[] DEFAULT '{calm}'", "ALTER TYPE mood RENAME VALUE 'calm' TO 'quiet'"},
		"range of enum":   {"note sizes DEFAULT '[small,)'", "ALTER TYPE size RENAME VALUE 'small' TO 'tiny'"},
		"replaced field": {"note dimensions DEFAULT '(1,2)'",
			"ALTER TYPE dimensions DROP ATTRIBUTE height, ADD ATTRIBUTE height int"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSplit(t, "parcels", "id", fmt.Sprintf(nestedTypesSetup, test.column)+
				"; INSERT INTO parcels SELECT generate_series(1, 20); ALTER TABLE parcels ALTER note DROP DEFAULT").start()
			s.exec(s.source, test.alteration)
			if _, err := s.total.Handoff(s.ctx, fenceStep); err == nil {
				t.Fatal("the altered table accepted a fence")
			}
			s.waitForMessage(change.TotalLog, "resume_stream()")
		})
	}
}

func TestErasedValuesStayErasedAfterResume(t *testing.T) {
	s := newShipmentsSplit(t).start()
	s.exec(s.source, replaceNote)
	s.waitForMessage(change.TotalLog, "resume_stream()")
	s.exec(s.source, "SELECT "+s.getMetadata()+".resume_stream()")
	s.assertConverged()
	s.handOff(true)
	s.assertQuery(s.shards[0], "SELECT count(note) FROM shipments", "0")
}

func TestAlteredSinkIsRepairedBeforeItBecomesTheWriteSide(t *testing.T) {
	s := newShipmentsSplit(t).start()
	resume := "SELECT " + s.getMetadata() + ".resume_stream()"
	s.exec(s.shards[0], replaceNote)
	s.waitForCutoverRefusal("resume_stream()")
	s.exec(s.shards[0], resume)
	s.handOff(true)
	s.assertQuery(s.shards[0], "SELECT bool_and(note IS NOT NULL) FROM shipments", "true")

	s.exec(s.source, replaceNote)
	s.waitForRefusal(handoff.Request{}, "resume_stream()")
	s.exec(s.source, resume)
	s.handOff(false)
	s.assertQuery(s.source, "SELECT count(note) FROM shipments", "200")
}

// Both rewrites update the catalog row of a column that was added with a default.
// removeToastTable leaves the table without the simplest proof that ALTER TABLE has not rewritten it.
const removeToastTable = "; ALTER TABLE shipments ALTER note TYPE varchar(20)"

func TestVacuumFullIsNotTakenForARewriteOfATableWithAToastTable(t *testing.T) {
	s := newSplit(t, "shipments", "shipment_id", shipmentsSetup+`;
		ALTER TABLE shipments ADD priority int DEFAULT 3; ALTER TABLE shipments ALTER priority DROP DEFAULT`)
	requireNoError(t, s.total.Prepare(s.ctx, nil))
	for _, expected := range []string{"", "was rewritten by ALTER TABLE"} {
		s.exec(s.source, "UPDATE shipments SET note = 'updated'")
		s.exec(s.source, "VACUUM FULL shipments")
		s.assertQuery(s.source, "SELECT "+s.getMetadata()+".find_alteration()", expected)
		s.exec(s.source, "ALTER TABLE shipments ALTER priority TYPE int USING 7")
	}
}

func TestVacuumFullIsNotTakenForARewriteAfterEveryRowWasUpdated(t *testing.T) {
	s := newSplit(t, "shipments", "shipment_id", shipmentsSetup+removeToastTable+`;
		ALTER TABLE shipments ADD priority int DEFAULT 3, ADD rank int NOT NULL DEFAULT 0, ADD weight int DEFAULT 1 CHECK (weight > 0);
		ALTER TABLE shipments ALTER rank DROP DEFAULT, ALTER weight DROP DEFAULT`)
	// Before version 18, NOT NULL is no object of the catalog. See TestKnownBugVacuumFullIsTakenForARewrite.
	if s.queryText(s.source, "SELECT current_setting('server_version_num')::int < 180000") == "true" {
		s.exec(s.source, "ALTER TABLE shipments ADD CHECK (rank IS NOT NULL)")
	}
	requireNoError(t, s.total.Prepare(s.ctx, nil))
	const update = "UPDATE shipments SET note = 'updated'"
	query := "SELECT " + s.getMetadata() + ".find_alteration()"
	for _, column := range []string{"priority", "rank", "weight"} {
		rewrite := s.begin(s.source, "ALTER TABLE shipments ALTER "+column+" TYPE int USING 7; "+update)
		s.assertQuery(rewrite, query, "was rewritten by ALTER TABLE")
		requireNoError(t, rewrite.Rollback(s.ctx))
	}
	s.exec(s.source, update)
	s.exec(s.source, "VACUUM FULL shipments")
	s.assertQuery(s.source, query, "")
}

func TestVacuumFullIsNotTakenForARewriteOfAnAddedColumn(t *testing.T) {
	s := newSplit(t, "shipments", "shipment_id", shipmentsSetup+removeToastTable+"; ALTER TABLE shipments ADD priority int DEFAULT 3")
	requireNoError(t, s.total.Prepare(s.ctx, nil))
	query := "SELECT " + s.getMetadata() + ".find_alteration()"
	rewrite := s.begin(s.source, "ALTER TABLE shipments ALTER priority TYPE int USING priority + 1")
	s.assertQuery(rewrite, query, "was rewritten by ALTER TABLE")
	requireNoError(t, rewrite.Rollback(s.ctx))
	s.exec(s.source, "VACUUM FULL shipments")
	s.assertQuery(s.source, query, "")
}

func TestShardThatIsAlteredAfterItsPreparationRefusesTheFence(t *testing.T) {
	s := newShipmentsSplit(t).start()
	s.handOff(true)
	shard := s.topology.Shards[0]
	state, err := shard.GetState(s.ctx)
	requireNoError(t, err)
	owner := state.Shards[0].Ownership
	requireNoError(t, s.total.PrepareHandoff(s.ctx, owner))
	s.exec(s.shards[0], replaceNote)
	_, err = shard.Handoff(s.ctx, []change.Handoff{{Kind: change.RecordFence, Ownership: owner}})
	if err == nil || !strings.Contains(err.Error(), "resume_stream()") {
		t.Fatalf("the fence returned %v, expected the alteration", err)
	}
}
