package postgres_test

import (
	"context"
	"errors"
	"strings"
	"syscall"
	"testing"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/split/lifecycle"
	"github.com/tablesplit/tablesplit/pgroute"
)

// newSplitRestoredBesideStoppedSource aborts a split, calls afterAbort, and restores the controller and the shards to the
// cutover while the source is stopped. It returns once the shards serve and the source has started, with no stream running.
func newSplitRestoredBesideStoppedSource(t *testing.T, afterAbort func(*twoServerSplit)) *twoServerSplit {
	s, _ := newSplitWithEpochRecord(t)
	restartProcess := func() {
		for _, store := range s.stores {
			store.Close()
		}
		s.replaceStores()
	}
	s.handOff(true)
	s.createBackup(s.shardServer)
	s.handOff(false)
	s.abort()
	restartProcess()
	afterAbort(s)
	s.exec(s.source, "UPDATE shipments SET note = 'after abort'")
	requireNoError(t, s.sourceServer.stop(syscall.SIGINT))
	restartProcess()
	record := &epochRecord{epochs: map[int]uint32{0: 2, 1: 2}}
	s.total.SetEpochRecord(record)
	s.total.SetSplitReader(func(context.Context) (*lifecycle.Split, error) { return &lifecycle.Split{IsStarted: true}, nil })
	s.startOldCopy(s.shardServer)
	for _, store := range s.stores[1:] {
		s.waitUntil(func() error { _, err := store.PollState(s.ctx); return err })
	}
	requireNoError(t, s.sourceServer.start())
	return s
}

// waitWhileSourceIsIntact is waitForQuery on each shard. It fails as soon as the source loses a row's update.
func (s *twoServerSplit) waitWhileSourceIsIntact(query, expected string) {
	s.Helper()
	for _, pool := range s.shards {
		s.waitUntil(func() error {
			s.assertQuery(s.source, "SELECT count(*) FROM shipments WHERE note = 'after abort'", "200")
			if s.queryText(pool, query) != expected {
				return errors.New(query + " did not return " + expected)
			}
			return nil
		})
	}
}

func (s *twoServerSplit) waitUntilShardsNeedChoice() {
	s.Helper()
	s.waitWhileSourceIsIntact("SELECT count(*) FROM "+s.getMetadata()+".flag WHERE name = 'needs choice'", "1")
	s.assertSQLState(s.shards[0], buildUpdate(0, "second write side"), pgroute.CodeFenced)
}

func TestShardsRestoredBesideAStoppedSourceDoNotOverwriteIt(t *testing.T) {
	t.Parallel()
	for name, afterAbort := range map[string]func(*twoServerSplit){
		"no metadata": func(*twoServerSplit) {},
		"metadata of the row API": func(s *twoServerSplit) {
			s.waitUntil(func() error { _, err := s.putNote(s.ctx, 1, "row API"); return err })
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSplitRestoredBesideStoppedSource(t, afterAbort)
			s.startStreams()
			s.waitUntilShardsNeedChoice()
			s.stopStreams()
			for _, pool := range s.shards {
				s.exec(pool, "SELECT "+s.getMetadata()+".abandon_shard()")
			}
			s.waitWhileSourceIsIntact("SELECT to_regclass('shipments')", "")
			s.start().assertConverged()
			s.assertNote(s.shards[0], 0, "after abort")
		})
	}
}

func TestSourceOfASecondSplitDoesNotJoinARestoredShard(t *testing.T) {
	s := newSplitRestoredBesideStoppedSource(t, func(s *twoServerSplit) { s.start().stopStreams() })
	s.waitUntil(func() error { _, err := s.total.PollState(s.ctx); return err })
	for shard := range shardCount {
		join := &change.Join{Log: change.LogID(shard), ReaderTerm: 9, Position: 2, Owners: []change.Ownership{{Shard: shard, Epoch: 2}}}
		if _, err := s.total.Join(s.ctx, join); err == nil {
			t.Fatalf("the source joined the log of shard %d, expected an error", shard)
		}
	}
	s.waitWhileSourceIsIntact("SELECT to_regclass('shipments')", "")
}

func TestRestoredShardsStayClosedUntilTheOperatorConfirmsThem(t *testing.T) {
	s := newSplitRestoredBesideStoppedSource(t, func(*twoServerSplit) {})
	s.exec(s.shards[0], buildUpdate(0, "after restore"))
	s.startStreams()
	s.waitUntilShardsNeedChoice()
	requireNoError(t, s.sourceServer.stop(syscall.SIGINT))
	s.waitUntil(func() error {
		_, err := s.stores[1].PollState(s.ctx)
		if err == nil {
			t.Fatal("the witness confirmed shard 0 again")
		} else if strings.Contains(err.Error(), "connection refused") {
			return nil
		}
		return err
	})
	for _, pool := range s.shards {
		s.exec(pool, "SELECT "+s.getMetadata()+".confirm_ownership()")
	}
	requireNoError(t, s.sourceServer.start())
	s.split.assertConverged()
	s.assertNote(s.source, 0, "after restore")
}
