package controller

import (
	"testing"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

func TestLostRevisionIsRecognizedAfterRepeatedRestarts(t *testing.T) {
	const restoredRevision, lostRevision = 10, 15
	state := &State{Revision: restoredRevision}
	applyJump := func(voidsVerify bool) {
		var err error
		if state, err = (&Command{SkipRevisions: change.MinJump, StartGeneration: voidsVerify}).apply(state); err != nil {
			t.Fatal(err)
		}
	}
	for restartCount := 1; restartCount <= 100; restartCount++ {
		if applyJump(false); !state.hasLost(lostRevision) || state.hasLost(restoredRevision) {
			t.Fatalf("after %d restarts, expected revision %d to be lost and %d not", restartCount, lostRevision, restoredRevision)
		}
	}
	if applyJump(true); state.hasLost(lostRevision) {
		t.Fatalf("revision %d would void the next verify too", lostRevision)
	}
}
