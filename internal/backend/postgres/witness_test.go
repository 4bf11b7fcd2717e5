package postgres_test

import (
	"context"
	"errors"
	"maps"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/split/handoff"
	"github.com/tablesplit/tablesplit/pgroute"
)

// epochRecord stands in for the controller.
type epochRecord struct {
	isDown    atomic.Bool
	readCount atomic.Int64
	mutex     sync.Mutex
	epochs    map[int]uint32
}

var errRecordDown = failure.New(failure.Unavailable, "the record is down")

func (r *epochRecord) RaiseEpochs(_ context.Context, epochs map[int]uint32) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isDown.Load() {
		return errRecordDown
	}
	for shard, epoch := range epochs {
		r.epochs[shard] = max(r.epochs[shard], epoch)
	}
	return nil
}

func (r *epochRecord) ReadEpochs(context.Context) (map[int]uint32, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.readCount.Add(1)
	return maps.Clone(r.epochs), nil
}

func newSplitWithEpochRecord(t *testing.T) (*twoServerSplit, *epochRecord) {
	t.Parallel()
	s := &twoServerSplit{sourceServer: newPrivateServer(t), shardServer: newPrivateServer(t)}
	s.split = newSource(t, s.sourceServer, shipmentsSetup).openStores(s.shardServer, "shipments", "account_id")
	record := &epochRecord{epochs: map[int]uint32{}}
	s.total.SetEpochRecord(record)
	s.start()
	return s, record
}

func TestRestartedOwnerServesWhileTheOtherServerIsDown(t *testing.T) {
	s, record := newSplitWithEpochRecord(t)
	s.handOffShard(0, true)
	s.waitForEpochs(record, map[int]uint32{0: 2, 1: 1})
	requireNoError(
		t,
		errors.Join(s.shardServer.stop(syscall.SIGQUIT), s.sourceServer.stop(syscall.SIGQUIT), s.sourceServer.start()),
	)
	s.waitForSQLState(s.source, s.route(buildUpdate(1, "without the shards")), "")
	requireNoError(t, errors.Join(s.sourceServer.stop(syscall.SIGQUIT), s.shardServer.start()))
	s.waitForSQLState(s.shards[0], buildUpdate(0, "without the source"), "")
	requireNoError(t, s.sourceServer.start())
	s.split.assertConverged()
}

func (s *split) waitForEpochs(record *epochRecord, expected map[int]uint32) {
	s.Helper()
	s.waitUntil(func() error {
		if epochs, _ := record.ReadEpochs(s.ctx); !maps.Equal(epochs, expected) {
			return failure.New(failure.Behind, "the record has epochs %v, expected %v", epochs, expected)
		}
		return nil
	})
}

func TestOwnerThatLostARollbackStaysClosedWhileTheOtherServerIsDown(t *testing.T) {
	s, record := newSplitWithEpochRecord(t)
	record.isDown.Store(true)
	if err := s.total.PrepareHandoff(s.ctx, change.Ownership{Epoch: change.InitialEpoch}); !errors.Is(
		err,
		errRecordDown,
	) {
		t.Fatalf("the cutover's preparation returned error %v, expected that of the record", err)
	}
	record.isDown.Store(false)
	s.handOff(true)
	s.createStandby(s.shardServer)
	record.isDown.Store(true)
	if _, err := handoff.Run(s.ctx, s.topology, handoff.Request{}); err == nil {
		t.Fatal("the rollback succeeded without the record, expected an error")
	}
	s.exec(s.shards[0], buildUpdate(0, "still the write side"))
	record.isDown.Store(false)
	s.handOff(false)
	s.exec(s.source, buildUpdate(0, "after rollback"))
	requireNoError(t, s.sourceServer.stop(syscall.SIGQUIT))

	s.failOver(s.shardServer)
	readCount := record.readCount.Load()
	s.waitUntil(func() error {
		if record.readCount.Load() < readCount+10 {
			return errors.New("the confirmation has not asked the record repeatedly")
		}
		return nil
	})
	s.assertSQLState(s.shards[0], buildUpdate(0, "second write side"), pgroute.CodeFenced)
	requireNoError(t, s.sourceServer.start())
	s.waitForSQLState(s.shards[0], buildUpdate(0, "second write side"), pgroute.CodeWrongSide)
	s.split.assertConverged()
	s.assertNote(s.shards[0], 0, "after rollback")
}
