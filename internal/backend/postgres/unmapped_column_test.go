package postgres_test

import (
	"testing"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

const twoParcelsSetup = "CREATE TABLE parcels (id int PRIMARY KEY, note text, unused text); INSERT INTO parcels VALUES (1), (2)"

func TestRowAPINeverHidesAValueOfAColumnThatTheSchemaLacks(t *testing.T) {
	s := newSplit(t, "parcels", "id", twoParcelsSetup)
	readRow := func(id int) (change.ReadResult, error) {
		return s.total.Read(s.ctx, &change.Read{Key: s.newDelete(id).Key, OwnerOnly: true, NeedsValidator: true})
	}
	var deletes []*change.Write
	for id := 1; id <= 2; id++ {
		result, err := readRow(id)
		requireNoError(t, err)
		write := s.newDelete(id)
		write.IfVersion, write.IfValidator = result.Version, result.Validator
		deletes = append(deletes, write)
	}
	s.exec(s.source, "ALTER TABLE parcels ADD is_held bool NOT NULL DEFAULT false, ADD tags text[] DEFAULT '{a}', ADD details json")
	s.exec(s.source, "UPDATE parcels SET is_held = true WHERE id = 1")

	_, err := readRow(1)
	s.assertErrorContains(err, "is_held")
	_, err = readRow(2)
	requireNoError(t, err)
	_, err = s.exportValues(s.total)
	s.assertErrorContains(err, "is_held")
	s.assertOutcome(s.total, deletes[0], change.OutcomePreconditionFailed)
	s.assertOutcome(s.total, deletes[1], change.OutcomeDeleted)
}

func TestRowAPIContinuesAfterADroppedColumnButNotARenamedOne(t *testing.T) {
	s := newSplit(t, "parcels", "id", twoParcelsSetup)
	s.assertOutcome(s.total, s.newPut(1, nil), change.OutcomeUpdated)
	s.exec(s.source, "ALTER TABLE parcels DROP unused")
	s.assertOutcome(s.total, s.newPut(3, columnValues{"note": "kept"}), change.OutcomeCreated)
	s.assertQuery(s.source, "SELECT note FROM parcels WHERE id = 3", "kept")
	s.readVersion(s.total, 3)

	s.exec(s.source, "ALTER TABLE parcels RENAME note TO label")
	_, err := s.total.Write(s.ctx, s.newPut(4, columnValues{"note": "lost"}))
	s.assertErrorContains(err, `the schema has column "note"`)
}

func TestRowAPIRefusesAValueForAColumnThatTookADroppedName(t *testing.T) {
	s := newSplit(t, "parcels", "id", twoParcelsSetup)
	s.assertOutcome(s.total, s.newPut(1, nil), change.OutcomeUpdated)
	s.exec(s.source, "ALTER TABLE parcels DROP note; ALTER TABLE parcels RENAME unused TO note")
	s.assertOutcome(s.total, s.newPut(1, columnValues{"note": "kept"}), change.OutcomeUpdated)
	_, err := s.total.Write(s.ctx, s.newPut(1, columnValues{"unused": "lost"}))
	s.assertErrorContains(err, `the table has no column "unused"`)
}

func TestRowAPIReadsATableThatWasRewrittenWithANewColumn(t *testing.T) {
	s := newSplit(t, "parcels", "id", twoParcelsSetup).start()
	s.exec(s.source, "ALTER TABLE parcels ADD token uuid DEFAULT gen_random_uuid()")
	_, err := s.total.Read(s.ctx, &change.Read{Key: s.newDelete(1).Key, OwnerOnly: true})
	requireNoError(t, err)
}
