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
