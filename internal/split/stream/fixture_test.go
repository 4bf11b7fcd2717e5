package stream

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tablesplit/tablesplit/internal/harness/bubble"
	"github.com/tablesplit/tablesplit/internal/harness/memorystore"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

// probe wraps a store, counts the reader's calls, and injects faults.
type probe struct {
	*memorystore.Store
	callCount, applyCount, recordCount, tailCount, openTailCount atomic.Int64
	stateReadCount                                               atomic.Int64
	isDown, isPaused                                             atomic.Bool
	// pageDelay slows the log, and applyError fails each Apply.
	pageDelay  atomic.Int64
	applyError atomic.Pointer[error]
}

func (p *probe) waitUntilUp(ctx context.Context) {
	p.callCount.Add(1)
	for p.isDown.Load() && wait.Sleep(ctx, 10*time.Millisecond) {
	}
}

func (p *probe) GetState(ctx context.Context) (*change.State, error) {
	p.stateReadCount.Add(1)
	p.waitUntilUp(ctx)
	return p.Store.GetState(ctx)
}

func (p *probe) Retain(ctx context.Context, position uint64) error {
	p.waitUntilUp(ctx)
	return p.Store.Retain(ctx, position)
}

func (p *probe) Apply(ctx context.Context, batch *change.Batch) (change.BatchResult, error) {
	p.waitUntilUp(ctx)
	if err := p.applyError.Load(); err != nil {
		return change.BatchResult{}, *err
	}
	p.applyCount.Add(1)
	p.recordCount.Add(int64(len(batch.Records)))
	return p.Store.Apply(ctx, batch)
}

func (p *probe) Tail(ctx context.Context, after uint64, receive func(change.Page) error) error {
	p.tailCount.Add(1)
	p.openTailCount.Add(1)
	defer p.openTailCount.Add(-1)
	return p.Store.Tail(ctx, after, func(page change.Page) error {
		wait.Sleep(ctx, time.Duration(p.pageDelay.Load()))
		return receive(page)
	})
}

// fixture is a total table, two shards and one search partition, in virtual time. A key's shard is its first byte.
type fixture struct {
	*testing.T
	cluster       *memorystore.Cluster
	topology      *change.Topology
	probes        map[string]*probe
	sequenceCount uint64
}

func runWithFixture(t *testing.T, options memorystore.Options, test func(f *fixture)) {
	bubble.Test(t, func(t *testing.T) {
		options.ComputeShard = func(key []byte) int { return int(key[0] - '0') }
		f := &fixture{T: t, cluster: memorystore.NewCluster(2, 1, options), probes: map[string]*probe{}}
		for i, store := range f.cluster.ListStores() {
			f.probes[f.cluster.Topology.Targets[i].Name] = &probe{Store: store}
		}
		f.topology = change.NewTopology(f.probes["total"], []change.Store{f.probes["shard/0"], f.probes["shard/1"]}, []change.Sink{f.probes["search/0"]})
		test(f)
	})
}

// startReader runs a reader until stop is called or the test ends. stop returns the error of Run.
func (f *fixture) startReader(log change.LogID, options Options) (reader *Reader, stop func() error) {
	options.Topology, options.Log = f.topology, log
	options.IsPaused = func(name string) bool { return f.probes[name].isPaused.Load() }
	if options.SpoolDirectory == "" {
		options.SpoolDirectory = f.TempDir()
	}
	reader = NewReader(options)
	ctx, cancel := context.WithCancel(f.Context())
	var err error
	done := make(chan struct{})
	go func() {
		defer close(done)
		err = reader.Run(ctx)
	}()
	stop = func() error {
		cancel()
		<-done
		return err
	}
	f.Cleanup(func() { _ = stop() })
	synctest.Wait()
	return reader, stop
}

func (f *fixture) require(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

// writeRows writes count values of valueBytes, cycling through keyCount keys in both shards, and lets the reader run after each.
func (f *fixture) writeRows(count, keyCount, valueBytes int) {
	f.Helper()
	for i := range count {
		f.sequenceCount++
		write := &change.Write{Operation: change.OperationPut, Key: fmt.Appendf(nil, "%d-%d", i%2, i%keyCount), Value: make([]byte, valueBytes)}
		write.Request.Sequence = 1
		copy(write.Request.Session[:], fmt.Sprint(f.sequenceCount))
		copy(write.Value, write.Request.Session[:])
		_, err := f.cluster.Write(f.Context(), write)
		f.require(err)
		time.Sleep(time.Millisecond)
	}
}

func (f *fixture) getState(name string) *change.State {
	f.Helper()
	state, err := f.probes[name].Store.GetState(f.Context())
	f.require(err)
	return state
}

func (f *fixture) getStatistics(name string) change.Statistics {
	f.Helper()
	statistics, err := f.probes[name].GetStatistics(f.Context())
	f.require(err)
	return statistics
}

// requireCurrent fails unless, after delay, each named sink is at the total table's head and has exactly its rows.
func (f *fixture) requireCurrent(delay time.Duration, names ...string) {
	f.Helper()
	time.Sleep(delay)
	synctest.Wait()
	for _, name := range names {
		state := f.getState(name)
		if cursor, head := state.FindCursor(change.TotalLog), f.getState("total").Head; cursor == nil || cursor.Position != head {
			f.Fatalf("%s has cursor %+v, expected position %d", name, cursor, head)
		}
		expected := slices.DeleteFunc(f.cluster.Total.ListRows(0), func(row change.Row) bool { return state.FindShard(row.Shard) == nil })
		isEqual := func(a, b change.Row) bool {
			return a.Version == b.Version && bytes.Equal(a.Key, b.Key) && bytes.Equal(a.Value, b.Value)
		}
		if actual := f.probes[name].ListRows(0); !slices.EqualFunc(actual, expected, isEqual) {
			f.Fatalf("the %d rows of %s differ from the %d expected", len(actual), name, len(expected))
		}
	}
}

func getSinkStatus(reader *Reader, name string) SinkStatus {
	sinks := reader.GetStatus().Sinks
	return sinks[slices.IndexFunc(sinks, func(sink SinkStatus) bool { return sink.Name == name })]
}

var allSinks = []string{"shard/0", "shard/1", "search/0"}

// healthyLag is the longest that a batch is held back.
var healthyLag = batchIntervals[urgencyNormal]
