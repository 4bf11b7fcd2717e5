package change_test

import (
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

func TestSharedSinkHoldsItsFloorsWhileItsCopyIsStalled(t *testing.T) {
	empty, copied := change.NewState(0, []int{0}), change.NewState(change.TotalLog, []int{0})
	partial := change.NewState(0, []int{0})
	partial.Shards[0].Copied = append(partial.Shards[0].Copied, change.KeyRange{End: []byte("m")})
	schedule := change.FloorSchedule{IsShared: true}
	for index, step := range []struct {
		state *change.State
		isDue bool
	}{{empty, false}, {empty, false}, {partial, true}, {partial, false}, {copied, true}, {copied, true}} {
		current := []change.ShardVersion{{Version: change.Version{Epoch: 1, Position: uint64(index)}}}
		limits := schedule.TakeDueLimits(step.state, current, time.Unix(int64(index), 0), time.Second)
		if (limits != nil) != step.isDue || step.isDue && limits[0].Version.Position != uint64(index-1) {
			t.Fatalf("step %d returned limits %v; expected those of the previous step: %t", index, limits, step.isDue)
		}
	}
}
