package stream

import (
	"context"
	"errors"
	"time"

	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const (
	// spillTimeout is the longest that a slow spool disk can stall a tail. After it, lagging queues overflow instead.
	spillTimeout = 250 * time.Millisecond
	// spillRetryDelay spaces out attempts to write to a full or failing spool.
	spillRetryDelay = 100 * time.Millisecond
	// drainTimeout bounds waitForDrain, and the age of the last batch of a follower for which it waits.
	drainTimeout      = 5 * time.Second
	drainPollInterval = 10 * time.Millisecond
)

// limitMemory starts a spill above half of MemoryBytes, waits for it above waitBytes,
// and overflows the largest queues if memory is still above MemoryBytes.
func (r *Reader) limitMemory(ctx context.Context, waitBytes int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.spillExcess(ctx, waitBytes)
	for r.memoryBytes > r.options.MemoryBytes {
		largest := r.findLargestBuffer(2)
		if largest == nil {
			return
		}
		largest.overflow()
	}
}

// waitForDrain precedes limitMemory within a large transaction. It waits for a working sink whose queue would overflow,
// because each refill would decode the transaction from its start, and delay every sink for longer.
func (r *Reader) waitForDrain(ctx context.Context, waitBytes int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for start := time.Now(); time.Since(start) < drainTimeout && ctx.Err() == nil; {
		r.spillExcess(ctx, waitBytes)
		largest := r.findLargestBuffer(2)
		if r.memoryBytes <= r.options.MemoryBytes || largest == nil || time.Since(largest.drainedAt) > drainTimeout {
			return
		}
		r.mutex.Unlock()
		wait.Sleep(ctx, drainPollInterval)
		r.mutex.Lock()
	}
}

// spillExcess starts a spill if one is needed. Above waitBytes it waits for it, and releases the mutex meanwhile.
func (r *Reader) spillExcess(ctx context.Context, waitBytes int64) {
	if r.needsSpill() && r.spillDone == nil && r.spool.slotLimit > 0 && !time.Now().Before(r.spillRetryAt) {
		r.spillDone = wait.NewSignal()
		r.goroutines.Go(func() { r.spillBlocks(ctx) })
	}
	if done := r.spillDone; done != nil && r.memoryBytes > waitBytes {
		r.mutex.Unlock()
		done.WaitAtMost(ctx, spillTimeout)
		r.mutex.Lock()
	}
}

func (r *Reader) needsSpill() bool { return r.memoryBytes > r.options.MemoryBytes/2 }

// findLargestBuffer returns the follower with the most bytes in memory among those with minBlockCount blocks there, or nil.
func (r *Reader) findLargestBuffer(minBlockCount int) *follower {
	var largest *follower
	for _, follower := range r.followers {
		if len(follower.buffered) >= minBlockCount && (largest == nil || follower.bufferedBytes > largest.bufferedBytes) {
			largest = follower
		}
	}
	return largest
}

// spillBlocks moves the oldest blocks of the largest queues to the spool, until memory is at half of its limit.
func (r *Reader) spillBlocks(ctx context.Context) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for r.needsSpill() && ctx.Err() == nil {
		if err := r.spillOldestBlock(r.findLargestBuffer(1)); err != nil {
			r.spillRetryAt = time.Now().Add(spillRetryDelay)
			if !errors.Is(err, errSpoolFull) && r.spoolError != err.Error() {
				r.spoolError = err.Error()
				r.logger.Warn("cannot write the spool; lagging sinks will continue from the log", "error", err)
			}
			break
		}
		r.spoolError = ""
	}
	close(r.spillDone)
	r.spillDone = nil
}

// spillOldestBlock releases the mutex during the write.
func (r *Reader) spillOldestBlock(f *follower) error {
	oldest := f.buffered[0]
	oldest.isSpilling = true
	data := oldest.buffer.Buffer
	r.mutex.Unlock()
	written, err := r.spool.write(data)
	r.mutex.Lock()
	if oldest.isRemoved {
		// isSpilling stays set, which leaves the buffer to the garbage collector.
		r.spool.free(written)
		return err
	}
	oldest.isSpilling = false
	if err != nil {
		return err
	}
	recycleBuffer(oldest.buffer)
	oldest.buffer, oldest.extent = nil, written
	f.buffered[0], f.buffered, f.spooled = nil, f.buffered[1:], append(f.spooled, oldest)
	f.addBufferedBytes(-len(data))
	f.spooledBytes += int64(len(data))
	return nil
}
