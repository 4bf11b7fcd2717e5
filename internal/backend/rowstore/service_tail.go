package rowstore

import (
	"context"
	"math"
	"time"

	"github.com/tablesplit/tablesplit/internal/backend/rowstore/changelog"
	"github.com/tablesplit/tablesplit/internal/cluster/routing"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

// tailCheckInterval is how often an idle tail checks that its replica is still the leader.
const tailCheckInterval = 200 * time.Millisecond

// shardPageInterval is how long a shard's tail collects commits into one page. With many shards, a page per commit
// costs more in system calls and wake-ups than its records do. See journal/stream-reader.md.
const shardPageInterval = 20 * time.Millisecond

// serveTail streams the log. A follower learns of commits late, so once it has sent what it has, it refers the caller to
// the leader. So does a leader that is cut off, which steps down. The RPC layer's pings detect a paused or dead replica.
func serveTail(ctx context.Context, t *table, after *number, send sender) (wire.Message, error) {
	current := t.view.Load()
	if current.state.HasLost(uint64(*after)) {
		return nil, failure.New(failure.Truncated, "the log of %s has lost position %d", routing.FormatGroup(t.id), *after)
	}
	log := current.log
	reader := log.NewReader(uint64(*after))
	defer reader.Close()
	ticker := time.NewTicker(tailCheckInterval)
	defer ticker.Stop()
	for {
		page, err := reader.ReadPage(math.MaxUint64)
		if page != nil {
			err = send(page)
		}
		if err != nil {
			return nil, t.checkLogError(log, err)
		}
		published := log.Watch(reader.Position())
		if published == nil {
			continue
		}
		if err := t.group.CheckLeader(); err != nil {
			return nil, err
		}
		if page != nil && t.id != routing.TotalGroup {
			t.fences.sleepUnlessFenced(shardPageInterval)
		}
		select {
		case <-published:
		case <-ctx.Done():
			return nil, failure.New(failure.Unavailable, "the tail of %s ended: %v", routing.FormatGroup(t.id), ctx.Err())
		case <-ticker.C:
			if t.isClosed.Load() || t.view.Load().log != log {
				return nil, t.newClosedError()
			}
		}
	}
}

// checkLogError stops the node if err is corruption in the table's current log, and returns the error for the caller.
func (t *table) checkLogError(log *changelog.Log, err error) error {
	if !failure.Is(err, failure.Corrupt) {
		return err
	}
	t.layerMutex.RLock()
	defer t.layerMutex.RUnlock()
	if t.isClosed.Load() || t.view.Load().log != log {
		return t.newClosedError()
	}
	return t.engine.fail(err)
}
