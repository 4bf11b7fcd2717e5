package lifecycle

import (
	"errors"
	"testing"

	"github.com/tablesplit/tablesplit/internal/harness/memorystore"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// Expected to fail: see journal/bug-restore-during-command.md. The test passes while nothing releases the log.
func TestKnownBugDelayedStopKeepsTheLogHeld(t *testing.T) {
	cluster := memorystore.NewCluster(1, 0, memorystore.Options{})
	stop := &change.Reset{Action: change.ActionStop, Generation: 3}
	if err := errors.Join(cluster.Total.Retain(t.Context(), 0), cluster.Total.Reset(t.Context(), stop)); err != nil {
		t.Fatal(err)
	}
	aborted := Split{SplitGeneration: 1, LastGeneration: 4}
	states := []*change.State{cluster.Total.TakeImage().State, cluster.Shards[0].TakeImage().State}
	if !cluster.Total.IsLogRetained() || aborted.FindLostCommand(states, 1) != "" {
		t.Fatal("the log is released: make this a regular test, and remove the known issue")
	}
}
