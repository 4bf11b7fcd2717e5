package postgres_test

import (
	"errors"
	"testing"

	"github.com/tablesplit/tablesplit/internal/backend/postgres"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/clusterversion"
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

func TestStoreIsInstalledInTheFormatOfTheClusterVersion(t *testing.T) {
	s := newShipmentsSplit(t)
	version := s.installInFormat1(s.sourceURL, change.TotalLog, nil)
	readFormat := "SELECT format_version FROM " + s.getMetadata() + ".store"
	s.assertQuery(s.source, readFormat, "1")
	s.exec(s.source, buildUpdate(0, "format 1"))
	requireNoError(t, version.Raise(clusterversion.Newest))
	s.waitForQuery(s.source, readFormat, "2")
	s.start().handOff(true)
	s.assertConverged()
}

func TestConversionKeepsAShardFinished(t *testing.T) {
	s := newShipmentsSplit(t)
	version := s.installInFormat1(s.shardURLs[0], 0, s.total)
	s.exec(s.shards[0], "UPDATE "+s.getMetadata()+".store SET has_fence = false") // As the finish does.
	requireNoError(t, version.Raise(clusterversion.Newest))
	s.waitForQuery(s.shards[0], "SELECT format_version FROM "+s.getMetadata()+".store", "2")
	s.assertQuery(s.shards[0], "SELECT has_fence FROM "+s.getMetadata()+".store", "false")
}

func (s *split) installInFormat1(url string, log change.LogID, source *postgres.Source) *clusterversion.Gate {
	version := clusterversion.NewGate(clusterversion.V1, func(clusterversion.Version) error { return nil })
	options := postgres.Options{URL: url, Schema: s.schema, ShardCount: shardCount, Version: version}
	var store postgres.Store
	if log == change.TotalLog {
		store = openSource(s.T, options)
	} else {
		store = openShard(s.T, int(log), options, source)
	}
	s.waitUntil(func() error { return store.Prepare(s.ctx, nil) })
	return version
}

func TestProcessOfAnEarlierReleaseCannotWriteAfterTheUpgrade(t *testing.T) {
	s := newShipmentsSplit(t)
	version := s.installInFormat1(s.sourceURL, change.TotalLog, nil)
	write := "SET LOCAL tablesplit.writer = on; SELECT " + s.getMetadata() + ".append_marker(0, '')"
	s.exec(s.source, write)
	requireNoError(t, version.Raise(clusterversion.Newest))
	s.waitForQuery(s.source, "SELECT format_version FROM "+s.getMetadata()+".store", "2")
	s.assertSQLState(s.source, write, "55000")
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
