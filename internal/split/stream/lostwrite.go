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
	// Cursor identifies the loss. It is the sink's lost cursor, or the position of a change.RecordSkip.
	Cursor change.Cursor
	Scan   *change.LostWriteScan
}

var errUnsavedWrites = errors.New("the write side has lost commits, and the sink's later writes are being saved before its repair")

func (f *follower) canSaveLostWrites() bool {
	_, isScannable := f.target.Sink.(change.LostWriteSink)
	return isScannable && f.reader.options.SaveLostWrites != nil
}

// checkLostWrites returns errUnsavedWrites if saveLostWrites has to precede the Join of a sink with a lost cursor.
func (f *follower) checkLostWrites(ctx context.Context, sinkState, logState *change.State) error {
	options := &f.reader.options
	cursor := *sinkState.FindCursor(options.Log)
	if !f.canSaveLostWrites() || f.savedPosition == cursor.Position {
		return nil
	}
	scan, err := recovery.PlanLostWriteScan(ctx, options.Topology, &f.target, sinkState, logState)
	if scan == nil {
		return err
	}
	f.unsavedWrites = &LostWrites{Target: f.target, Cursor: cursor, Scan: scan}
	return errUnsavedWrites
}

// checkListedJumps is checkLostWrites for an index that rejoins a change.JumpLister.
func (f *follower) checkListedJumps(ctx context.Context, sinkState, logState *change.State) error {
	lister, isLister := f.reader.store.(change.JumpLister)
	cursor := sinkState.FindCursor(logState.Self)
	if !isLister || !f.target.IsProjected || cursor == nil || !f.canSaveLostWrites() || f.savedPosition == cursor.Position {
		return nil
	}
	jumps, err := lister.ListJumps(ctx)
	if err != nil {
		return fmt.Errorf("list the jumps of log %s: %w", logState.Self, err)
	}
	log := change.State{Self: logState.Self, Head: logState.Head, Jumps: jumps}
	if !log.HasLost(cursor.Position) {
		return nil
	}
	scan := &change.LostWriteScan{Shards: f.target.Shards, Tables: []change.State{log}}
	f.unsavedWrites = &LostWrites{Target: f.target, Cursor: *cursor, Scan: scan}
	return errUnsavedWrites
}

// saveLostWrites reads the whole sink, so it runs outside the timeout of connect. It returns errQueueLost on success.
func (f *follower) saveLostWrites(ctx context.Context) error {
	f.reportError(ctx, errUnsavedWrites)
	if err := f.saveAndRecordCompleteness(ctx, f.unsavedWrites); err != nil {
		return fmt.Errorf("save the writes that the write side has lost: %w", err)
	}
	f.savedPosition = f.unsavedWrites.Cursor.Position
	return errQueueLost
}

// saveBeforeTakeovers precedes the Apply of records, in which a change.RecordSkip lets a repair start.
func (f *follower) saveBeforeTakeovers(ctx context.Context, records []change.Record) error {
	options := &f.reader.options
	_, isRecoverable := f.reader.store.(change.Recoverable)
	if !isRecoverable || f.target.Log != change.NoLog || !f.canSaveLostWrites() {
		return nil
	}
	for i := range records {
		if records[i].Kind != change.RecordSkip {
			continue
		}
		scan, err := recovery.PlanTakeoverScan(ctx, options.Topology, f.target.Sink, &records[i])
		if scan != nil {
			cursor := change.Cursor{Log: options.Log, Position: records[i].Position}
			err = f.saveAndRecordCompleteness(ctx, &LostWrites{Target: f.target, Cursor: cursor, Scan: scan})
		}
		if err != nil {
			return fmt.Errorf("save the writes that the previous write side has lost: %w", err)
		}
	}
	return nil
}

// saveAndRecordCompleteness also lets the repair save the deletes whose tombstones the sink has collected.
func (f *follower) saveAndRecordCompleteness(ctx context.Context, lost *LostWrites) error {
	options := &f.reader.options
	if err := options.SaveLostWrites(ctx, lost); err != nil || !options.Version.IsActive(clusterversion.V4) {
		return err
	}
	return recovery.RecordCompleteness(ctx, f.target.Sink, lost.Scan, f.reader.store.HasRowVersions())
}
