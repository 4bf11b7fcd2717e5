package splitter

import (
	"context"
	"testing"

	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// A PostgreSQL store returns a partial state together with the error of a read that has timed out.
func TestHaltedComparisonsIgnoreAFailedRead(t *testing.T) {
	s := &Service{}
	s.Cluster = &config.Config{Shards: 1}
	o := &observation{stores: []storeObservation{
		{state: change.NewState(change.TotalLog, []int{0})}, {state: &change.State{}, err: context.DeadlineExceeded},
	}}
	if s.addHaltedComparisons(o); len(o.storeProblems.kinds) > 0 {
		t.Fatalf("got the problems %v, expected none", o.storeProblems.kinds)
	}
}
