package stream

import (
	"cmp"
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
	err := errExtendBatch
	for errors.Is(err, errExtendBatch) {
		f.reader.mutex.Lock()
		through, openTransaction := f.takeBlocks(0)
		f.reader.mutex.Unlock()
		f.sentAt = time.Now()
		err = f.sendBlocks(ctx, through, openTransaction)
		clear(f.records)
	}
	f.reader.mutex.Lock()
	defer f.reader.mutex.Unlock()
	f.freeTakenBlocks()
	if err == nil {
		f.resumeIfDrained()
	}
	return err
}

// sendBlocks applies the whole transactions in f.blocks, and then all of openTransaction unless that is 0.
func (f *follower) sendBlocks(ctx context.Context, through, openTransaction uint64) error {
	if err := f.decodeBlocks(); err != nil {
		return err
	}
	if err := f.saveBeforeTakeovers(ctx, f.records); err != nil {
		return err
	}
	if openTransaction == 0 {
		return f.applyPage(ctx, change.Page{Through: through, Records: f.records})
	}
	isOpen := func(record change.Record) bool { return record.Transaction == openTransaction }
	start := slices.IndexFunc(f.records, isOpen)
	if start > 0 {
		whole := change.Page{Through: f.records[start].GetPreviousPosition(), Records: f.records[:start]}
		if err := f.applyPage(ctx, whole); err != nil {
			return err
		}
	}
	return f.applyPage(ctx, change.Page{Through: through, Records: f.records[start:], IsPartial: true})
}

// applyPage coalesces and applies a page that starts at the cursor.
func (f *follower) applyPage(ctx context.Context, page change.Page) error {
	if page.After = f.cursor; page.Through <= page.After {
		return nil
	}
	options := &f.reader.options
	sent := delivery{follower: f}
	sent.batch = change.Batch{Log: options.Log, ReaderTerm: options.Term, Generation: options.Topology.Generation}
	sent.setPage(page)
	if err := f.applyBatch(ctx, &sent); err != nil {
		return err
	}
	f.replayCount = 0
	f.reader.mutex.Lock()
	defer f.reader.mutex.Unlock()
	f.appliedCount += sent.recordCount
	f.coalescedCount += sent.coalescedCount
	return nil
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
			decodeQueuedRecord(in, &f.records[len(f.records)-1])
		}
		if err := in.Err(); err != nil {
			return err
		}
	}
	return nil
}

// applyBatch repeats Apply until the sink's cursor is at the batch's end. It never skips a record, whatever the error,
// unless the sink gets a repair for it.
func (f *follower) applyBatch(ctx context.Context, sent *delivery) error {
	batch, backoff := &sent.batch, newBackoff()
	// A slow sink with a backlog would otherwise lose the work of its first attempts at every batch.
	backoff.timeout = max(backoff.timeout, 2*f.lastApplyDuration)
	if sink, isSlow := f.target.Sink.(change.SlowSink); isSlow {
		backoff.timeout = max(backoff.timeout, sink.GetApplyTimeout())
	}
	for ; ctx.Err() == nil; f.waitUntilResumed(ctx) {
		result, err := sent.callSink(ctx, &backoff)
		if failure.Is(err, failure.Superseded) || failure.Is(err, failure.Gap) {
			return err
		}
		if sent.isPastFirstPart && (err != nil || result.Cursor < batch.Through) {
			return sent.prepareReplay(ctx, err, &backoff)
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
			f.advanceCursor(result.Cursor, sent)
			switch {
			case result.Cursor == batch.Through:
				return nil
			case result.Cursor > batch.Through:
				return errQueueLost
			}
			err = f.waitForEpoch(ctx, batch, result.Cursor, &backoff)
		}
		if err != nil {
			f.reportError(ctx, err)
			backoff.Sleep(ctx)
		}
		if failure.Is(err, failure.Halted) && !f.isPaused() && f.canExtendBatch() {
			clear(f.epochs) // The sink has not reached the epochs that coalescing this batch recorded.
			return errExtendBatch
		}
	}
	return context.Cause(ctx)
}

func (f *follower) canExtendBatch() bool {
	f.reader.mutex.Lock()
	defer f.reader.mutex.Unlock()
	return f.spooledBytes+f.bufferedBytes > 0 && f.takenBytes < f.reader.computeBatchLimit()
}

func (f *follower) advanceCursor(position uint64, sent *delivery) {
	f.reader.mutex.Lock()
	f.lastChange = cmp.Or(findLastChange(sent.batch.Records, position), sent.lastChange, f.lastChange)
	f.lastError = ""
	f.setCursor(position)
	f.reader.mutex.Unlock()
}

// findLastChange returns the version of the last row change in records through position, or zero.
func findLastChange(records []change.Record, position uint64) change.Version {
	for i := len(records) - 1; i >= 0; i-- {
		if record := &records[i]; record.IsRow() && !record.IsReference() && record.Position <= position {
			return record.Version
		}
	}
	return change.Version{}
}

// waitForEpoch removes the records through cursor from batch, and waits until the sink can apply the next transaction.
func (f *follower) waitForEpoch(ctx context.Context, batch *change.Batch, cursor uint64, backoff *backoff) error {
	next := slices.IndexFunc(batch.Records, func(record change.Record) bool { return record.Position > cursor })
	if next < 0 || cursor < batch.After {
		return failure.New(failure.Internal, "the sink stopped at position %d of the batch (%d, %d], where no record follows", cursor, batch.After, batch.Through)
	}
	batch.After, batch.Records = cursor, batch.Records[next:]
	return f.waitForTransactionEpochs(ctx, batch.Records, backoff)
}

// waitForTransactionEpochs waits until the sink has the epochs of the first transaction in records.
func (f *follower) waitForTransactionEpochs(ctx context.Context, records []change.Record, backoff *backoff) error {
	awaitedEpochs := map[int]uint32{}
	for i, record := range records[:change.FindTransactionEnd(records)] {
		if i > 0 && record.IsHandoff() || record.Version.Epoch <= awaitedEpochs[record.Shard] {
			continue
		}
		awaitedEpochs[record.Shard] = record.Version.Epoch
		target := change.ShardVersion{Shard: record.Shard, Version: change.Version{Epoch: record.Version.Epoch}}
		err := backoff.callWithTimeout(ctx, func(ctx context.Context) error {
			_, err := f.target.Sink.WaitState(ctx, []change.ShardVersion{target})
			return err
		})
		if err != nil {
			return fmt.Errorf("wait for the release that starts epoch %d of shard %d: %w",
				record.Version.Epoch, record.Shard, err)
		}
	}
	return nil
}
