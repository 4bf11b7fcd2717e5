package stream

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/harness/memorystore"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// stoppingLog is a change.ExclusiveLog whose server begins to shut down when a tail has reached a jump.
type stoppingLog struct {
	slotProbe
	isStopping atomic.Bool
}

func (l *stoppingLog) Tail(_ context.Context, after uint64, receive func(change.Page) error) error {
	l.openTailCount.Add(1)
	defer l.openTailCount.Add(-1)
	l.isStopping.Store(true)
	through := after + change.MinJump
	return receive(change.Page{After: after, Through: through, Records: []change.Record{{Position: through, Origin: 1}}})
}

func (l *stoppingLog) GetState(ctx context.Context) (*change.State, error) {
	if l.isStopping.Load() {
		return nil, failure.New(failure.Unavailable, "the server is shutting down")
	}
	return l.probe.GetState(ctx)
}

func TestReaderClosesItsTailWhileItCannotReadTheHead(t *testing.T) {
	runWithFixture(t, memorystore.Options{}, func(f *fixture) {
		log := &stoppingLog{slotProbe: slotProbe{f.probes["total"]}}
		f.topology = change.NewTopology(log, []change.Store{f.probes["shard/0"], f.probes["shard/1"]}, nil)
		f.startReader(change.TotalLog, Options{})
		time.Sleep(time.Second)
		if isStopping, count := log.isStopping.Load(), log.openTailCount.Load(); !isStopping || count != 0 {
			f.Fatalf("isStopping = %t with %d open tails, expected true with none", isStopping, count)
		}
	})
}
