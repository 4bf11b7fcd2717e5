package postgres_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/tablesplit/tablesplit/internal/backend/postgres"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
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
	s.assertSQLState(s.source, s.route(buildUpdate(0, "second write side")), pgroute.CodeWrongSide)
}

// test/compatibility converts the stores that the earlier releases themselves have installed.
func TestStoreIsConvertedOnceAtItsFirstUse(t *testing.T) {
	s := newShipmentsSplit(t)
	requireNoError(t, s.total.PrepareHandoff(s.ctx))
	metadata := s.getMetadata()
	s.exec(s.source, "UPDATE "+metadata+".store SET format_version = 2; DROP FUNCTION "+metadata+".resume_stream; "+
		"UPDATE "+metadata+".applied_script SET revision = 1")
	for range 2 {
		other := openSource(t, postgres.Options{URL: s.sourceURL, Schema: s.schema, ShardCount: shardCount})
		s.waitUntil(func() error { return other.Prepare(s.ctx, nil) })
		s.assertQuery(s.source, "SELECT format_version FROM "+metadata+".store", fmt.Sprint(meta.FormatVersion))
		s.assertQuery(s.source, "SELECT to_regproc('"+metadata+".resume_stream') IS NOT NULL", "true")
	}
	s.start().handOff(true)
	s.assertConverged()
}

func TestProcessOfAnEarlierReleaseCannotWriteAfterTheUpgrade(t *testing.T) {
	s := newShipmentsSplit(t)
	requireNoError(t, s.total.PrepareHandoff(s.ctx))
	write := "SET LOCAL tablesplit.writer = on; SELECT " + s.getMetadata() + ".append_marker(0, '')"
	s.assertSQLState(s.source, write, "55000")
	s.assertSQLState(s.source, "SET LOCAL tablesplit.script_revision = 1; "+write, "55000")
	s.exec(s.source, fmt.Sprint("SET LOCAL tablesplit.script_revision = ", meta.ScriptRevision, "; ", write))
}

func TestNodeIsNotReadyWhileALockDelaysItsUpgrade(t *testing.T) {
	s := newShipmentsSplit(t)
	requireNoError(t, s.total.PrepareHandoff(s.ctx))
	s.total.Close()
	s.exec(s.source, "DELETE FROM "+s.getMetadata()+".applied_script")
	holder := s.begin(s.source, "LOCK "+s.getMetadata()+".applied_script IN SHARE MODE")
	cluster := s.openCluster(s.shardURLs[0], shardCount)
	s.waitUntil(func() error {
		if cluster.CheckReady(s.ctx) == nil {
			return errors.New("CheckReady returned nil, expected an error")
		}
		return nil
	})
	requireNoError(t, holder.Commit(s.ctx))
	s.waitUntil(func() error { return cluster.CheckReady(s.ctx) })
}
