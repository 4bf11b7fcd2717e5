package splitter

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// restartedSink has every row of shard 0, and refuses reads until confirmedAt.
type restartedSink struct {
	change.Sink
	confirmedAt time.Time
}

func (s restartedSink) GetState(context.Context) (*change.State, error) {
	state := change.NewState(change.TotalLog, []int{0})
	state.Shards[0].HasRows, state.Shards[0].Recovery.IsUnconfirmed = true, time.Now().Before(s.confirmedAt)
	return state, nil
}

func (s restartedSink) WaitState(ctx context.Context, _ []change.ShardVersion) (*change.State, error) {
	return s.GetState(ctx)
}

func TestWaitUntilCaughtUpOutlastsTheConfirmationOfARestartedSink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, sink := &Service{}, restartedSink{confirmedAt: time.Now().Add(time.Minute)}
		s.Cluster = &config.Config{Shards: 1}
		s.Topology = &change.Topology{Targets: []change.Target{{Sink: sink, Shards: []int{0}, Log: change.NoLog}}}
		if err := s.waitUntilCaughtUp(t.Context()); err != nil || time.Now().Before(sink.confirmedAt) {
			t.Fatalf("waitUntilCaughtUp returned error %v at %s before the confirmation, expected nil after it", err, time.Until(sink.confirmedAt))
		}
	})
}
