package recovery

import (
	"context"
	"log/slog"
	"testing"
)

func TestPollFromBeforeSettleVoidsNoLaterVerify(t *testing.T) {
	f := newCutoverFixture(t, true)
	f.restoreImage(f.Total, f.Total.TakeImage(), true)
	target := &f.Topology.Targets[0]
	f.require(ConfirmTable(t.Context(), f.Topology, target.Log))
	voidCount := 0
	supervisor := Supervisor{Topology: f.Topology, Logger: slog.New(slog.DiscardHandler)}
	supervisor.VoidVerify = func(context.Context, string) error {
		voidCount++
		return nil
	}
	polled := f.Total.TakeImage().State
	supervisor.Settle(t.Context())
	if voidCount != 1 {
		t.Fatalf("Settle voided the verify %d times, expected 1", voidCount)
	}
	if err := supervisor.recoverTarget(t.Context(), target, polled); err != nil || voidCount != 1 {
		t.Fatalf("got error %v and voidCount %d, expected nil and 1", err, voidCount)
	}
}
