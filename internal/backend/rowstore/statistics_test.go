package rowstore

import (
	"testing"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

func TestLogRateIgnoresThePositionsOfAJump(t *testing.T) {
	t.Parallel()
	const recordCount = 3
	replica := startReplica(t, change.TotalLog)
	replica.write(newPut(1, "before"))
	replica.mustApply(newEntry(commandRestart, &change.Restart{}))
	amendment := change.NewAmendment(&replica.view.Load().state.Shards[0])
	amendment.Recovery.IsUnconfirmed = false
	replica.mustApply(newEntry(commandAmend, amendment))
	replica.write(newPut(2, "after"))
	replica.flush()
	// A write in a future slice stays recent however slowly the test runs.
	replica.load.slices = &[loadSliceCount]loadSlice{{number: 1 << 40, writeCount: 1}}
	statistics, err := replica.getStatistics()
	requireNoError(t, err)
	actual, expected := statistics.LogBytesPerSecond/statistics.WritesPerSecond, float64(statistics.LogBytes)/recordCount
	if expected == 0 || actual < 0.99*expected || actual > 1.01*expected {
		t.Fatalf("the log grows by %g bytes per write, expected %g", actual, expected)
	}
}
