package rowstore

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const (
	// hintWorkerCount is the concurrent reads, which a disk needs more of than the page cache.
	hintWorkerCount = 16
	// The queued writes may hold 1/hintQueueDivisor of Options.MemoryBytes, with queuedWriteBytes of overhead each.
	hintQueueDivisor = 32
	queuedWriteBytes = 1024
	// The queue collects writes for hintInterval from minCollectedRate per second on, measured over hintRateWindow.
	hintInterval = time.Millisecond
	// While the rounds of replication are aligned, the rows are read once per round, hintLeadTime before it.
	hintLeadTime = 1500 * time.Microsecond
	// A backlog is divided among all workers, in batches of up to backlogBatchLength.
	backlogBatchLength = 64
	minCollectedRate   = 1500
	hintRateWindow     = 100 * time.Millisecond
	// hintBatchDuration is about how long one worker reads. Reads from the disk thus run in parallel.
	hintBatchDuration = 500 * time.Microsecond
)

// hintQueue is the writes whose rows are not read yet. A single lookup pays for a thread's wake-up, a new iterator and
// cold CPU caches, which together cost more than the search. So a busy queue reads its rows in sorted batches.
type hintQueue struct {
	mutex  sync.Mutex
	writes []*pendingWrite
	added  wait.Signal

	byteCount atomic.Int64
	byteLimit int64
	// lookupNanoseconds is a moving average of the time per row.
	lookupNanoseconds atomic.Int64
}

func newHintQueue(memoryBytes int64) *hintQueue {
	return &hintQueue{added: wait.NewSignal(), byteLimit: memoryBytes / hintQueueDivisor}
}

func (w *pendingWrite) getQueuedBytes() int64 { return int64(len(w.body)) + queuedWriteBytes }

// addWrite returns Overloaded if the queue is full. Without a hint, every replica would read the row in Apply, which
// delays all other writes. With a cold cache that halves the capacity; see journal/replication-recovery.md.
func (q *hintQueue) addWrite(w *pendingWrite) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if byteCount := q.byteCount.Load(); byteCount > q.byteLimit {
		return failure.New(failure.Overloaded,
			"%d bytes of writes wait for their rows to be read; the limit is %d", byteCount, q.byteLimit)
	}
	q.byteCount.Add(w.getQueuedBytes())
	if q.writes = append(q.writes, w); len(q.writes) == 1 {
		q.added.Notify()
	}
	return nil
}

// dispatchWrites passes the queued writes to workers until ctx ends.
func (q *hintQueue) dispatchWrites(ctx context.Context) {
	// The workers persist, because a new goroutine would grow its stack in every lookup.
	var workers sync.WaitGroup
	defer workers.Wait()
	batches := make(chan []*pendingWrite)
	defer close(batches)
	for range hintWorkerCount {
		workers.Go(func() {
			for batch := range batches {
				q.submitBatch(batch)
			}
		})
	}
	windowStart, writeCount, isBusy := time.Now(), 0, false
	for q.added.Wait(ctx); ctx.Err() == nil; q.added.Wait(ctx) {
		q.mutex.Lock()
		writes := q.writes
		q.writes = make([]*pendingWrite, 0, len(writes))
		q.mutex.Unlock()
		if len(writes) == 0 {
			continue
		}
		group := writes[0].table.group
		q.sendBatches(batches, writes)
		writeCount += len(writes)
		if elapsed := time.Since(windowStart); elapsed >= hintRateWindow {
			isBusy = float64(writeCount) >= minCollectedRate*elapsed.Seconds()
			windowStart, writeCount = windowStart.Add(elapsed), 0
		}
		if delay, isAligned := group.GetDelayBeforeRound(hintLeadTime); isAligned {
			time.Sleep(delay)
		} else if isBusy {
			time.Sleep(hintInterval)
		}
	}
}

// sendBatches divides writes into batches of one table each. It blocks while all workers are busy.
func (q *hintQueue) sendBatches(batches chan<- []*pendingWrite, writes []*pendingWrite) {
	slices.SortStableFunc(writes, func(a, b *pendingWrite) int {
		return cmp.Or(cmp.Compare(a.table.id, b.table.id), bytes.Compare(a.key, b.key))
	})
	// On a busy node the time per row includes the waits to be scheduled. Batches of one row would add more of those,
	// and a backlog would never end.
	maxCount := int(hintBatchDuration.Nanoseconds() / max(q.lookupNanoseconds.Load(), 1))
	maxCount = max(maxCount, min(len(writes)/hintWorkerCount, backlogBatchLength))
	for len(writes) > 0 {
		count := 1
		for count < min(maxCount, len(writes)) && writes[count].table == writes[0].table {
			count++
		}
		batches <- writes[:count]
		writes = writes[count:]
	}
}

func (q *hintQueue) submitBatch(batch []*pendingWrite) {
	for _, w := range batch {
		q.byteCount.Add(-w.getQueuedBytes())
	}
	start := time.Now()
	batch[0].table.submitWithHints(batch)
	// A lost update only delays the average.
	mean := q.lookupNanoseconds.Load()
	q.lookupNanoseconds.Store(mean + (time.Since(start).Nanoseconds()/int64(len(batch))-mean)/8)
}
