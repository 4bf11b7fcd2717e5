package rowstore

import (
	"context"
	"slices"
	"time"

	"github.com/tablesplit/tablesplit/internal/backend/rowstore/changelog"
	"github.com/tablesplit/tablesplit/internal/cluster/routing"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// view is an immutable copy of the table's metadata, as of the last Apply.
type view struct {
	progress
	log       *changelog.Log
	namespace uint64
	// sessionCount is the number of receipts in memory.
	sessionCount int
	// highestKey is about the highest row key in the layers, or empty if that is not known.
	highestKey []byte
	// replaced is closed when there is a newer view.
	replaced chan struct{}
}

// publish replaces the view. The caller holds applyMutex.
func (t *table) publish() {
	previous := t.view.Load()
	next := &view{progress: t.progress, log: t.log, namespace: t.namespace, sessionCount: len(t.sessions.entries), highestKey: t.buffers.highestKey, replaced: make(chan struct{})}
	next.state.Cursors = slices.Clone(t.state.Cursors)
	hasNewShards := previous == nil || !hasEqualShards(previous.state.Shards, t.state.Shards)
	if hasNewShards {
		next.state.Shards, t.buffers.hasNewShards = slices.Clone(t.state.Shards), true
	} else {
		next.state.Shards = previous.state.Shards
	}
	if t.view.Store(next); previous != nil {
		close(previous.replaced)
	}
	if hasNewShards || t.isClosed.Load() {
		t.fences.updateFences()
	}
}

// confirmTimeout is how long a replica tries to confirm that it is current, before the caller should try another.
const confirmTimeout = 750 * time.Millisecond

// confirmView returns a view that is at least as new as the call (R11).
func (t *table) confirmView(ctx context.Context) (*view, error) {
	ctx, cancel := context.WithTimeout(ctx, confirmTimeout)
	defer cancel()
	err := t.group.ConfirmRead(ctx)
	if err != nil && !failure.Is(err, failure.NotLeader) {
		err = failure.New(failure.Unavailable, "the replica of %s cannot confirm that it is current: %v", routing.FormatGroup(t.id), err)
	}
	return t.view.Load(), err
}

// waitForView returns the first view that has passed targets, or the last one with an error if ctx ends.
func (t *table) waitForView(ctx context.Context, targets []change.ShardVersion) (*view, error) {
	for {
		current := t.view.Load()
		if t.isClosed.Load() {
			return current, t.newClosedError()
		}
		if current.state.HasPassed(targets...) {
			return current, nil
		}
		select {
		case <-current.replaced:
		case <-ctx.Done():
			return current, failure.New(failure.Unavailable, "%s has not passed the requested versions: %v", routing.FormatGroup(t.id), ctx.Err())
		}
	}
}

// hasCopied reports whether every shard has the keys from start to end.
func (v *view) hasCopied(start, end []byte) bool {
	keys := change.KeyRange{Start: start, End: end}
	return !slices.ContainsFunc(v.state.Shards, func(shard change.ShardState) bool { return !shard.Copied.Covers(keys) })
}

func (v *view) countReceipts() int64 {
	return int64(v.sessionCount) + v.receipts.overflowCounts[0] + v.receipts.overflowCounts[1]
}
