package stream

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

// errExtendBatch means that the sink rejects a row of the batch, and that later records are queued.
var errExtendBatch = errors.New("the rejected batch can be extended")

// sendBatch takes one batch from the queue, and returns nil once the sink has applied all of it.
// A rejected batch grows up to the batch limit, because a later change may replace the rejected row.
func (f *follower) sendBatch(ctx context.Context) error {
	r := f.reader
	batch := change.Batch{Log: r.options.Log, ReaderTerm: r.options.Term, Generation: r.options.Topology.Generation}
	var byteCount int64
	var recordCount int
	err := errExtendBatch
	for errors.Is(err, errExtendBatch) {
		r.mutex.Lock()
		through, addedBytes := f.takeBlocks()
		batch.After, batch.Through = f.cursor, through
		r.inFlightBytes += addedBytes
		r.mutex.Unlock()
		f.sentAt = time.Now()
		byteCount += addedBytes

		if err = f.decodeBlocks(); err == nil {
			err = f.saveBeforeTakeovers(ctx, f.records)
		}
		recordCount = len(f.records)
		if err == nil && batch.Through > batch.After {
			batch.Records = f.coalescer.coalesce(f.records, f.epochs, r.options.Log, f.target.Log != change.NoLog)
			err = f.applyBatch(ctx, batch, byteCount)
		}
		clear(f.records)
	}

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

// applyBatch repeats Apply until the sink's cursor is at the batch's end. It never skips a record, whatever the error,
// unless the sink gets a repair for it.
func (f *follower) applyBatch(ctx context.Context, batch change.Batch, byteCount int64) error {
	backoff := newBackoff()
	// A slow sink with a backlog would otherwise lose the work of its first attempts at every batch.
	backoff.timeout = max(backoff.timeout, 2*f.lastApplyDuration)
	if sink, isSlow := f.target.Sink.(change.SlowSink); isSlow {
		backoff.timeout = max(backoff.timeout, sink.GetApplyTimeout())
	}
	for ; ctx.Err() == nil; f.waitUntilResumed(ctx) {
		var result change.BatchResult
		start := time.Now()
		err := backoff.callWithTimeout(ctx, func(ctx context.Context) (err error) {
			result, err = f.target.Sink.Apply(ctx, &batch)
			return err
		})
		if failure.Is(err, failure.Superseded) || failure.Is(err, failure.Gap) {
			return err
		}
		// Plain SQL can write a row that no request to an index can hold. Its record would stop the stream for good,
		// whereas a repair reads the present rows, and so completes once that row is shortened or deleted (R8).
		if failure.Is(err, failure.TooLarge) && f.target.Log == change.NoLog {
			f.reader.mutex.Lock()
			f.hasGap, f.gapPosition = true, batch.Through
			f.reader.mutex.Unlock()
			return err
		}
		if err == nil {
			f.lastApplyDuration = time.Since(start)
			f.advanceCursor(result.Cursor, batch.Records)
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
			backoff.Sleep(ctx)
		}
		if failure.Is(err, failure.Halted) && !f.isPaused() && f.canExtendBatch(byteCount) {
			clear(f.epochs) // The sink has not reached the epochs that coalescing this batch recorded.
			return errExtendBatch
		}
	}
	return context.Cause(ctx)
}

func (f *follower) canExtendBatch(byteCount int64) bool {
	f.reader.mutex.Lock()
	defer f.reader.mutex.Unlock()
	return f.spooledBytes+f.bufferedBytes > 0 && byteCount < f.reader.computeBatchLimit()
}

func (f *follower) advanceCursor(position uint64, records []change.Record) {
	f.reader.mutex.Lock()
	for i := len(records) - 1; i >= 0; i-- {
		if record := &records[i]; record.IsRow() && record.Position <= position {
			f.lastChange = record.Version
			break
		}
	}
	f.cursor, f.lastError = position, ""
	f.reader.mutex.Unlock()
	f.reader.cursorAdvanced.Notify()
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
