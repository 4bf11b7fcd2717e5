package stream

import (
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/harness/memorystore"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

func TestIndexRejoinsAfterARecordThatIsTooLargeForIt(t *testing.T) {
	runWithFixture(t, memorystore.Options{}, func(f *fixture) {
		reader, _ := f.startReader(change.TotalLog, Options{})
		for _, name := range []string{"search/0", "shard/0"} {
			f.probes[name].applyError.Store(new(error(failure.New(failure.TooLarge, "the command exceeds the limit"))))
		}
		f.writeRows(1, 1, 8)
		time.Sleep(5 * time.Second)
		if state := f.getState("search/0"); state.FindCursor(change.TotalLog).Position != f.getState("total").Head ||
			getSinkStatus(reader, "search/0").RejoinCount != 1 {
			f.Errorf("the index has state %+v, expected one rejoin at the head", state)
		}
		if status := getSinkStatus(reader, "shard/0"); status.RejoinCount != 0 {
			f.Errorf("the shard has status %+v, expected no rejoin", status)
		}
	})
}
