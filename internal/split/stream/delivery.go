package stream

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

const (
	// partInterval is the longest wait for a transaction's next records. The sink then gets an empty part, with which
	// it shows its server that this process is alive.
	partInterval = 200 * time.Millisecond
	// minPartTimeout is long because its expiry discards the work of all earlier parts.
	minPartTimeout = 30 * time.Second
	// logFailureTimeout bounds how long a sink keeps a transaction open, with its locks, for a log that cannot be read.
	logFailureTimeout = 2 * time.Second

	minReplayDelay, maxReplayDelay = 50 * time.Millisecond, time.Minute
	// maxReplayDoublingCount limits the growth of the replay delay and of the part timeout.
	maxReplayDoublingCount = 11
)

// errReplay means that the sink has rolled back parts that the queue no longer has.
var errReplay = errors.New("a large transaction was rolled back, and will be read from the log again")

// delivery is what a sink applies in one commit: a batch of whole transactions, or one transaction in parts.
//
// The sink's open transaction is the only place that holds the earlier parts. Neither memory nor the spool therefore
// limits a transaction's size, and the sink applies it while the log is still being read. The cursor moves only with
// the commit, so after any failure the log has to deliver it again. See journal/whole-transactions.md.
type delivery struct {
	follower *follower
	// batch is the current part, if it or an earlier one IsPartial.
	batch           change.Batch
	transaction     uint64
	isPastFirstPart bool
	// lastChange is the last row change of the earlier parts.
	lastChange                  change.Version
	recordCount, coalescedCount uint64
}

// setPage makes page, coalesced, the batch's content.
func (d *delivery) setPage(page change.Page) {
	f, recordCount := d.follower, len(page.Records)
	page.Records = f.coalescer.coalesce(page.Records, f.epochs, d.batch.Log, f.target.Log != change.NoLog)
	d.recordCount += uint64(recordCount)
	d.coalescedCount += uint64(recordCount - len(page.Records))
	d.batch.Page = page
}

// callSink is one attempt of the delivery. The timeout of a transaction in parts applies to each part.
func (d *delivery) callSink(ctx context.Context, backoff *backoff) (result change.BatchResult, err error) {
	f := d.follower
	if !d.batch.IsPartial {
		start := time.Now()
		err = backoff.callWithTimeout(ctx, func(ctx context.Context) (err error) {
			result, err = f.target.Sink.Apply(ctx, &d.batch)
			return err
		})
		if err == nil {
			f.lastApplyDuration = time.Since(start)
		}
		return result, err
	}
	d.transaction = d.batch.Records[0].Transaction
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timeout := max(backoff.timeout, minPartTimeout<<f.replayCount)
	timer := time.AfterFunc(timeout, cancel)
	defer timer.Stop()
	result, err = f.atomicSink.ApplyParts(ctx, &d.batch, func() error {
		timer.Reset(timeout)
		return d.readNextPart(ctx)
	})
	if ctx.Err() != nil {
		backoff.timeout = min(2*timeout, maxCallTimeout)
	}
	return result, err
}

// readNextPart replaces the batch with the transaction's next records, of which there may be none yet.
func (d *delivery) readNextPart(ctx context.Context) error {
	f, r := d.follower, d.follower.reader
	d.isPastFirstPart = true
	d.lastChange = cmp.Or(findLastChange(d.batch.Records, d.batch.Through), d.lastChange)
	clear(f.records)
	r.mutex.Lock()
	f.freeTakenBlocks()
	f.resumeIfDrained()
	isWaiting := f.getOldestBlock() == nil && f.openTransaction == d.transaction
	r.mutex.Unlock()
	if isWaiting {
		f.wakeup.WaitAtMost(ctx, partInterval)
	}
	if f.isPaused() {
		return errors.New("the sink was paused")
	}
	page, err := d.takeNextPart()
	if err != nil {
		return err
	}
	if err := f.decodeBlocks(); err != nil {
		return err
	}
	page.Records = f.records
	d.setPage(page)
	return nil
}

// takeNextPart takes the transaction's next blocks from the queue, and returns their page without its records.
func (d *delivery) takeNextPart() (change.Page, error) {
	f, r := d.follower, d.follower.reader
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !f.isConnected {
		return change.Page{}, errQueueLost
	}
	through, openTransaction := f.takeBlocks(d.transaction)
	page := change.Page{After: d.batch.Through, Through: through, IsPartial: openTransaction == d.transaction}
	if page.IsPartial && len(f.blocks) == 0 && r.lastError != "" && time.Since(r.failedAt) > logFailureTimeout {
		return change.Page{}, errors.New(r.lastError)
	}
	return page, nil
}

// prepareReplay takes the error of a call that failed after the first part, or nil if the sink lacks an epoch of the
// current part. It then waits for that epoch. The result makes the follower connect again.
func (d *delivery) prepareReplay(ctx context.Context, err error, backoff *backoff) error {
	f := d.follower
	for err == nil && ctx.Err() == nil {
		waitErr := f.waitForTransactionEpochs(ctx, d.batch.Records, backoff)
		if waitErr == nil {
			return errQueueLost
		}
		f.reportError(ctx, waitErr)
		backoff.Sleep(ctx)
	}
	f.replayCount = min(f.replayCount+1, maxReplayDoublingCount)
	return fmt.Errorf("%w: %w", errReplay, cmp.Or(err, context.Cause(ctx)))
}

// computeReplayDelay spaces out replays, each of which rewinds the log and leaves dead rows in the sink.
func (f *follower) computeReplayDelay() time.Duration {
	return min(minReplayDelay<<f.replayCount, maxReplayDelay)
}
