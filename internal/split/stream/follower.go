package stream

import (
	"context"
	"errors"
	"time"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

// errQueueLost means that the follower must read the sink's cursor again and refill its queue from there.
var errQueueLost = errors.New("the queue no longer continues from the sink's cursor")

// follower feeds one sink.
type follower struct {
	reader *Reader
	target change.Target
	// atomicSink is nil unless the target's sink is one.
	atomicSink change.AtomicSink
	// stagger is the result of computeStagger.
	stagger time.Duration
	wakeup  wait.Signal

	// The reader's mutex guards this group.
	queue
	urgency urgency
	// dueAt is when urgency last rose above urgencyNone.
	dueAt time.Time
	// cursor is the sink's durable position, or 0 while unknown.
	cursor uint64
	// cursorMoved, unless nil, is closed by the next setCursor.
	cursorMoved chan struct{}
	// lastChange is the version of the last row change in a batch that the sink has applied.
	lastChange change.Version
	// interrupt ends the batch in flight, whose records the log may have lost.
	interrupt context.CancelCauseFunc
	// regression is the last cursor from which the sink went back, and when the sink had reached it.
	regression arrival
	// hasGap means that the log lacks the record after gapPosition, or that the sink cannot take one up to there.
	hasGap                       bool
	gapPosition                  uint64
	lastError                    string
	rejoinCount, overflowCount   uint64
	appliedCount, coalescedCount uint64

	// Only the follower's goroutine uses this group.
	// epochs has, for each shard, an epoch that the sink is known to have reached.
	epochs map[int]uint32
	sentAt time.Time
	blocks []*block
	// takenBytes is the size of blocks.
	takenBytes int64
	records    []change.Record
	coalescer  coalescer
	// lastApplyDuration is that of the last Apply that succeeded.
	lastApplyDuration time.Duration
	// replayCount is the number of times in a row that a transaction has failed after its first part.
	replayCount int
	// unsavedWrites accompanies errUnsavedWrites. savedPosition is the last lost cursor whose writes were saved.
	unsavedWrites *LostWrites
	savedPosition uint64
}

func (f *follower) reportError(ctx context.Context, err error) {
	f.reader.reportError(ctx, &f.lastError, "feed "+f.target.Name, err)
}

// run returns only when ctx ends or the reader is superseded.
func (f *follower) run(ctx context.Context) error {
	for backoff := newBackoff(); ctx.Err() == nil; backoff.Sleep(ctx) {
		connection, interrupt := context.WithCancelCause(ctx)
		f.reader.mutex.Lock()
		f.interrupt = interrupt
		f.reader.mutex.Unlock()
		err := backoff.callWithTimeout(ctx, f.connect)
		if errors.Is(err, errUnsavedWrites) {
			err = f.saveLostWrites(ctx)
		}
		if err == nil {
			f.reportError(ctx, nil)
		}
		for err == nil && f.waitForBatch(connection) {
			if err = f.sendBatch(connection); err == nil {
				backoff.Reset()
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
		if errors.Is(err, errReplay) {
			wait.Sleep(ctx, f.computeReplayDelay())
		}
	}
	return context.Cause(ctx)
}
