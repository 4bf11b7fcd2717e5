package postgres_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// The publication rules out REPLICA IDENTITY FULL, so an update's record lacks the body that it keeps.
const narrowParcelsSetup = parcelsSetup + `; UPDATE parcels SET body = build_body(id);
	CREATE PUBLICATION warehouse FOR TABLE parcels (id, account_id)`

func TestUpdatesUnderSavepointsKeepTOASTValuesWithoutARepair(t *testing.T) {
	s := newSplit(t, "parcels", "account_id", narrowParcelsSetup).start()
	const update = "BEGIN; SAVEPOINT nested; UPDATE parcels SET status = random(); COMMIT"
	s.exec(s.source, update)
	s.handOff(true)
	s.exec(s.shards[0], update)
	s.assertConverged()
	if rejoinCount := s.countRejoins(); rejoinCount > 0 {
		t.Fatalf("the sinks rejoined the log %d times, expected no repair", rejoinCount)
	}
}

// The table has the last body when the first update is decoded. A sink that got it then would go back to an older one.
func TestUpdateDoesNotTakeTheTOASTValueOfALaterTransaction(t *testing.T) {
	s := newSplit(t, "parcels", "account_id", narrowParcelsSetup)
	requireNoError(t, s.total.Retain(s.ctx, 0))
	start := s.getHead()
	for _, assignment := range []string{"status = 'held'", "body = 'older' || body", "body = 'newer' || build_body(1)"} {
		s.exec(s.source, "UPDATE parcels SET "+assignment+" WHERE id = 1")
	}
	records := s.waitForRecords(s.startTail(start), 3)
	if !records[0].IsPartialUpdate() {
		t.Fatalf("the first update became a record of kind %d, expected a partial update", records[0].Kind)
	}
	isNewer := func(record change.Record) bool { return bytes.Contains(record.Value, []byte("newer")) }
	if index := slices.IndexFunc(records, isNewer); index != 2 || len(records) != 3 {
		t.Fatalf("record %d of %d is the first with the last body, expected the last of three", index, len(records))
	}
}
