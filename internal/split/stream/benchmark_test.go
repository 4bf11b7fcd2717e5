package stream

import (
	"context"
	"encoding/binary"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

const benchmarkShardCount, benchmarkPartitionCount, benchmarkPageLength = 64, 8, 128

// syntheticStore is a log of recordCount changes to distinct 750-byte rows, and a sink that discards them.
type syntheticStore struct {
	change.Store
	recordCount uint64
	// connected counts the sinks that have not reported their cursors, and finished those that have not reached the end.
	connected, finished *sync.WaitGroup
}

func (s *syntheticStore) Retain(context.Context, uint64) error { return nil }

func (s *syntheticStore) GetState(context.Context) (*change.State, error) {
	s.connected.Done()
	return &change.State{Cursors: []change.Cursor{{Log: change.TotalLog}}}, nil
}

func (s *syntheticStore) Apply(_ context.Context, batch *change.Batch) (change.BatchResult, error) {
	if batch.Through >= s.recordCount {
		s.finished.Done()
	}
	return change.BatchResult{Cursor: batch.Through}, nil
}

func (s *syntheticStore) Tail(ctx context.Context, after uint64, receive func(change.Page) error) (err error) {
	s.connected.Wait()
	records, keys, value := make([]change.Record, benchmarkPageLength), make([][16]byte, benchmarkPageLength), make([]byte, 734)
	for ; after < s.recordCount && err == nil; after += benchmarkPageLength {
		for i := range records {
			position := after + uint64(i) + 1
			binary.BigEndian.PutUint64(keys[i][:], position)
			records[i] = change.Record{
				Position: position, Kind: change.RecordPut, Origin: change.TotalLog, Shard: int(position * 37 % benchmarkShardCount),
				Version: change.Version{Epoch: 1, Position: position}, Key: keys[i][:], Value: value, Request: change.RequestID{Sequence: 1},
			}
		}
		err = receive(change.Page{After: after, Through: after + benchmarkPageLength, Records: records})
	}
	if err == nil {
		<-ctx.Done()
	}
	return err
}

// startSyntheticReader returns a group that is done when every sink has all b.N changes.
func startSyntheticReader(b *testing.B, isPaused func(string) bool) (*Reader, *sync.WaitGroup) {
	store := &syntheticStore{recordCount: uint64(b.N), connected: new(sync.WaitGroup), finished: new(sync.WaitGroup)}
	store.connected.Add(1 + benchmarkShardCount + benchmarkPartitionCount)
	store.finished.Add(benchmarkShardCount + benchmarkPartitionCount)
	shards, partitions := make([]change.Store, benchmarkShardCount), make([]change.Sink, benchmarkPartitionCount)
	for i := range shards {
		shards[i], partitions[i%benchmarkPartitionCount] = store, store
	}
	// The sinks' cursors are known, so they need no Join.
	reader := NewReader(Options{
		Topology: change.NewTopology(store, shards, partitions), Log: change.TotalLog, IsPaused: isPaused,
		MemoryBytes: 128 << 20, SpoolDirectory: b.TempDir(), SpoolBytes: 8 << 30,
	})
	var running sync.WaitGroup
	running.Go(func() { _ = reader.Run(b.Context()) })
	b.Cleanup(running.Wait)
	return reader, store.finished
}

// BenchmarkFanOut measures one change from the tail to its shard and its search partition.
func BenchmarkFanOut(b *testing.B) {
	_, finished := startSyntheticReader(b, nil)
	finished.Wait()
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "changes/s")
}

// BenchmarkCatchUp measures one change from the spool to a paused index. Run it with -benchtime 2400000x.
func BenchmarkCatchUp(b *testing.B) {
	var isResumed atomic.Bool
	reader, finished := startSyntheticReader(b, func(name string) bool { return strings.HasPrefix(name, "search") && !isResumed.Load() })
	for reader.GetStatus().Head < uint64(b.N) {
		time.Sleep(time.Millisecond)
	}
	b.ResetTimer()
	isResumed.Store(true)
	finished.Wait()
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "changes/s")
}
