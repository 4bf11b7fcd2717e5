package splitter

import (
	"context"
	"time"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

// repairWaitTimeout is how long a command that empties a sink waits for the repair that saves its lost writes.
const repairWaitTimeout = 15 * time.Second

// requireSavedWrites precedes a command that empties targets. It leaves out a sink that cannot be compared with its write
// side, because the command may be its only repair.
func requireSavedWrites(ctx context.Context, targets []change.Target, timeout time.Duration) error {
	deadline := time.Now().Add(timeout)
	return forEachTarget(targets, func(target change.Target) error {
		sink, isSaving := target.Sink.(change.SavingSink)
		for isSaving {
			callContext, cancel := context.WithTimeout(ctx, storeTimeout)
			hasUnsaved, _ := sink.HasUnsavedWrites(callContext)
			cancel()
			if !hasUnsaved {
				break
			} else if !time.Now().Before(deadline) {
				return failure.New(failure.Refused, "it has writes that the write side has lost, and its repair has yet to "+
					"save them: resume it if it is paused, and run `tablesplit wait --until caught-up`")
			}
			wait.Sleep(ctx, 10*pollInterval)
		}
		return ctx.Err()
	})
}
