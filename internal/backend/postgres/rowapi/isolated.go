package rowapi

import (
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

const (
	// maxIsolatedCount limits a store's concurrent transactions, which commit one at a time.
	maxIsolatedCount = 8
	// isolatedTimeout leaves a write time to be repeated before its receipt, which dates from its start, expires.
	isolatedTimeout = change.ReceiptWindow - time.Minute
)

// isolatedQueue commits the single writes to a table with user code, each in a transaction of its own.
//
// The requests of one shard key run in their order, one at a time. They tend to need the same locks, so a blocked or slow
// one occupies one connection, and delays no other shard key.
type isolatedQueue struct {
	permits *semaphore.Weighted

	mutex sync.Mutex
	// requests has the queue of each shard key for which run is active.
	requests map[string][]*queuedRequest
	length   int
}

// newIsolatedQueue leaves one of connectionLimit connections to the reads.
func newIsolatedQueue(connectionLimit int) *isolatedQueue {
	return &isolatedQueue{
		permits:  semaphore.NewWeighted(int64(min(max(connectionLimit-1, 1), maxIsolatedCount))),
		requests: map[string][]*queuedRequest{},
	}
}

// add reports whether the queue had room for queued, which belongs to l.
func (q *isolatedQueue) add(l *lane, queued *queuedRequest) bool {
	shardKey := string(l.store.Options.Schema.ExtractShardKey(queued.Key))
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.length >= maxQueueLength {
		return false
	}
	earlier, isRunning := q.requests[shardKey]
	if q.requests[shardKey], q.length = append(earlier, queued), q.length+1; !isRunning {
		go q.run(l, shardKey)
	}
	return true
}

// take returns the next request of shardKey, or nil.
func (q *isolatedQueue) take(shardKey string) *queuedRequest {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	waiting := q.requests[shardKey]
	if len(waiting) == 0 {
		delete(q.requests, shardKey)
		return nil
	}
	next := waiting[0]
	waiting[0], q.requests[shardKey], q.length = nil, waiting[1:], q.length-1
	return next
}

func (q *isolatedQueue) run(l *lane, shardKey string) {
	for queued := q.take(shardKey); queued != nil; queued = q.take(shardKey) {
		if err := q.permits.Acquire(l.store.Lifetime, 1); err != nil {
			queued.err = failure.New(failure.Unavailable, "%s is closed", l.store.Name)
		} else {
			if age := time.Since(queued.queuedAt); age > GroupTimeout {
				queued.err = failure.New(failure.Overloaded, "the write was queued for %s behind others to %s", age.Round(time.Second), l.store.Name)
			} else {
				l.commitRequests([]*request{&queued.request}, false, true)
			}
			q.permits.Release(1)
		}
		l.service.latencies.add(time.Since(queued.queuedAt))
		l.finishAttempt(queued)
	}
}
