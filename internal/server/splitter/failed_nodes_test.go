package splitter

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestFailedSplitterGetsNoTaskUntilItAnswersAProbe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isAlive atomic.Bool
		stopped := make(chan struct{})
		defer close(stopped)
		failed := &failedNodes{stopped: stopped, probe: func(_ context.Context, name string) error {
			if name == "dead" && !isAlive.Load() {
				return errors.New("the server does not answer")
			}
			return nil
		}}
		failed.add("dead")
		failed.add("busy")
		if !failed.contains("busy") || failed.contains("other") {
			t.Fatal("expected only the splitters with a failed task to be excluded")
		}
		time.Sleep(time.Hour + time.Second)
		isDeadExcluded, isBusyExcluded := failed.contains("dead"), failed.contains("busy")
		if !isDeadExcluded || isBusyExcluded {
			t.Fatalf("dead is excluded: %t, busy is excluded: %t; expected only dead", isDeadExcluded, isBusyExcluded)
		}
		isAlive.Store(true)
		if time.Sleep(probeInterval); failed.contains("dead") {
			t.Fatalf("dead is still excluded %v after its restart", probeInterval)
		}
	})
}
