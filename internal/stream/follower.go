package stream

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tablesplit/tablesplit/internal/change"
	"github.com/tablesplit/tablesplit/internal/failure"
	"github.com/tablesplit/tablesplit/internal/wire"
)

// urgency says how soon a follower's next batch is due.
type urgency int

const (
	urgencyNone urgency = iota
	// urgencyLow is a log that moved without any change of its own.
	urgencyLow
	urgencyNormal
	// urgencyImmediate is a handoff record, or more than one batch of records.
	urgencyImmediate
)

// batchIntervals is the period in which a sink gets at most one batch. See journal/stream-reader.md.
var batchIntervals = [...]time.Duration{urgencyLow: 200 * time.Millisecond, urgencyNormal: 100 * time.Millisecond, urgencyImmediate: 0}

const pausePollInterval = 50 * time.Millisecond

// errQueueLost means that the follower must read the sink's cursor again and refill its queue from there.
var errQueueLost = errors.New("the queue no longer continues from the sink's cursor")

// follower feeds one sink.
type follower struct {
	reader *Reader
	target change.Target
	wakeup signal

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

func (f *follower) raiseUrgency(level urgency) {
	if level > f.urgency {
		f.urgency = level
		f.wakeup.notify()
	}
}

func (f *follower) isPaused() bool {
	return f.reader.options.IsPaused != nil && f.reader.options.IsPaused(f.target.Name)
}

func (f *follower) waitUntilResumed(ctx context.Context) {
	for f.isPaused() && sleep(ctx, pausePollInterval) {
	}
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
	r.cursorAdvanced.notify()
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

// computeDelay returns the time until the period of the last batch ends. Periods are aligned to the wall clock, so that
// the batches of all sinks and readers share Raft rounds and fsyncs. Only the phase depends on that clock, so it may jump.
func (f *follower) computeDelay(period time.Duration) time.Duration {
	if period == 0 || f.sentAt.IsZero() {
		return 0
	}
	return period - time.Duration(f.sentAt.UnixNano())%period - time.Since(f.sentAt)
}

// waitForBatch returns true when a batch is due, and false if ctx has ended or the queue was discarded.
func (f *follower) waitForBatch(ctx context.Context) bool {
	for ctx.Err() == nil {
		f.reader.mutex.Lock()
		level, isConnected := f.urgency, f.isConnected
		f.reader.mutex.Unlock()
		delay := f.computeDelay(batchIntervals[level])
		switch {
		case !isConnected:
			return false
		case level == urgencyNone:
			f.wakeup.wait(ctx)
		case delay > 0:
			f.wakeup.waitAtMost(ctx, delay)
		case f.isPaused():
			sleep(ctx, pausePollInterval)
		default:
			return true
		}
	}
	return false
}

// sendBatch takes one batch from the queue, and returns nil once the sink has applied all of it.
func (f *follower) sendBatch(ctx context.Context) error {
	r := f.reader
	batch := change.Batch{Log: r.options.Log, ReaderTerm: r.options.Term}
	r.mutex.Lock()
	through, byteCount := f.takeBlocks()
	batch.After, batch.Through = f.cursor, through
	r.inFlightBytes += byteCount
	r.mutex.Unlock()
	f.sentAt = time.Now()

	err := f.decodeBlocks()
	recordCount := len(f.records)
	if err == nil && batch.Through > batch.After {
		batch.Records = f.coalescer.coalesce(f.records, f.epochs, r.options.Log, f.target.Log != change.NoLog)
		err = f.applyBatch(ctx, batch)
	}
	clear(f.records)

	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, sent := range f.blocks {
		r.freeBlock(sent)
	}
	clear(f.blocks)
	f.blocks, r.inFlightBytes = f.blocks[:0], r.inFlightBytes-byteCount
	if err == nil {
		f.appliedCount += uint64(recordCount)
		f.coalescedCount += uint64(recordCount - len(batch.Records))
		f.resumeIfDrained()
	}
	return err
}

func (f *follower) decodeBlocks() error {
	f.records = f.records[:0]
	for _, taken := range f.blocks {
		if taken.buffer == nil {
			taken.buffer = bufferPool.Get().(*wire.Writer)
			var err error
			if taken.buffer.Buffer, err = f.reader.spool.read(taken.extent, taken.buffer.Buffer); err != nil {
				return err
			}
		}
		in := wire.NewReader(taken.buffer.Buffer)
		for in.Len() > 0 {
			f.records = append(f.records, change.Record{})
			f.records[len(f.records)-1].Decode(in)
		}
		if err := in.Err(); err != nil {
			return err
		}
	}
	return nil
}

// applyBatch repeats Apply until the sink's cursor is at the batch's end. It never skips a record, whatever the error.
func (f *follower) applyBatch(ctx context.Context, batch change.Batch) error {
	for backoff := (backoff{}); ctx.Err() == nil; f.waitUntilResumed(ctx) {
		var result change.BatchResult
		err := backoff.callWithTimeout(ctx, func(ctx context.Context) (err error) {
			result, err = f.target.Sink.Apply(ctx, &batch)
			return err
		})
		if failure.Is(err, failure.Superseded) || failure.Is(err, failure.Gap) {
			return err
		}
		if err == nil {
			f.advanceCursor(result.Cursor)
			switch {
			case result.Cursor == batch.Through:
				return nil
			case result.Cursor > batch.Through:
				return errQueueLost
			}
			err = f.waitForEpoch(ctx, &batch, result.Cursor, &backoff)
		}
		if err != nil {
			f.reportError(ctx, err)
			backoff.wait(ctx)
		}
	}
	return context.Cause(ctx)
}

func (f *follower) advanceCursor(position uint64) {
	f.reader.mutex.Lock()
	f.cursor, f.lastError = position, ""
	f.reader.mutex.Unlock()
	f.reader.cursorAdvanced.notify()
}

// waitForEpoch removes the records through cursor from batch, and waits until the sink has the epoch of the next one.
func (f *follower) waitForEpoch(ctx context.Context, batch *change.Batch, cursor uint64, backoff *backoff) error {
	next := slices.IndexFunc(batch.Records, func(record change.Record) bool { return record.Position > cursor })
	if next < 0 || cursor < batch.After {
		return failure.New(failure.Internal, "the sink stopped at position %d of the batch (%d, %d], where no record follows", cursor, batch.After, batch.Through)
	}
	batch.After, batch.Records = cursor, batch.Records[next:]
	target := change.ShardVersion{Shard: batch.Records[0].Shard, Version: change.Version{Epoch: batch.Records[0].Version.Epoch}}
	return backoff.callWithTimeout(ctx, func(ctx context.Context) error {
		if _, err := f.target.Sink.WaitState(ctx, []change.ShardVersion{target}); err != nil {
			return fmt.Errorf("wait for the release that starts epoch %d of shard %d: %w", target.Version.Epoch, target.Shard, err)
		}
		return nil
	})
}
