package stream

import (
	"context"
	"slices"
	"time"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// CatchUpTotal returns once the total table's cursor has passed every change that the log had committed at commitTime
// (R26), which are those through position. It sends them without waiting for the batch interval, and reports whether
// there were any to send.
func (r *Reader) CatchUpTotal(ctx context.Context, commitTime time.Time) (position uint64, wasBehind bool, err error) {
	log, isFlushable := r.store.(change.FlushableLog)
	index := slices.IndexFunc(r.followers, func(f *follower) bool { return f.target.Log == change.TotalLog })
	if !isFlushable || index < 0 {
		return 0, false, failure.New(failure.Invalid, "log %s has no catch-up for the total table", r.options.Log)
	}
	position, err = log.FlushTail(ctx, commitTime)
	if err != nil {
		return 0, false, err
	}
	f := r.followers[index]
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for !f.isConnected || f.cursor < position {
		if wasBehind = true; f.isConnected && f.queuedThrough > f.cursor {
			f.raiseUrgency(urgencyImmediate)
		}
		if f.cursorMoved == nil {
			f.cursorMoved = make(chan struct{})
		}
		moved := f.cursorMoved
		r.mutex.Unlock()
		select {
		case <-moved:
		case <-ctx.Done():
		}
		r.mutex.Lock()
		if ctx.Err() != nil {
			return position, wasBehind, ctx.Err()
		}
	}
	return position, wasBehind, nil
}

// setCursor needs the reader's mutex.
func (f *follower) setCursor(position uint64) {
	f.cursor = position
	if f.cursorMoved != nil {
		close(f.cursorMoved)
		f.cursorMoved = nil
	}
	f.reader.cursorAdvanced.Notify()
}
