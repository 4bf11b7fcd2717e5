package rowstore

import (
	"testing"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

func TestRestartReleasesOnlyTheLogOfAStoppedTable(t *testing.T) {
	replica := openReplica(t, newTestOptions(t), change.TotalLog)
	replica.mustApply(newEntry(commandHold, new(number(0))))
	replica.mustApply(newEntry(commandReset, &change.Reset{Action: change.ActionStop, Generation: 1}))
	options := newTestOptions(t)
	options.Directory = "/running"
	running := openReplica(t, options, change.TotalLog)
	running.mustApply(newEntry(commandHold, new(number(0))))
	for restarted, expected := range map[*testReplica]uint64{replica: noHold, running: 0} {
		restarted.mustApply(newEntry(commandRestart, &change.Restart{HasNoExemption: true}))
		if hold := restarted.view.Load().hold; hold != expected {
			t.Errorf("the hold is %d, expected %d", hold, expected)
		}
	}
}
