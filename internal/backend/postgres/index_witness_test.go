package postgres_test

import (
	"context"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/pgroute"
)

// abortedIndex has epoch 3 in shard 0, and epoch 2 in shard 1.
type abortedIndex struct {
	change.Sink
	readCount atomic.Int64
}

func (i *abortedIndex) GetState(context.Context) (*change.State, error) {
	i.readCount.Add(1)
	state := change.NewState(change.NoLog, []int{0, 1})
	state.Shards[0].Epoch, state.Shards[1].Epoch = 3, 2
	return state, nil
}

func TestIndexKeepsAShardClosedThatWasRestoredWithTheController(t *testing.T) {
	s, _ := newSplitWithEpochRecord(t)
	s.handOff(true)
	s.stopStreams()
	for _, store := range s.stores {
		store.Close()
	}
	for _, server := range []*testServer{s.sourceServer, s.shardServer} {
		requireNoError(t, server.stop(syscall.SIGINT))
	}
	requireNoError(t, s.shardServer.start())
	index := &abortedIndex{}
	s.replaceStores().total.SetEpochRecord(&epochRecord{epochs: map[int]uint32{0: 2, 1: 2}})
	s.total.SetIndexSinks([]change.Sink{index})

	s.waitUntil(func() error { _, err := s.stores[2].PollState(s.ctx); return err })
	s.exec(s.shards[1], buildUpdate(1, "same epoch"))
	// A second read for shard 0 shows that its first confirmation has ended.
	for readCount := index.readCount.Load(); index.readCount.Load() < readCount+2 && s.ctx.Err() == nil; {
		if _, err := s.stores[1].PollState(s.ctx); err == nil {
			t.Fatal("the witness confirmed shard 0, expected an error")
		}
	}
	s.assertSQLState(s.shards[0], buildUpdate(0, "second write side"), pgroute.CodeFenced)
}
