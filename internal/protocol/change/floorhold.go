package change

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// floorHoldFactor is the least number of tombstone ages for which the floors are held.
const floorHoldFactor = 8

// FloorHold keeps a sink's leader from raising the floors after the sink has rejected rows below them.
// Otherwise a copy whose chunks all take longer than the tombstone age would read them again without end.
// The hold lasts until the sink is copied, since an attempt and the backoff before it can outlast any fixed time.
// It affects only when a raise is proposed, so replicas need not agree on it. It is safe for concurrent use.
type FloorHold struct {
	lastRejection atomic.Pointer[time.Time]
}

// RecordResult takes the outcome of a command that the sink has applied.
func (h *FloorHold) RecordResult(err error) {
	if err != nil && failure.Is(err, failure.BelowFloor) {
		h.lastRejection.Store(new(time.Now()))
	}
}

// IsActive reports whether the floors of the sink with state must not be raised at now.
func (h *FloorHold) IsActive(state *State, now time.Time, tombstoneAge time.Duration) bool {
	rejection := h.lastRejection.Load()
	if rejection == nil {
		return false
	}
	isCopying := slices.ContainsFunc(state.Shards, func(shard ShardState) bool { return !shard.isCopied() })
	if isCopying || now.Sub(*rejection)/floorHoldFactor < tombstoneAge {
		return true
	}
	return !h.lastRejection.CompareAndSwap(rejection, nil)
}
