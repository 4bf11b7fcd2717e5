package postgres_test

import (
	"testing"

	"github.com/tablesplit/tablesplit/pgroute"
)

// buildFenceRemoval does to the total table what the conversion to format 2 does before the first fence record.
func (s *split) buildFenceRemoval() string {
	return "DROP TRIGGER tablesplit_row ON shipments; UPDATE " + s.getMetadata() + ".store SET has_fence = false"
}

func TestFenceFailsIfTheTriggersAreRemovedWhileItWaits(t *testing.T) {
	s := newShipmentsSplit(t)
	requireNoError(t, s.total.PrepareHandoff(s.ctx))
	conversion := s.begin(s.source, "SELECT FROM "+s.getMetadata()+".state FOR UPDATE")
	fenced := make(chan error, 1)
	go func() {
		_, err := s.total.Handoff(s.ctx, fenceStep)
		fenced <- err
	}()
	s.waitForQuery(s.source, lockWaiterQuery+"'transactionid'", "true")
	s.exec(conversion, s.buildFenceRemoval())
	requireNoError(t, conversion.Commit(s.ctx))
	if err := <-fenced; err == nil {
		t.Fatal("the fence was committed on a table without its triggers")
	}
}

func TestResumeRestoresTheFenceOfAMovedShard(t *testing.T) {
	s := newShipmentsSplit(t).start()
	s.handOffShard(0, true)
	s.exec(s.source, s.buildFenceRemoval())
	s.exec(s.source, "SELECT "+s.getMetadata()+".resume_stream()")
	s.assertSQLState(s.source, buildUpdate(0, "second write side"), pgroute.CodeWrongSide)
}
