package postgres_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/tablesplit/tablesplit/internal/backend/postgres"
	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/split/lifecycle"
)

// abortedSplit has had a cutover and a rollback, and an abort has released its source but no shard.
type abortedSplit struct {
	*twoServerSplit
	// controllerState is nil while the controller is down.
	controllerState atomic.Pointer[lifecycle.Split]
	stopShard       *change.Reset
}

func newAbortedSplit(t *testing.T) *abortedSplit {
	t.Parallel()
	s := &abortedSplit{twoServerSplit: &twoServerSplit{sourceServer: newPrivateServer(t), shardServer: newPrivateServer(t)}}
	s.split = newSource(t, s.sourceServer, shipmentsSetup).openStores(s.shardServer, "shipments", "account_id")
	s.total.SetEpochRecord(&epochRecord{epochs: map[int]uint32{}})
	s.controllerState.Store(&lifecycle.Split{IsStarted: true})
	s.total.SetSplitReader(func(context.Context) (*lifecycle.Split, error) {
		if state := s.controllerState.Load(); state != nil {
			return state, nil
		}
		return nil, errRecordDown
	})
	s.start().handOff(true)
	s.handOff(false)
	s.stopStreams()
	state, err := s.total.GetState(s.ctx)
	requireNoError(t, err)
	s.stopShard = &change.Reset{Action: change.ActionStop, Generation: 1, Discard: true, Owners: state.ListOwners()}
	abort := lifecycle.Operation{Kind: lifecycle.KindAbort, Generation: 1, IsDecided: true, Owners: state.ListOwners()}
	s.controllerState.Store(&lifecycle.Split{LastGeneration: 2, Operations: []lifecycle.Operation{abort}})
	s.abortStores(s.total)
	return s
}

func (s *abortedSplit) waitUntilSourceServes() {
	s.Helper()
	for id := range 10 {
		s.waitUntil(func() error {
			_, err := s.putNote(s.ctx, id+1, "row API")
			if err != nil && !failure.Is(err, failure.Unavailable) {
				s.Fatal(err)
			}
			return err
		})
	}
	s.exec(s.source, "UPDATE shipments SET note = 'plain SQL'")
	s.assertQuery(s.source, "SELECT count(*) FROM pg_trigger WHERE tgrelid = 'shipments'::regclass", "0")
}

func (s *abortedSplit) restartSource() {
	requireNoError(s.T, errors.Join(s.sourceServer.stop(syscall.SIGINT), s.sourceServer.start()))
}

func TestShardOfAnAbortedSplitDoesNotBecomeTheWriteSide(t *testing.T) {
	s := newAbortedSplit(t)
	requireNoError(t, s.stores[1].Reset(s.ctx, s.stopShard))
	decided := s.controllerState.Swap(nil)
	if _, err := s.putNote(s.ctx, 1, "without the controller"); !failure.Is(err, failure.Unavailable) {
		t.Fatalf("the write returned error %v, expected Unavailable", err)
	}
	s.exec(s.source, "UPDATE shipments SET note = 'without the controller'")
	s.controllerState.Store(decided)
	s.waitUntilSourceServes()
	s.restartSource()
	s.waitUntilSourceServes()
	requireNoError(t, s.stores[2].Reset(s.ctx, s.stopShard))
}

func TestAbortedSourceServesWithoutTheShardsServer(t *testing.T) {
	s := newAbortedSplit(t)
	s.abortStores(s.stores[1:]...)
	s.controllerState.Store(&lifecycle.Split{LastGeneration: 2})
	s.waitUntilSourceServes()
	requireNoError(t, s.shardServer.stop(syscall.SIGINT))
	s.restartSource()
	s.waitUntilSourceServes()
}

