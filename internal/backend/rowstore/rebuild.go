package rowstore

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tablesplit/tablesplit/internal/cluster/replication"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
	"github.com/tablesplit/tablesplit/internal/system/fsutil"
)

// checkpointFormat is the first byte of an encoded rebuildCheckpoint.
const checkpointFormat = 1

// rebuildCheckpoint describes a partial table: each key in copied is as it was at some index from oldestIndex to
// newestIndex. So it is right at any later index, unless a command after oldestIndex names it.
type rebuildCheckpoint struct {
	oldestIndex, newestIndex uint64
	generation               uint32
	copied                   change.RangeSet
}

func (c *rebuildCheckpoint) Encode(out *wire.Writer) {
	out.Byte(checkpointFormat)
	out.Uvarint(c.oldestIndex)
	out.Uvarint(c.newestIndex)
	out.Uvarint(uint64(c.generation))
	wire.EncodeList(out, []change.KeyRange(c.copied))
}

func (c *rebuildCheckpoint) Decode(in *wire.Reader) {
	if in.Byte() != checkpointFormat {
		in.Fail()
	}
	c.oldestIndex, c.newestIndex, c.generation = in.Uvarint(), in.Uvarint(), uint32(in.Bounded(math.MaxUint32))
	c.copied = wire.DecodeList[change.KeyRange](in, nil)
}

// getCheckpointKey returns the key of a group's rebuildCheckpoint, which exists only while its table is partial.
func getCheckpointKey(group uint32) []byte {
	return appendLiveKey(nil, progressSpace, group, []byte("rebuild"))
}

// listMetadataSpans returns a group's keys in the live layer that belong to no row, except its rebuildCheckpoint.
func listMetadataSpans(group uint32) []pebble.KeyRange {
	spans := slices.DeleteFunc(listLiveSpans(group), func(span pebble.KeyRange) bool {
		return slices.Contains([]keySpace{sampleSpace, tombstoneSpace, rowSpace, deltaSpace}, keySpace(span.Start[0]))
	})
	spans[0].End = getCheckpointKey(group)
	return spans
}

// rebuild makes a table equal to another replica, in place and in rounds. Each round reads one export of a donor: first
// the rows of the copied ranges that have changed since the last round, and then further ranges. The round that
// completes the ranges also takes the metadata. A table that is only outdated starts with everything copied.
type rebuild struct {
	rebuildCheckpoint
	table *table
	// logHead is the last position in the table's own change log, or 0 if that is not known.
	logHead uint64
	// hasLostRanges means that the durable checkpoint may list ranges that are no longer in copied.
	hasLostRanges bool
	// hasDeltas means that the table may have deltas from before the rebuild, which itself stores whole rows.
	hasDeltas bool
}

// loadRebuild leaves a table that is being opened closed and partial, if it has a checkpoint.
func loadRebuild(t *table) error {
	value, found, err := readValue(t.engine.live, nil, getCheckpointKey(t.id))
	if !found {
		return err
	}
	r := &rebuild{table: t}
	if err := errors.Join(err, wire.Unmarshal(value, &r.rebuildCheckpoint)); err != nil {
		return err
	}
	t.rebuild.Store(r)
	t.isClosed.Store(true)
	t.progress = progress{appliedIndex: r.oldestIndex, state: *t.newState(), hold: noHold}
	t.durable.Store(&progress{appliedIndex: r.oldestIndex})
	t.publish()
	return nil
}

// IsPartial implements replication.IncrementalStateMachine.
func (t *table) IsPartial() bool { return t.rebuild.Load() != nil }

// RunRestoreRound implements replication.IncrementalStateMachine.
func (t *table) RunRestoreRound(ctx context.Context, donor replication.Donor) error {
	var generation number
	if err := fetchMessage(ctx, donor, exportGeneration, &generation, &generation); err != nil {
		return err
	}
	if !t.IsPartial() {
		current := t.view.Load()
		t.rebuild.Store(&rebuild{table: t, logHead: current.state.Head, rebuildCheckpoint: newCheckpoint(current)})
		if err := errors.Join(t.Close(), t.engine.deleteMergeCheck(t.id)); err != nil {
			return t.engine.fail(err)
		}
	}
	return t.rebuild.Load().runRound(ctx, donor, uint32(generation))
}

func newCheckpoint(current *view) rebuildCheckpoint {
	index := current.appliedIndex
	checkpoint := rebuildCheckpoint{oldestIndex: index, newestIndex: index, generation: current.generation}
	if current.writtenCount > 0 {
		checkpoint.copied = change.RangeSet{{}}
	}
	return checkpoint
}

func encodeExportRequest(kind exportRequestKind, message wire.Message) []byte {
	return append([]byte{byte(kind)}, wire.Marshal(message)...)
}

