package rowstore

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

func TestRestartReleasesOnlyTheLogOfAStoppedTable(t *testing.T) {
	for action, expected := range map[change.Action]uint64{change.ActionStop: noHold, change.ActionStart: 0} {
		options := newTestOptions(t)
		options.FS = vfs.NewMem()
		replica := openReplica(t, options, change.TotalLog)
		t.Cleanup(replica.stop)
		replica.mustApply(newEntry(commandHold, new(number(0))))
		replica.mustApply(newEntry(commandReset, &change.Reset{Action: action, Generation: 1}))
		replica.mustApply(newEntry(commandRestart, &change.Restart{HasNoExemption: true}))
		if hold := replica.view.Load().hold; hold != expected {
			t.Errorf("action %d: the hold is %d, expected %d", action, hold, expected)
		}
	}
}
