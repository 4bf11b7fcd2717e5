package fence

import (
	"context"
	"time"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const minPollInterval, maxPollInterval = 3 * time.Millisecond, 50 * time.Millisecond

// WaitUntilApplied implements handoff.Follower. Unlike WaitState it adds no marker to the store's own log.
func (f *WriteFence) WaitUntilApplied(ctx context.Context, target change.ShardVersion) (*change.State, error) {
	for start := time.Now(); ; {
		// A rollback waits here for every shard at once, and one read answers them all.
		select {
		case result := <-f.polls.DoChan("", f.pollState):
			if state, _ := result.Val.(*change.State); result.Err != nil || state.HasPassed(target) {
				return state, result.Err
			}
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		// Callers wake at multiples of their interval, so that they meet in one read.
		interval := min(minPollInterval*(1+time.Since(start)/(10*minPollInterval)), maxPollInterval)
		if err := wait.SleepOrFail(ctx, time.Until(time.Now().Truncate(interval).Add(interval))); err != nil {
			return nil, err
		}
	}
}

// pollState does not end with a caller's context, because a canceled query costs its connection.
func (f *WriteFence) pollState() (any, error) {
	ctx, cancel := context.WithTimeout(f.Store.Lifetime, meta.PeerTimeout)
	defer cancel()
	return f.Store.States.ReadState(ctx, f.Store.Shards)
}
