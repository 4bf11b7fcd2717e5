package stream

import (
	"context"
	"time"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// refillDistanceRatio groups detached followers. One pass serves those that are at most this many times as far from
// the head as the nearest, so a sink that is hours behind does not delay one that is a second behind.
const refillDistanceRatio = 4

// tailHead is the one tail of a healthy stream. It feeds every follower whose queue reaches the head.
func (r *Reader) tailHead(ctx context.Context) {
	for backoff := newBackoff(); ctx.Err() == nil; backoff.Sleep(ctx) {
		r.mutex.Lock()
		position := r.head
		r.mutex.Unlock()
		err := r.store.Tail(ctx, position, func(page change.Page) error {
			backoff.Reset()
			r.dispatchPage(&page)
			r.limitMemory(ctx, r.options.MemoryBytes)
			return nil
		})
		r.reportError(ctx, &r.lastError, "tail the log", err)
		r.refreshHeadIfTruncated(ctx, err)
	}
}

func (r *Reader) refreshHeadIfTruncated(ctx context.Context, err error) {
	if failure.Is(err, failure.Truncated) {
		r.refreshHead(ctx)
	}
}

// refillDetachedFollowers runs one temporary tail, shared by the followers whose queues end before the head:
// after a restart of the reader, or after their queues overflowed.
func (r *Reader) refillDetachedFollowers(ctx context.Context) {
	for backoff := newBackoff(); ctx.Err() == nil; {
		isNeeded, _ := r.runRefillPass(ctx, &backoff, false)
		if !isNeeded {
			r.detachedChanged.Wait(ctx)
		}
	}
}

// tailExclusively replaces tailHead and refillDetachedFollowers for a log that serves one Tail at a time.
// The tail rewinds to the lowest follower, and the others wait until it is back at the head.
func (r *Reader) tailExclusively(ctx context.Context) {
	for backoff := newBackoff(); ctx.Err() == nil; {
		_, err := r.runRefillPass(ctx, &backoff, true)
		r.refreshHeadIfTruncated(ctx, err)
	}
}

// runRefillPass tails the log from the position that findRefillStart selects, until that selection is obsolete.
func (r *Reader) runRefillPass(ctx context.Context, backoff *backoff, isExclusive bool) (isNeeded bool, err error) {
	passContext, cancel := context.WithCancel(ctx)
	defer cancel()
	r.mutex.Lock()
	position, isNeeded := r.findRefillStart(isExclusive)
	r.refillPosition = position
	r.reviewRefillPass = func() {
		start, isNeeded := r.findRefillStart(isExclusive)
		if isExclusive && start < r.refillPosition || !isExclusive && (!isNeeded || r.isRefillObsolete(start)) {
			cancel()
		}
	}
	r.mutex.Unlock()
	if !isNeeded && !isExclusive {
		return false, nil
	}
	if isNeeded && isExclusive {
		r.refreshHead(passContext) // A log that was restored to its empty state has lost the known head without a jump.
	}
	var headErr error
	err = r.store.Tail(passContext, position, func(page change.Page) error {
		if page.Through > page.After {
			reserve := func(ctx context.Context) error { return r.reservePosition(ctx, page.Through, nil) }
			if err := backoff.callWithTimeout(passContext, reserve); err != nil {
				return err
			}
		}
		backoff.Reset()
		position = page.Through
		r.dispatchPage(&page)
		if isExclusive && len(page.Records) > 0 && page.Through-page.After >= change.MinJump {
			// No tail waits at the known head to find that the log has lost it.
			if headErr = backoff.callWithTimeout(passContext, r.readHead); headErr != nil {
				return headErr
			}
		}
		r.mutex.Lock()
		r.refillPosition = position
		r.reviewRefillPass()
		r.mutex.Unlock()
		// The lower threshold leaves room for tailHead, which then never waits for the spool on this tail's account.
		waitBytes := r.options.MemoryBytes / 4 * 3
		if page.IsPartial {
			r.waitForDrain(ctx, waitBytes)
		}
		r.limitMemory(ctx, waitBytes)
		return passContext.Err()
	})
	if headErr != nil {
		r.refreshHead(passContext) // It retries outside the tail, for which a server that is shutting down would wait.
	}
	if passContext.Err() != nil {
		return true, nil
	}
	if failure.Is(err, failure.Truncated) {
		r.reportTruncation(position)
	} else {
		r.reportError(ctx, &r.lastError, "tail the log", err)
	}
	backoff.Sleep(ctx)
	return true, err
}

// findRefillStart returns the position after which to read for detached followers, or the head and false if there are none.
func (r *Reader) findRefillStart(includesAll bool) (uint64, bool) {
	nearest := r.head
	for _, follower := range r.followers {
		if follower.needsRefill() {
			nearest = min(nearest, r.head-follower.queuedThrough)
		}
	}
	start := r.head
	for _, follower := range r.followers {
		if follower.needsRefill() && (includesAll || (r.head-follower.queuedThrough)/refillDistanceRatio <= nearest) {
			start = min(start, follower.queuedThrough)
		}
	}
	return start, start < r.head
}

// isRefillObsolete reports whether the running pass feeds no follower, or delays a group that begins at start.
func (r *Reader) isRefillObsolete(start uint64) bool {
	for _, follower := range r.followers {
		if follower.needsRefill() && follower.queuedThrough >= r.refillPosition {
			return start > r.refillPosition && (r.head-r.refillPosition)/refillDistanceRatio > r.head-start
		}
	}
	return true
}

// reportDetachment is called, with the mutex held, when a follower may have begun to need a refill.
func (r *Reader) reportDetachment() {
	if r.reviewRefillPass != nil {
		r.reviewRefillPass()
	}
	r.detachedChanged.Notify()
}

// reportTruncation makes each follower that needs the record after position, or an earlier one, join at the head (R8).
func (r *Reader) reportTruncation(position uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, follower := range r.followers {
		if follower.isConnected && follower.queuedThrough <= position {
			follower.discardQueue()
			follower.hasGap, follower.gapPosition = true, position
			follower.wakeup.Notify()
		}
	}
}

// dispatchPage appends the page's records to each queue that ends within the page.
func (r *Reader) dispatchPage(page *change.Page) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.advanceHead(page.Through)
	r.tailedCount += uint64(len(page.Records))
	r.lastError = ""
	r.liveness.recordPage(time.Now())
	pageUrgency := urgencyLow
	for i := range page.Records {
		record := &page.Records[i]
		if record.Origin != r.options.Log && !r.options.DisableOriginFilter {
			continue
		}
		pageUrgency = urgencyNormal
		followers := r.followersByShard[record.Shard]
		if record.Kind == change.RecordJump {
			r.discardLostQueues(change.Jump{From: record.GetPreviousPosition(), To: record.Position}.Contains)
			followers = r.followers
		} else if record.IsReference() {
			followers = r.followers
		}
		for _, follower := range followers {
			if follower.continuesAt(page) && record.Position > follower.queuedThrough && follower.target.Takes(record) {
				follower.enqueue(record)
			}
		}
	}
	for _, follower := range r.followers {
		follower.pageTransaction = 0
		if follower.continuesAt(page) {
			follower.queuedThrough = page.Through
			follower.raiseUrgency(pageUrgency)
		}
		if follower.openTransaction != 0 && follower.queuedThrough == page.Through && !page.IsPartial {
			follower.openTransaction = 0
			follower.raiseUrgency(urgencyLow)
		}
	}
}
