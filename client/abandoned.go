package client

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

// maxCancelConcurrency limits the concurrent cancellations of one call.
const maxCancelConcurrency = 64

// abandonedWrite is a session's request to one shard that ended with an unknown outcome. A paused node may still apply it.
type abandonedWrite struct {
	// attempt is the session's id, which a cancellation names. It equals request unless that has an idempotency key.
	request, attempt change.RequestID
	// cancelLock is held by the call that sends the cancellation.
	cancelLock *semaphore.Weighted
	// isResolved means that the request has been applied, or never will be.
	isResolved atomic.Bool
}

// abandonedWrites has the abandoned writes of a shard by the hashes of their keys, each for at least change.ReceiptWindow.
type abandonedWrites struct {
	mutex sync.Mutex
	// generations has the writes since rotatedAt, and then those of the period before.
	generations [2]map[uint64][]*abandonedWrite
	rotatedAt   time.Time
}

func (a *abandonedWrites) dropExpired() {
	if time.Since(a.rotatedAt) >= change.ReceiptWindow {
		a.generations[0], a.generations[1], a.rotatedAt = nil, a.generations[0], time.Now()
	}
}

func (a *abandonedWrites) addWrite(request, attempt change.RequestID, keys ...[]byte) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.dropExpired()
	if a.generations[0] == nil {
		a.generations[0] = map[uint64][]*abandonedWrite{}
	}
	write := &abandonedWrite{request: request, attempt: attempt, cancelLock: semaphore.NewWeighted(1)}
	for _, key := range keys {
		hash := xxh3.Hash(key)
		a.generations[0][hash] = append(slices.DeleteFunc(a.generations[0][hash], isResolved), write)
	}
}

func isResolved(write *abandonedWrite) bool { return write.isResolved.Load() }

func (a *abandonedWrites) listUnresolved(key []byte) []*abandonedWrite {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.generations[0] == nil && a.generations[1] == nil {
		return nil
	}
	a.dropExpired()
	hash := xxh3.Hash(key)
	return slices.DeleteFunc(slices.Concat(a.generations[0][hash], a.generations[1][hash]), isResolved)
}

// cancelAbandonedWrites returns nil once no abandoned write of this client can change rows, of which it uses Shard and Key.
// It skips the attempts of the request repeated, which may be zero: a store applies at most one of them.
func (c *Client) cancelAbandonedWrites(ctx context.Context, repeated change.RequestID, rows ...change.Row) error {
	var rowByWrite map[*abandonedWrite]change.Row
	for _, row := range rows {
		for _, write := range c.owners[row.Shard].abandoned.listUnresolved(row.Key) {
			if write.request == repeated {
				continue
			}
			if rowByWrite == nil {
				rowByWrite = map[*abandonedWrite]change.Row{}
			}
			rowByWrite[write] = row
		}
	}
	if rowByWrite == nil {
		return nil
	}
	var group errgroup.Group
	group.SetLimit(maxCancelConcurrency)
	for write, row := range rowByWrite {
		group.Go(func() error { return c.cancelWrite(ctx, write, row) })
	}
	return group.Wait()
}

func (c *Client) cancelWrite(ctx context.Context, write *abandonedWrite, row change.Row) error {
	if err := write.cancelLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer write.cancelLock.Release(1)
	if isResolved(write) {
		return nil
	}
	request := wire.Marshal(change.NewCancellation(write.attempt, row.Key))
	if _, err := c.callOwner(ctx, row.Shard, row.Key, change.MethodWrite, request); err != nil && !errors.Is(err, errRequestSuperseded) {
		return err
	}
	write.isResolved.Store(true)
	return nil
}
