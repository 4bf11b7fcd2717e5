package rowstore

import (
	"slices"
	"testing"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// A follower that catches up applies in one call what its leader applied in several.
func TestReceiptsCopiedAfterAGapAreKeptHoweverEntriesAreBatched(t *testing.T) {
	t.Parallel()
	newJoin := func(position uint64) testEntry {
		return newEntry(commandJoin, &change.Join{
			Log: change.TotalLog, Previous: position - 1, Position: position, VoidsReceipts: true,
			Owners: []change.Ownership{{Epoch: change.InitialEpoch}},
		})
	}
	newPage := func(position uint64, sessions ...byte) testEntry {
		snapshot := change.Version{Epoch: change.InitialEpoch, Position: position}
		page := &change.ReceiptPage{Snapshots: []change.Snapshot{{Low: snapshot, High: snapshot}}, IsLast: true}
		for _, session := range sessions {
			page.Receipts = append(page.Receipts, change.Receipt{
				Request: change.RequestID{Session: [16]byte{session}, Sequence: 1},
				Result:  change.WriteResult{Outcome: change.OutcomeCreated, Version: change.Version{Epoch: 1, Position: 1}},
			})
		}
		return newEntry(commandReceipts, page)
	}
	const keptSession, lostSession = 1, 2
	entries := []testEntry{newJoin(1), newPage(1, 0, keptSession, lostSession), newJoin(2), newPage(2, 0, keptSession)}
	for _, isFlushed := range []bool{false, true} {
		for _, batchLength := range []int{1, 2, 4} {
			replica := startReplica(t, 0)
			requireNoError(t, replica.runExclusively(func() error {
				replica.sessions.capacity = 1 // Each page overflows after its first receipt.
				return nil
			}))
			for batch := range slices.Chunk(entries, batchLength) {
				for _, command := range replica.applyEntries(batch...) {
					requireNoError(t, command.Err)
				}
				if isFlushed {
					replica.flush()
				}
			}
			requireNoError(t, replica.runExclusively(func() error {
				requireNoError(t, replica.sessions.prefetchReceipts()) // as at the start of an Apply call
				for session, expected := range map[byte]bool{keptSession: true, lostSession: false} {
					if _, isFound := replica.sessions.findReceipt(0, [16]byte{session}); isFound != expected {
						t.Errorf("batchLength=%d isFlushed=%t: the receipt of session %d is found = %t, expected %t",
							batchLength, isFlushed, session, isFound, expected)
					}
				}
				return nil
			}))
		}
	}
}