func TestShardBackupOfAnAbortedSplitIsRemoved(t *testing.T) {
	t.Parallel()
	for name, controllerState := range map[string]*lifecycle.Split{
		"no split": {LastGeneration: 2}, "second split": {IsStarted: true, LastGeneration: 2}, "new cluster": {},
		"restored controller": {IsStarted: true},
	} {
		t.Run(name, func(t *testing.T) {
			s, _ := newSplitWithEpochRecord(t)
			s.handOff(true)
			s.createBackup(s.shardServer)
			s.handOff(false)
			s.abort()
			for _, store := range s.stores {
				store.Close()
			}
			s.replaceStores().total.SetSplitReader(func(context.Context) (*lifecycle.Split, error) {
				return controllerState, nil
			})
			s.exec(s.source, "UPDATE shipments SET note = 'after abort'")
			if name == "second split" {
				s.start().stopStreams()
			}
			s.startOldCopy(s.shardServer)
			for shard, pool := range s.shards {
				if controllerState.LastGeneration == 0 {
					s.waitUntil(func() error {
						if _, err := s.stores[1+shard].GetState(s.ctx); !strings.Contains(fmt.Sprint(err), "abandon_shard()") {
							return errors.Join(errors.New("expected an error that names abandon_shard()"), err)
						}
						return nil
					})
					s.exec(pool, "SELECT "+s.getMetadata()+".abandon_shard()")
				}
				s.waitUntil(func() error { _, err := s.stores[1+shard].GetState(s.ctx); return err })
				s.waitForQuery(pool, "SELECT to_regclass('shipments')", "")
			}
			s.start().assertConverged()
			s.assertNote(s.source, 0, "after abort")
		})
	}
}

func TestSourceOfAnEarlierSplitJoinsThePresentOneOrStaysClosed(t *testing.T) {
	s := newShipmentsSplit(t).start()
	s.handOffShard(0, true)
	s.stopStreams()
	s.exec(s.source, fmt.Sprintf("UPDATE %[1]s.shard_creation SET created_at = 1; UPDATE %[1]s.ownership SET confirmed_incarnation = ''", s.getMetadata()))
	s.replaceStores().waitUntil(func() error { _, err := s.total.PollState(s.ctx); return err })
	readCreation := "SELECT created_at FROM " + s.getMetadata() + ".shard_creation WHERE shard = 1"
	s.assertQuery(s.source, readCreation, s.queryText(s.shards[1], readCreation))
	// The other shard has had a handoff, and the epochs of two splits cannot be compared.
	s.assertQuery(s.source, "SELECT confirmed_incarnation FROM "+s.getMetadata()+".ownership WHERE shard = 0", "")
}

func TestStartReplacesAShardThatARefusedStartHasLeft(t *testing.T) {
	s := newShipmentsSplit(t)
	s.waitUntil(func() error { return s.stores[1].Prepare(s.ctx, nil) })
	s.exec(s.shards[0], "DELETE FROM "+s.getMetadata()+".flag; CREATE INDEX earlier_definition ON shipments (note)")
	settings := &config.Config{Shards: shardCount, PostgreSQL: &config.PostgreSQL{
		Source: config.Database{URL: s.sourceURL}, Shards: []config.Database{{URL: s.shardURLs[0]}, {URL: s.shardURLs[1]}},
	}}
	cluster, err := postgres.OpenCluster(settings, s.schema, nil, nil)
	requireNoError(t, err)
	t.Cleanup(func() { _ = cluster.Close() })
	s.waitUntil(func() error { return cluster.Prepare(s.ctx, s.topology) })
	s.assertQuery(s.shards[0], "SELECT concat(to_regclass('shipments'), to_regclass('earlier_definition'))", "shipments")
}

func TestSplitOfAnEarlierReleaseRecognizesItsShards(t *testing.T) {
	s := newShipmentsSplit(t).start()
	for _, pool := range []database{s.source, s.shards[0], s.shards[1]} {
		s.exec(pool, fmt.Sprintf("DELETE FROM %[1]s.shard_creation; DELETE FROM %[1]s.flag", s.getMetadata()))
	}
	s.waitForQuery(s.source, "SELECT count(*) FROM "+s.getMetadata()+".legacy_shard", "2")
	s.stopStreams()
	s.exec(s.shards[0], "UPDATE "+s.getMetadata()+".store SET message_prefix = 'of another split'")
	for shard, pool := range s.shards {
		s.exec(pool, "UPDATE "+s.getMetadata()+".ownership SET confirmed_incarnation = ''")
		s.stores[1+shard].Close()
	}
	for _, store := range s.replaceStores().stores {
		_, _ = store.PollState(s.ctx) // The first connection starts the confirmation.
	}
	s.waitForQuery(s.shards[0], "SELECT to_regclass('shipments')", "")
	s.waitForQuery(s.shards[1], "SELECT confirmed_incarnation <> '' FROM "+s.getMetadata()+".ownership", "true")
}
