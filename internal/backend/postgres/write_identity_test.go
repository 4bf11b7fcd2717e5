package postgres_test

import (
	"testing"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

func TestRepeatIsRecognizedBetweenClientsOfDifferentReleases(t *testing.T) {
	s := newSplit(t, "parcels", "id", "CREATE TABLE parcels (id int PRIMARY KEY, note text DEFAULT 'none')").start()
	id := findShardKey(0, 0)
	newWrite := func(idempotencyKey string, omitted ...int) *change.Write {
		write := addIdempotencyKey(s.newPut(id, nil), idempotencyKey)
		write.OmittedColumns = omitted
		return write
	}
	const noteIndex, laterColumns = 1, change.LaterColumnsOffset + 2
	s.assertOutcome(s.total, newWrite("current release", noteIndex, laterColumns), change.OutcomeCreated)
	s.assertOutcome(s.total, s.newDelete(id), change.OutcomeDeleted)
	s.assertOutcome(s.total, newWrite("first release"), change.OutcomeCreated)
	s.handOff(true)
	for _, idempotencyKey := range []string{"current release", "first release"} {
		for _, omitted := range [][]int{nil, {noteIndex}, {noteIndex, laterColumns}} {
			s.assertOutcome(s.stores[1], newWrite(idempotencyKey, omitted...), change.OutcomeCreated)
		}
	}
	s.assertRejected(s.stores[1], newWrite("current release", laterColumns))
}
