package compatibility

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tablesplit/tablesplit/client"
)

const (
	workerCount   = 8
	keysPerWorker = 25
	firstLoadID   = 10_000
	// writeSide selects the write side in client.From.
	writeSide client.Copy = ""
)

// keyHistory is every state of a key that has one client, so each response has an exact expected value.
type keyHistory struct {
	id int64
	// states has nil for an absent row.
	states []client.Row
	// shownIndexes has the lowest state that each copy may still show.
	shownIndexes map[client.Copy]int
}

// sendWrite sends a write that fails if it is applied twice or its predecessor was lost, or a plain replacement.
func (h *keyHistory) sendWrite(s *session, choice int) (err error) {
	current, next := h.states[len(h.states)-1], newRow(h.id, len(h.states))
	switch {
	case current == nil:
		_, err = s.table.Insert(s.ctx, next)
	case choice == 0:
		_, err = s.table.Put(s.ctx, next)
	case choice == 1:
		patch := newKey(h.id)
		patch["label"], next = next["label"], maps.Clone(current)
		maps.Copy(next, patch)
		_, err = s.table.Update(s.ctx, patch)
	default:
		next = nil
		_, err = s.table.Delete(s.ctx, newKey(h.id))
	}
	h.states, h.shownIndexes[writeSide] = append(h.states, next), len(h.states)
	return err
}

// checkRead requires the last state from the write side, and no older state than before from a copy.
func (h *keyHistory) checkRead(s *session, from client.Copy) error {
	record, err := s.table.Get(s.ctx, newKey(h.id), client.From(from))
	if err != nil && !errors.Is(err, client.ErrNotFound) {
		return fmt.Errorf("read from %q: %w", from, err)
	}
	actual, floor := must(json.Marshal(encodeColumns(record.Row))), h.shownIndexes[from]
	offset := slices.IndexFunc(h.states[floor:], func(state client.Row) bool {
		return bytes.Equal(actual, projectColumns(encodeColumns(state), from))
	})
	if offset < 0 {
		return fmt.Errorf("the read from %q returned %s, expected one of %v", from, actual, h.states[floor:])
	}
	h.shownIndexes[from] += offset
	return nil
}

// load is clients that write and read all the time. Every request must succeed.
type load struct {
	session    *session
	histories  []*keyHistory
	writeCount atomic.Int64
	isStopping atomic.Bool
	workers    sync.WaitGroup
}

func (s *session) startLoad() *load {
	l := &load{session: s}
	for index := range int64(workerCount * keysPerWorker) {
		l.histories = append(l.histories, &keyHistory{firstLoadID + index, []client.Row{nil}, map[client.Copy]int{}})
	}
	for histories := range slices.Chunk(l.histories, keysPerWorker) {
		l.workers.Go(func() { l.runWorker(histories) })
	}
	s.Cleanup(l.stop)
	return l
}

func (l *load) runWorker(histories []*keyHistory) {
	random := rand.New(rand.NewPCG(1, uint64(histories[0].id)))
	for ; !l.isStopping.Load(); time.Sleep(10 * time.Millisecond) {
		history := histories[random.IntN(len(histories))]
		var err error
		for _, from := range []client.Copy{writeSide, client.Total, client.Shards, client.Search} {
			err = errors.Join(err, history.checkRead(l.session, from))
		}
		if err = errors.Join(err, history.sendWrite(l.session, random.IntN(3))); err != nil {
			l.session.Errorf("row %d: %v", history.id, err)
			return
		}
		l.writeCount.Add(1)
	}
}

// waitForWrites returns once the clients have saved count more writes.
func (l *load) waitForWrites(count int64) {
	s, target := l.session, l.writeCount.Load()+count
	waitUntil(s.T, "the clients make progress", operationTimeout, func() bool {
		return l.writeCount.Load() >= target || s.Failed()
	})
	if s.Failed() {
		s.FailNow()
	}
}

// stop ends the clients, and adds their rows to the session's model.
func (l *load) stop() {
	l.isStopping.Store(true)
	l.workers.Wait()
	for _, history := range l.histories {
		if last := history.states[len(history.states)-1]; last != nil {
			l.session.expected.Rows[history.id] = encodeColumns(last)
		}
	}
}
