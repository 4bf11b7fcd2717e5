package rowstore

import (
	"testing"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

func TestRestartReleasesOnlyTheLogOfAStoppedTable(t *testing.T) {
	for action, expected := range map[change.Action]uint64{change.ActionStop: noHold, change.ActionStart: 0} {
		replica := startReplica(t, change.TotalLog)
		replica.mustApply(newEntry(commandHold, new(number(0))))
		replica.mustApply(newEntry(commandReset, &change.Reset{Action: action, Generation: 1}))
		replica.mustApply(newEntry(commandRestart, &change.Restart{HasNoExemption: true}))
		if hold := replica.view.Load().hold; hold != expected {
			t.Errorf("action %d: the hold is %d, expected %d", action, hold, expected)
		}
	}
}

func TestStoppedTableReleasesItsLogWithoutARequest(t *testing.T) {
	t.Parallel()
	c := startCluster(t, nil, nil)
	requireNoError(t, c.topology.Total.Retain(c.ctx, 0))
	// A retry after a lost response returns Superseded.
	if err := c.topology.Total.Reset(c.ctx, &change.Reset{Action: change.ActionStop, Generation: 1}); !failure.Is(err, failure.Superseded) {
		requireNoError(t, err)
	}
	for _, node := range c.Nodes {
		c.WaitUntil("the stopped table has released its log", func() bool {
			current := c.getTable(node, change.TotalLog).view.Load()
			return current.state.GetLifecycle().Mode == change.ModeStopped && current.hold == noHold
		})
	}
}
