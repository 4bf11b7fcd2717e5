package meta

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/conn"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// maxCachedStateAge keeps a process that was paused from locking rows on the word of an old state.
const maxCachedStateAge = time.Second

// ErrMisspeculated means that UpdateSpeculatively has changed nothing, and that Update has to decide.
var ErrMisspeculated = failure.New(failure.Unavailable, "the cached state or binding is out of date")

// stateCache has the rows of the state table as this process last committed them. It is only a prediction, because
// other processes write them too.
type stateCache struct{ rows sync.Map }

type cachedState struct {
	encoded     []byte
	committedAt time.Time
}

// record keeps the shards of a committed state that only their stream is likely to change next. A copy, a repair and
// a handoff change the others from several processes.
func (c *stateCache) record(stored *StoredState) {
	now := time.Now()
	for i, row := range stored.Rows {
		if shard := &stored.Shards[i]; shard.Copied.Covers(change.KeyRange{}) && shard.Fence == 0 && row.Shown.IsZero() {
			c.rows.Store(shard.Shard, cachedState{row.encoded, now})
		} else {
			c.rows.Delete(shard.Shard)
		}
	}
}

// predictState returns the cached state of shards, which are sorted, or nil. It lacks Head and the shards' revisions.
func (st *stateTable) predictState(shards []int) *StoredState {
	stored := &StoredState{State: &change.State{Self: st.store.Options.Log}}
	for _, shard := range shards {
		value, _ := st.cache.rows.Load(shard)
		cached, isCached := value.(cachedState)
		if !isCached || time.Since(cached.committedAt) > maxCachedStateAge {
			return nil
		}
		part, err := st.DecodeShardState(shard, cached.encoded)
		if err != nil {
			return nil
		}
		stored.addRow(part, cached.encoded, change.Version{})
	}
	stored.sortCursors()
	return stored
}

// UpdateSpeculatively is Update without its two round trips before modify. modify gets the cached state and binding.
// Its statements are sent behind the one that locks the state, and the commit follows once that has returned the same
// state. So modify must send nothing except through the transaction's Batch until its first Flush, must check the
// binding of each table that it writes, and must not use the state's Head.
func (st *stateTable) UpdateSpeculatively(ctx context.Context, shards []int, modify func(*Transaction) error) error {
	s := st.store
	bound, state := s.Binder.Binding.Load(), st.predictState(shards)
	if state == nil || bound == nil || bound.Schema != s.Options.Schema.GetLatest() {
		return ErrMisspeculated
	}
	err := s.Binder.connectWithBinding(ctx, s.Pools.Sink, bound, func(connection *pgx.Conn, bound *Binding) error {
		t := st.begin(connection, bound)
		t.State = state
		firstBatch := t.Batch
		isConfirmed := t.queueStateComparison(shards)
		err := modify(t)
		if err == nil && !*isConfirmed {
			err = t.Flush(ctx)
		}
		switch {
		case err == nil:
			return st.commit(ctx, t)
		case conn.HasSQLState(err, conn.LockNotAvailable) && !*isConfirmed:
			s.Pools.TerminateStalledSessions(ctx, connection)
		case t.Batch == firstBatch, errors.Is(err, errStaleBinding), conn.IsDefinitionChange(err):
			return ErrMisspeculated // The server has not seen the transaction, or the tables have changed.
		}
		return err
	})
	if err != nil {
		for _, shard := range shards {
			st.cache.rows.Delete(shard)
		}
	}
	return err
}

// queueStateComparison locks the state of shards, and fails with ErrMisspeculated unless it is t.State's rows.
func (t *Transaction) queueStateComparison(shards []int) (isConfirmed *bool) {
	isConfirmed, expected := new(bool), t.State.Rows
	needsConfirmation := false
	for _, row := range expected {
		needsConfirmation = needsConfirmation || RequiresConfirmation(t.State.Self, row.Ownership)
	}
	statement := t.lockEncodedState
	if needsConfirmation {
		statement = t.lockConfirmedState
	}
	t.Batch.Queue(statement, shards).Query(func(rows pgx.Rows) error {
		matchCount := 0
		for ; rows.Next(); matchCount++ {
			if !bytes.Equal(rows.RawValues()[0], expected[matchCount].encoded) {
				return ErrMisspeculated
			}
		}
		if err := rows.Err(); err != nil {
			return err
		}
		if *isConfirmed = matchCount == len(expected); !*isConfirmed {
			return ErrMisspeculated
		}
		return nil
	})
	return isConfirmed
}