func fetchMessage(
	ctx context.Context, donor replication.Donor, kind exportRequestKind, request, answer wire.Message,
) error {
	return donor.Fetch(ctx, encodeExportRequest(kind, request), func(item []byte) error {
		return wire.Unmarshal(bytes.Clone(item), answer)
	})
}

func (r *rebuild) runRound(ctx context.Context, donor replication.Donor, generation uint32) error {
	if donor.Index() < r.newestIndex {
		return failure.New(failure.Unavailable, "its state is at index %d, and rows of index %d are copied already",
			donor.Index(), r.newestIndex)
	}
	if generation != r.generation || len(r.copied) == 0 {
		r.rebuildCheckpoint = rebuildCheckpoint{oldestIndex: donor.Index(), generation: generation}
	}
	r.newestIndex = donor.Index()
	if err := r.saveCheckpoint(); err != nil {
		return err
	}
	err := r.updateRows(ctx, donor)
	isCurrent := r.oldestIndex == donor.Index()
	if err == nil && isCurrent && r.hasLostRanges {
		// copyRanges deletes the rows outside copied.
		err = r.saveCheckpoint()
	}
	if err == nil && isCurrent {
		err = r.copyRanges(ctx, donor)
	}
	if err = errors.Join(err, r.saveCheckpoint()); err != nil || !isCurrent || !r.copied.Covers(change.KeyRange{}) {
		return err
	}
	return r.finish(ctx, donor)
}

// saveCheckpoint makes the checkpoint durable, after the rows that it describes.
func (r *rebuild) saveCheckpoint() error {
	t, e := r.table, r.table.engine
	err := e.flush(e.base)
	if err == nil {
		err = e.live.Set(getCheckpointKey(t.id), wire.Marshal(&r.rebuildCheckpoint), pebble.NoSync)
	}
	if err == nil {
		err = e.flush(e.live)
	}
	if err == nil {
		r.hasLostRanges = false
		t.durable.Store(&progress{appliedIndex: r.oldestIndex})
	}
	return e.fail(err)
}

// finish replaces the metadata and the change log, and opens the table.
func (r *rebuild) finish(ctx context.Context, donor replication.Donor) error {
	t := r.table
	reader, writer := io.Pipe()
	fetched := make(chan error, 1)
	go func() {
		err := donor.Fetch(ctx, encodeExportRequest(exportMetadata, new(number(r.logHead))), func(item []byte) error {
			_, _ = writer.Write(item) // It fails only after stageSnapshot has.
			return nil
		})
		writer.CloseWithError(err)
		fetched <- err
	}()
	stageErr := t.stageSnapshot(reader, donor.Index(), r.logHead)
	closeQuietly(reader)
	if err := <-fetched; err != nil {
		return err
	}
	if stageErr != nil {
		return t.engine.fail(stageErr)
	}
	return t.engine.fail(r.installMetadata())
}

func (r *rebuild) installMetadata() error {
	t, e := r.table, r.table.engine
	names, err := e.options.FS.List(t.getPath("staging"))
	if err != nil {
		return err
	}
	for _, step := range []func() error{
		func() error { return t.staging.replaceSpans(e.live, listMetadataSpans(t.id), names, "live-") },
		t.staging.replaceLog,
		func() error { return fsutil.Remove(e.options.FS, t.getPath("staging")) },
		r.deleteCheckpoint,
	} {
		if err := step(); err != nil {
			return err
		}
	}
	t.applyMutex.Lock()
	defer t.applyMutex.Unlock()
	if err := e.attachTable(t); err != nil {
		return err
	}
	t.raiseDurable(&t.view.Load().progress)
	t.rebuild.Store(nil)
	return nil
}

// deleteCheckpoint makes the table complete. It keeps tombstones that the donor has collected, so it counts them.
func (r *rebuild) deleteCheckpoint() error {
	e, group := r.table.engine, r.table.id
	progressKey := appendLivePrefix(nil, progressSpace, group)
	var stored progress
	value, _, err := readValue(e.live, nil, progressKey)
	if err = errors.Join(err, wire.Unmarshal(value, &stored)); err != nil {
		return err
	}
	stored.tombstoneCount = 0
	if err := visitSpan(e.live, getLiveSpan(tombstoneSpace, group), func(*pebble.Iterator) (bool, error) {
		stored.tombstoneCount++
		return true, nil
	}); err != nil {
		return err
	}
	batch := e.live.NewBatch()
	defer closeQuietly(batch)
	_ = batch.Set(progressKey, wire.Marshal(&stored), nil)
	_ = batch.Delete(getCheckpointKey(group), nil)
	return errors.Join(batch.Commit(pebble.NoSync), e.flush(e.live))
}
