package lifecycle

import (
	"context"
	"testing"

	"github.com/tablesplit/tablesplit/internal/harness/memorystore"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

func TestDecidedCommandFailsIfARecoveryHasMovedTheWriteSide(t *testing.T) {
	for kind, decidedEpoch := range map[Kind]uint32{KindFinish: 2, KindAbort: 3} {
		cluster := memorystore.NewCluster(1, 0, memorystore.Options{})
		for _, store := range []*memorystore.Store{cluster.Total, cluster.Shards[0]} {
			amendment := change.NewAmendment(store.TakeImage().State.FindShard(0))
			amendment.NewEpoch = decidedEpoch + 1
			if err := store.Amend(t.Context(), amendment); err != nil {
				t.Fatal(err)
			}
		}
		ctx, cancel := context.WithCancel(t.Context())
		var outcome Outcome
		driver := Driver{Topology: cluster.Topology, Submit: func(_ context.Context, report Report) error {
			outcome = report.Outcome
			cancel()
			return nil
		}}
		driver.RunStep(ctx, Operation{Kind: kind, Generation: 1, IsDecided: true, Owners: []change.Ownership{{Epoch: decidedEpoch}}})
		if cancel(); outcome != OutcomeFailed {
			t.Errorf("%s has the outcome %q, expected %q", kind, outcome, OutcomeFailed)
		}
	}
}
