package rowstore

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const (
	// The warmer reads up to warmQueueLength rows and as many keys per warmInterval, and drops the others.
	warmInterval    = 200 * time.Millisecond
	warmQueueLength = 256
	// One in keySampleDivisor of the changes to uncached rows has its key looked up.
	keySampleDivisor = 16
)

// warmer keeps a replica ready to take the application's writes, after a failover or a handoff (R16). The leader of
// the write side looks up each uncached row that is written. A follower or a sink needs no lookup, so its caches would
// hold nothing that a lookup reads. The warmer makes a sample of those lookups in the background:
//
//   - A lookup of a key keeps the filters, indexes and key blocks around it in the block cache and the page cache.
//   - A row that a stream patches twice enters the row cache, as it would on the write side.
type warmer struct {
	keys, rows  chan warmRequest
	changeCount atomic.Uint32
}

type warmRequest struct {
	table     *table
	namespace uint64
	key       []byte
}

func newWarmer() *warmer {
	return &warmer{keys: make(chan warmRequest, warmQueueLength), rows: make(chan warmRequest, warmQueueLength)}
}

// sampleKey is called by Apply for a change to an existing row, before that updates the row cache.
func (w *warmer) sampleKey(t *table, key []byte) {
	if w.changeCount.Add(1)%keySampleDivisor == 0 && !t.engine.rowCache.Has(t.namespace, key) {
		// The key itself is in the memtable now. Its successor is absent, so a lookup of that visits every level.
		enqueueWarmRequest(w.keys, t, key, 0)
	}
}

// addPatchedRow is called by Apply for a stream's patch of a row that is not cached.
func (w *warmer) addPatchedRow(t *table, key []byte) {
	if w.sampleKey(t, key); t.engine.rowCache.Remember(t.namespace, key) {
		enqueueWarmRequest(w.rows, t, key)
	}
}

func enqueueWarmRequest(queue chan warmRequest, t *table, key []byte, suffix ...byte) {
	if len(queue) < cap(queue) {
		select {
		case queue <- warmRequest{t, t.namespace, slices.Concat(key, suffix)}:
		default:
		}
	}
}

// run ignores errors: a table may have closed, and a failed disk has stopped the node.
func (w *warmer) run(ctx context.Context) {
	for wait.Sleep(ctx, warmInterval) {
		for _, request := range takeWarmRequests(w.keys) {
			_, _, _, _ = request.table.readUnbuffered(nil, request.key)
		}
		for _, request := range takeWarmRequests(w.rows) {
			_ = request.cacheRow()
		}
	}
}

// takeWarmRequests empties queue. Neighbors in the sorted result share blocks.
func takeWarmRequests(queue chan warmRequest) (requests []warmRequest) {
	for range len(queue) {
		requests = append(requests, <-queue)
	}
	slices.SortFunc(requests, func(a, b warmRequest) int {
		return cmp.Or(cmp.Compare(a.table.id, b.table.id), bytes.Compare(a.key, b.key))
	})
	return requests
}

// cacheRow reads the row while Apply continues. Its patch is in the live layer, as the row cache requires.
func (r warmRequest) cacheRow() error {
	row, current, err := r.table.readRow(r.key)
	if err != nil || row.Deleted || row.Version.IsZero() {
		return err
	}
	return r.cacheIfUnchanged(&row, current.appliedIndex)
}

// cacheIfUnchanged caches row, which is as of index or later, on the condition under which Apply uses a hint.
func (r warmRequest) cacheIfUnchanged(row *change.Row, index uint64) error {
	t, stored := r.table, appendStoredRow(nil, row)
	return t.runExclusively(func() error {
		if r.namespace == t.namespace && index >= max(t.applier.hints.floor, *t.applier.hints.getSlot(r.key)) {
			t.engine.rowCache.Put(t.namespace, r.key, stored)
		}
		return nil
	})
}
