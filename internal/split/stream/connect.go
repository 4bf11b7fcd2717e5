package stream

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/clusterversion"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/split/recovery"
)

// A follower without batches reads its sink's cursor at cursorCheckInterval, because a restore moves that back.
const cursorCheckInterval, cursorCheckTimeout = 2 * time.Second, 500 * time.Millisecond

// connect starts the queue at the sink's cursor. A sink joins at the head if it has no cursor, if the log was truncated
// after it (R8), or if it is from commits that the log has lost (R13).
func (f *follower) connect(ctx context.Context) error {
	r := f.reader
	state, err := f.target.Sink.GetState(ctx)
	if err != nil {
		return err
	}
	if err := f.startSink(ctx, state); err != nil {
		return err
	}
	for _, shard := range f.target.Shards {
		if held := state.FindShard(shard); held != nil {
			f.epochs[shard] = held.Epoch
		}
	}
	var previous uint64
	cursor := state.FindCursor(r.options.Log)
	if cursor != nil {
		if err := cursor.CheckTerm(r.options.Term); err != nil {
			return err
		}
		previous = cursor.Position
	}
	logState, err := recovery.ReadStateAbove(ctx, r.store, previous)
	if log, isDecoded := r.store.(change.DecodedLog); isDecoded && err == nil {
		err = log.CheckCursor(ctx, previous, logState.Head)
	}
	if err == nil {
		err = r.reservePosition(ctx, max(previous, logState.Head), cursor)
	}
	if err != nil {
		return fmt.Errorf("read the head of log %s: %w", r.options.Log, err)
	}
	isLost := func(position uint64) bool { return position <= logState.Head && logState.HasLost(position) }
	r.mutex.Lock()
	// A gap at a lost position says nothing about the records before the jump.
	isTruncated := f.hasGap && previous <= f.gapPosition && !isLost(f.gapPosition)
	r.mutex.Unlock()
	position := previous
	if cursor == nil || isTruncated || isLost(previous) {
		if position, err = f.joinAtHead(ctx, state, logState, previous, isLost(previous)); err != nil {
			return err
		}
	}
	hasRejoined := cursor != nil && position > previous
	if hasRejoined {
		r.logger.Warn("the log no longer continues from a sink's cursor; the sink rejoined at the head and needs a repair",
			"sink", f.target.Name, "cursor", previous, "head", position, "is_cursor_lost", isLost(previous))
	}
	f.startQueue(position, hasRejoined)
	return nil
}

// startSink delivers the start command to a sink that was unreachable for it, or has lost it (R14).
func (f *follower) startSink(ctx context.Context, state *change.State) error {
	generation := f.reader.options.Topology.Generation
	if state.GetLifecycle().SplitGeneration >= generation {
		return state.CheckGeneration(generation)
	}
	err := f.target.Sink.Reset(ctx, &change.Reset{
		Action: change.ActionStart, Generation: generation, Migrations: f.reader.options.Topology.Migrations,
	})
	if failure.Is(err, failure.Superseded) {
		return errQueueLost // Another reader was first.
	}
	return err
}

func (f *follower) startQueue(position uint64, hasRejoined bool) {
	r := f.reader
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if hasRejoined {
		f.rejoinCount++
	}
	if position < f.cursor {
		f.regression = arrival{through: f.cursor, time: cmp.Or(f.sentAt, time.Now())}
	}
	f.queuedThrough, f.isConnected, f.hasGap = position, true, false
	f.setCursor(position)
	r.reportDetachment()
}

func (f *follower) joinAtHead(
	ctx context.Context, sinkState, logState *change.State, previous uint64, isLost bool,
) (uint64, error) {
	if f.isPaused() {
		return 0, errQueueLost
	}
	options := &f.reader.options
	join := &change.Join{
		Log: options.Log, ReaderTerm: options.Term, Previous: previous, Position: logState.Head,
		Generation: options.Topology.Generation, VoidsReceipts: true,
	}
	for i := range logState.Shards {
		if shard := &logState.Shards[i]; f.target.Holds(shard.Shard) {
			if err := logState.CheckConfirmed(shard); err != nil {
				return 0, err
			}
			if isLost && f.target.Log != change.NoLog && shard.Recovery.IsUncompared {
				return 0, failure.New(failure.Unavailable, "log %s has lost commits, and has not been compared with %s yet", options.Log, f.target.Name)
			}
			join.Owners = append(join.Owners, shard.Ownership)
		}
	}
	if isLost {
		if err := f.checkLostWrites(ctx, sinkState, logState); err != nil {
			return 0, err
		}
		if err := recovery.PrepareRejoin(ctx, options.Topology, &f.target, sinkState); err != nil {
			return 0, err
		}
	}
	if err := f.checkListedJumps(ctx, sinkState, logState); err != nil {
		return 0, err
	}
	if err := f.addDescription(ctx, join); err != nil {
		return 0, err
	}
	result, err := f.target.Sink.Join(ctx, join)
	return result.Cursor, err
}

// addDescription gives an index the column types of the rows that follow join, if the log is the write side of any.
func (f *follower) addDescription(ctx context.Context, join *change.Join) (err error) {
	store, isDescribed := f.reader.store.(change.DescribedStore)
	isOwned := func(owner change.Ownership) bool { return change.OwnerLog(owner.Shard, owner.Epoch) == join.Log }
	if !isDescribed || !f.target.IsProjected || !slices.ContainsFunc(join.Owners, isOwned) ||
		!f.reader.options.Version.IsActive(clusterversion.V4) {
		return nil
	}
	if join.Description, err = store.DescribeIndexedValues(ctx); err != nil {
		return fmt.Errorf("read the column types of %s: %w", join.Log, err)
	}
	return nil
}

// hasCursorMoved reports whether the sink answers with another cursor than the follower's, or has lost the start.
func (f *follower) hasCursorMoved(ctx context.Context) bool {
	state, err := f.reader.options.StateCache.pollState(ctx, &f.target)
	if err != nil {
		return false
	}
	cursor := state.FindCursor(f.reader.options.Log)
	return cursor == nil || cursor.Position != f.cursor ||
		state.GetLifecycle().SplitGeneration < f.reader.options.Topology.Generation
}
