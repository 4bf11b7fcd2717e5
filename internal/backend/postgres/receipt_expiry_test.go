package postgres_test

import (
	"errors"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

func TestReceiptOutlivesAForwardStepOfTheServersClock(t *testing.T) {
	s := newShipmentsSplit(t).start()
	receipts := s.getMetadata() + ".receipt"
	// This is how a new receipt looks after the clock has stepped forward by an hour.
	s.exec(s.source, "INSERT INTO "+receipts+` (sequence, position, epoch, outcome, shard, session, written_at)
		VALUES (1, 1, 1, 1, 0, '0123456789abcdef', now() - interval '1 hour')`)
	collectReceipts := s.total.NewReceiptCollection()
	requireCount := func(elapsed time.Duration, expected string) {
		t.Helper()
		requireNoError(t, errors.Join(s.stores[0].CollectGarbage(s.ctx, time.Hour), collectReceipts(s.ctx, elapsed)))
		s.assertQuery(s.source, "SELECT count(*) FROM "+receipts, expected)
	}
	requireCount(0, "1")
	requireCount(change.ReceiptWindow, "1")
	requireCount(2*change.ReceiptWindow, "0")
}
