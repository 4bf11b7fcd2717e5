package stream

import (
	"context"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/harness/memorystore"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

// slotProbe is a change.ExclusiveLog that decodes 2,000 records per second.
type slotProbe struct{ *probe }

func (slotProbe) HasExclusiveTail() {}

func (p slotProbe) Tail(ctx context.Context, after uint64, receive func(change.Page) error) error {
	return p.probe.Tail(ctx, after, func(page change.Page) error {
		wait.Sleep(ctx, time.Duration(len(page.Records))*time.Second/2000)
		return receive(page)
	})
}

// Expected to fail: see journal/bugs/slot-rewind-delays-other-sinks.md. The test passes while shard/0 is delayed.
func TestKnownBugRewindOfAnExclusiveLogDelaysTheOtherSinks(t *testing.T) {
	runWithFixture(t, memorystore.Options{}, func(f *fixture) {
		shards, index := []change.Store{f.probes["shard/0"], f.probes["shard/1"]}, f.probes["search/0"]
		f.topology = change.NewTopology(slotProbe{f.probes["total"]}, shards, []change.Sink{index})
		f.startReader(change.TotalLog, Options{MemoryBytes: 256 << 10})
		index.isPaused.Store(true)
		f.writeRows(10000, 100, 100)
		f.requireCurrent(time.Second, "shard/0")
		index.isPaused.Store(false)
		time.Sleep(time.Second)
		f.writeRows(1, 1, 100)
		time.Sleep(time.Second)
		if f.getState("shard/0").FindCursor(change.TotalLog).Position == f.getState("total").Head {
			f.Fatal("shard/0 is current: make this a regular test, and remove the known issue")
		}
	})
}
