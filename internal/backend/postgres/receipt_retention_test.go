package postgres_test

import (
	"testing"

	"github.com/tablesplit/tablesplit/internal/backend/postgres"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

func addIdempotencyKey(write *change.Write, key string) *change.Write {
	write.Request = change.NewKeyedRequestID(key, *write)
	return write
}

// sendWrite repeats write as a client does, until its answer is definite.
func (s *split) sendWrite(store postgres.Store, write *change.Write) (result change.WriteResult, err error) {
	s.Helper()
	s.waitUntil(func() error {
		if result, err = store.Write(s.ctx, write); failure.IsTransient(err) {
			return err
		}
		return nil
	})
	return result, err
}

func (s *split) assertOutcome(store postgres.Store, write *change.Write, expected change.Outcome) change.Version {
	s.Helper()
	result, err := s.sendWrite(store, write)
	if err != nil || result.Outcome != expected {
		s.Fatalf("the write returned %+v and error %v, expected outcome %d", result, err, expected)
	}
	return result.Version
}

func (s *split) assertRejected(store postgres.Store, write *change.Write) {
	s.Helper()
	if result, err := s.sendWrite(store, write); !failure.Is(err, failure.Invalid) {
		s.Fatalf("the write returned %+v and error %v, expected Invalid", result, err)
	}
}

func TestReceiptsOutlastAnAbortUntilTheyExpire(t *testing.T) {
	s := newSplit(t, "parcels", "id", "CREATE TABLE parcels (id int PRIMARY KEY, note text)").start()
	put, deletion := addIdempotencyKey(s.newPut(1, nil), "first"), s.newDelete(1)
	deletion.Request.Sequence = 1
	s.assertOutcome(s.total, put, change.OutcomeCreated)
	// The session's receipt gets a later epoch than the next installation has.
	s.handOff(true)
	s.handOff(false)
	s.assertOutcome(s.total, deletion, change.OutcomeDeleted)
	s.abort()
	requireNoError(t, postgres.DropExpiredReceipts(s.ctx, s.total))
	s.assertOutcome(s.total, put, change.OutcomeCreated)
	s.assertQuery(s.source, "SELECT count(*) FROM parcels", "0")
	next := s.newPut(1, nil)
	next.Request.Sequence = 2
	s.assertOutcome(s.total, next, change.OutcomeCreated)
	s.assertOutcome(s.total, next, change.OutcomeCreated)

	s.abortStores(s.total)
	s.exec(s.source, "UPDATE "+s.getMetadata()+"_receipts.receipt SET written_at = now() - interval '7 minutes'")
	requireNoError(t, postgres.DropExpiredReceipts(s.ctx, s.total))
	s.assertQuery(s.source, "SELECT count(*) FROM pg_namespace WHERE nspname LIKE 'tablesplit%'", "0")
}

func TestRepeatOfARejectedWriteIsRejected(t *testing.T) {
	s := newSplit(t, "parcels", "id", "CREATE TABLE parcels (id int PRIMARY KEY, grams int, max_grams int, CHECK (grams <= max_grams))").start()
	id := findShardKey(0, 0)
	s.assertOutcome(s.total, s.newPut(id, columnValues{"max_grams": 1}), change.OutcomeCreated)
	patch := addIdempotencyKey(s.newPatch(id, columnValues{"grams": 5}), "first")
	s.assertRejected(s.total, patch)
	s.exec(s.source, "UPDATE parcels SET max_grams = 9")
	s.assertRejected(s.total, patch)
	s.handOff(true)
	s.assertRejected(s.stores[1], patch)
	s.assertOutcome(s.stores[1], addIdempotencyKey(patch, "second"), change.OutcomeUpdated)
}
