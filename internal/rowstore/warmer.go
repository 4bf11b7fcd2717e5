package rowstore

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tablesplit/tablesplit/internal/wait"
)

const (
	// The warmer looks up at most warmQueueLength keys per warmInterval, and drops the others.
	warmInterval    = 200 * time.Millisecond
	warmQueueLength = 256
	// One in keySampleDivisor of the changes has its key looked up, unless its row is cached.
	keySampleDivisor = 16
)

// warmer keeps a replica ready to take the application's writes, after a failover or a handoff (R16). The leader of
// the write side looks up each uncached row that is written. A follower or a sink needs no lookup, so beside its row
// cache it would hold nothing that a lookup reads. The warmer makes a sample of those lookups in the background, which
// keeps the files open, and their filters, indexes and hot key blocks in the block cache and the page cache.
type warmer struct {
	requests    chan warmRequest
	changeCount atomic.Uint32
}

type warmRequest struct {
	table *table
	key   []byte
}

func newWarmer() *warmer { return &warmer{requests: make(chan warmRequest, warmQueueLength)} }

// sampleKey is called by Apply for a change to an existing row, before that updates the row cache.
func (w *warmer) sampleKey(t *table, key []byte) {
	if w.changeCount.Add(1)%keySampleDivisor != 0 || t.engine.rowCache.Has(t.namespace, key) {
		return
	}
	// The key itself is in the memtable now. Its successor is absent, so a lookup of that visits every level.
	select {
	case w.requests <- warmRequest{t, slices.Concat(key, []byte{0})}:
	default:
	}
}

func (w *warmer) run(ctx context.Context) {
	for wait.Sleep(ctx, warmInterval) {
		requests := make([]warmRequest, len(w.requests))
		for i := range requests {
			requests[i] = <-w.requests
		}
		// Neighboring keys share blocks.
		slices.SortFunc(requests, func(a, b warmRequest) int {
			return cmp.Or(cmp.Compare(a.table.id, b.table.id), bytes.Compare(a.key, b.key))
		})
		for _, request := range requests {
			// The table may have closed, and a failed disk has stopped the node.
			_, _, _, _ = request.table.readUnbuffered(nil, request.key)
		}
	}
}
