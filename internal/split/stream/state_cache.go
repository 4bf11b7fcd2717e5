package stream

import (
	"context"
	"sync"
	"time"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// maxCachedStateAge plus cursorCheckTimeout is below cursorCheckInterval, so a cached state has an idle follower's last batch.
const maxCachedStateAge = 250 * time.Millisecond

// StateCache lets the idle followers of several readers share the reads of a sink's state. The state of the total table or
// an index lists every shard, so one read per reader takes time quadratic in the shard count. The zero value is ready for use.
type StateCache struct {
	// entries maps a target's name to its *cachedState.
	entries sync.Map
}

type cachedState struct {
	// semaphore has capacity 1, guards the other fields, and is held during a read.
	semaphore chan struct{}
	state     *change.State
	err       error
	readAt    time.Time
}

// pollState returns the result of a change.PollState that ended at most maxCachedStateAge before the call.
// The caller must not modify the state.
func (c *StateCache) pollState(ctx context.Context, target *change.Target) (*change.State, error) {
	oldestReadAt := time.Now().Add(-maxCachedStateAge)
	stored, _ := c.entries.LoadOrStore(target.Name, &cachedState{semaphore: make(chan struct{}, 1)})
	entry := stored.(*cachedState)
	select {
	case entry.semaphore <- struct{}{}:
		defer func() { <-entry.semaphore }()
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	if entry.readAt.Before(oldestReadAt) {
		ctx, cancel := context.WithTimeout(ctx, cursorCheckTimeout)
		defer cancel()
		entry.state, entry.err = change.PollState(ctx, target.Sink)
		entry.readAt = time.Now()
	}
	return entry.state, entry.err
}
