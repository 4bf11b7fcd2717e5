package stream

import (
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/harness/memorystore"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

func TestIdleReadersShareTheReadsOfASinkState(t *testing.T) {
	runWithFixture(t, memorystore.Options{}, func(f *fixture) {
		const intervalCount = 5
		options := Options{StateCache: &StateCache{}}
		for _, log := range []change.LogID{change.TotalLog, 0, 1} {
			f.startReader(log, options)
		}
		time.Sleep(cursorCheckInterval / 2)
		index := f.probes["search/0"]
		index.stateReadCount.Store(0)
		time.Sleep(intervalCount * cursorCheckInterval)
		if readCount := index.stateReadCount.Load(); readCount != intervalCount {
			f.Errorf("3 idle readers read the index's state %d times, expected %d", readCount, intervalCount)
		}
	})
}
