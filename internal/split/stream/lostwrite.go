package stream

import (
	"context"
	"errors"
	"fmt"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/clusterversion"
	"github.com/tablesplit/tablesplit/internal/split/recovery"
)

// LostWrites describes the acknowledged writes that a sink has, and that their write side has lost (R13).
type LostWrites struct {
	// Target has a change.LostWriteSink.
	Target change.Target
	// Cursor is the sink's lost cursor, which identifies the loss.
	Cursor change.Cursor
	Scan   *change.LostWriteScan
}

var errUnsavedWrites = errors.New("the write side has lost commits, and the sink's later writes are being saved before its repair")

// checkLostWrites returns errUnsavedWrites if saveLostWrites has to precede the Join of a sink with a lost cursor.
func (f *follower) checkLostWrites(ctx context.Context, sinkState, logState *change.State) error {
	options := &f.reader.options
	cursor := *sinkState.FindCursor(options.Log)
	_, isScannable := f.target.Sink.(change.LostWriteSink)
	if options.SaveLostWrites == nil || !isScannable || f.savedPosition == cursor.Position || !options.Version.IsActive(clusterversion.V3) {
		return nil
	}
	scan, err := recovery.PlanLostWriteScan(ctx, options.Topology, &f.target, sinkState, logState)
	if scan == nil {
		return err
	}
	f.unsavedWrites = &LostWrites{Target: f.target, Cursor: cursor, Scan: scan}
	return errUnsavedWrites
}

// saveLostWrites reads the whole sink, so it runs outside the timeout of connect. It returns errQueueLost on success.
func (f *follower) saveLostWrites(ctx context.Context) error {
	f.reportError(ctx, errUnsavedWrites)
	if err := f.reader.options.SaveLostWrites(ctx, f.unsavedWrites); err != nil {
		return fmt.Errorf("save the writes that the write side has lost: %w", err)
	}
	f.savedPosition = f.unsavedWrites.Cursor.Position
	return errQueueLost
}
