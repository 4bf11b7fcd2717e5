package rowstore

import (
	"testing"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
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
