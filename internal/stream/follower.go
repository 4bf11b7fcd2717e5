package stream

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tablesplit/tablesplit/internal/change"
	"github.com/tablesplit/tablesplit/internal/failure"
	"github.com/tablesplit/tablesplit/internal/wait"
)

// errQueueLost means that the follower must read the sink's cursor again and refill its queue from there.
var errQueueLost = errors.New("the queue no longer continues from the sink's cursor")

// follower feeds one sink.
type follower struct {
	reader *Reader
	target change.Target
	wakeup wait.Signal

	// The reader's mutex guards this group.
	queue
	urgency urgency
	// cursor is the sink's durable position, or 0 while unknown.
	cursor uint64
	// hasGap means that the log lacks the record after gapPosition.
	hasGap                       bool
	gapPosition                  uint64
	lastError                    string
	rejoinCount, overflowCount   uint64
	appliedCount, coalescedCount uint64

	// Only the follower's goroutine uses this group.
	// epochs has, for each shard, an epoch that the sink is known to have reached.
	epochs    map[int]uint32
	sentAt    time.Time
	blocks    []*block
	records   []change.Record
	coalescer coalescer
}

func (f *follower) reportError(ctx context.Context, err error) {
	f.reader.reportError(ctx, &f.lastError, "feed "+f.target.Name, err)
}

// run returns only when ctx ends or the reader is superseded.
func (f *follower) run(ctx context.Context) error {
	for backoff := (backoff{}); ctx.Err() == nil; backoff.wait(ctx) {
		err := backoff.callWithTimeout(ctx, f.connect)
		if err == nil {
			f.reportError(ctx, nil)
		}
		for err == nil && f.waitForBatch(ctx) {
			if err = f.sendBatch(ctx); err == nil {
				backoff.delay = 0
			}
		}
		if failure.Is(err, failure.Superseded) {
			return err
		}
		if !errors.Is(err, errQueueLost) {
			f.reportError(ctx, err)
		}
		f.reader.mutex.Lock()
		f.discardQueue()
		f.reader.mutex.Unlock()
	}
	return context.Cause(ctx)
}

// connect starts the queue at the sink's cursor. A sink without one, or with one that the log has lost, joins at the head.
func (f *follower) connect(ctx context.Context) error {
	r := f.reader
	state, err := f.target.Sink.GetState(ctx)
	if err != nil {
		return err
	}
	for _, shard := range f.target.Shards {
		if held := state.FindShard(shard); held != nil {
			f.epochs[shard] = held.Epoch
		}
	}
	var position uint64
	cursor := state.FindCursor(r.options.Log)
	if cursor != nil {
		if err := cursor.CheckTerm(r.options.Term); err != nil {
			return err
		}
		position = cursor.Position
	}
	r.mutex.Lock()
	isTruncated := cursor != nil && f.hasGap && position <= f.gapPosition
	r.mutex.Unlock()
	if cursor == nil || isTruncated {
		if position, err = f.joinAtHead(ctx, position); err != nil {
			return err
		}
	}
	hasRejoined := isTruncated && position > cursor.Position
	if hasRejoined {
		r.logger.Warn("the log was truncated under a sink, which rejoined at the head and needs a repair", "sink", f.target.Name, "cursor", cursor.Position, "head", position)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if hasRejoined {
		f.rejoinCount++
	}
	f.cursor, f.queuedThrough, f.isConnected, f.hasGap = position, position, true, false
	r.reportDetachment()
	r.cursorAdvanced.Notify()
	return nil
}

func (f *follower) joinAtHead(ctx context.Context, previous uint64) (uint64, error) {
	if f.isPaused() {
		return 0, errQueueLost
	}
	options := &f.reader.options
	state, err := f.reader.store.GetState(ctx)
	if err != nil {
		return 0, fmt.Errorf("read the head of log %s: %w", options.Log, err)
	}
	owners := slices.DeleteFunc(state.ListOwners(), func(owner change.Ownership) bool { return !f.target.Holds(owner.Shard) })
	result, err := f.target.Sink.Join(ctx, &change.Join{Log: options.Log, ReaderTerm: options.Term, Previous: previous, Position: state.Head, Owners: owners})
	return result.Cursor, err
}
