package splitter

import (
	"slices"
	"testing"

	"github.com/tablesplit/tablesplit/internal/cluster/controller"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/server/admin"
	"github.com/tablesplit/tablesplit/internal/split/stream"
)

// A reader that has just moved to another splitter has no error, and has not read its sinks' cursors yet.
func TestStatusNamesAStreamThatIsConnecting(t *testing.T) {
	status := admin.Status{
		IsStreaming: true, Sinks: []admin.SinkStatus{{Name: "total"}}, Shards: make([]admin.ShardStatus, 1),
	}
	observed := observation{stores: []storeObservation{{}}}
	observed.State = &controller.State{}
	reader := stream.Status{Log: 0, Term: 1, Sinks: []stream.SinkStatus{{Name: "total"}}}
	addReaderLags(&status, &observed, &reader, map[string]int{"total": 0})
	reader.Log, reader.Term = change.TotalLog, 0 // A log without a reader has a problem of its own.
	addReaderLags(&status, &observed, &reader, map[string]int{"total": 0})
	observed.storeProblems.appendTo(&status)
	expected := []string{"the stream from shard/0 to total is connecting"}
	if status.IsStreaming || !slices.Equal(status.Problems, expected) {
		t.Fatalf("IsStreaming is %t with problems %q, expected false with %q", status.IsStreaming, status.Problems, expected)
	}
}

func TestShardWithMostRowsIsSkewedAtAnyShardCount(t *testing.T) {
	for _, shardCount := range []int{2, 4, 64} {
		if !isSkewed(1, 100, shardCount) || isSkewed(1.2/float64(shardCount), 10000, shardCount) {
			t.Errorf("with %d shards, expected skew only for the shard with every row", shardCount)
		}
	}
	if isSkewed(1, 100, 1) {
		t.Error("the only shard counts as skewed")
	}
}

func TestOnlyARunningReverseStreamPassesTheCheck(t *testing.T) {
	connected := []stream.SinkStatus{{Name: "total", IsConnected: true}}
	for name, test := range map[string]struct {
		reader    *stream.Status
		isRunning bool
	}{
		"healthy":     {&stream.Status{Sinks: connected}, true},
		"full spool":  {&stream.Status{Sinks: connected, LastError: "disk full", IsSpoolError: true}, true},
		"no reader":   {nil, false},
		"failing log": {&stream.Status{Sinks: connected, LastError: "the log has not answered"}, false},
		"connecting":  {&stream.Status{Sinks: []stream.SinkStatus{{Name: "total"}}}, false},
	} {
		if err := (readerSet{0: test.reader}).checkReverseStreams([]int{0}, true); (err == nil) != test.isRunning {
			t.Errorf("%s: the error is %v, expected isRunning=%t", name, err, test.isRunning)
		}
	}
}
