// Package memorystore implements change.Store in memory, for tests and the simulation.
// It is the smallest correct embedding of change.State. All blocking is on channels, so it runs under testing/synctest.
package memorystore

import (
	"context"
	"sync"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

// Options configures a Store.
type Options struct {
	// Self is the store's own log, or change.NoLog for a store that is used only as a change.Sink.
	Self change.LogID
	// Shards is the sorted shards that the store holds.
	Shards []int
	// ComputeShard maps a key to its shard.
	ComputeShard func(key []byte) int
	// AppendProjection appends the search projection of value to dst. Nil means the whole value.
	AppendProjection func(dst, value []byte) []byte
	// IsProjected makes the store keep only the projection of each row, as an index does.
	IsProjected bool
	// ReplicaCount is the number of separate copies of the rows. Zero means 1.
	ReplicaCount int
	// MaxLogRecords, unless 0, truncates the log to that many records regardless of Retain.
	MaxLogRecords int
	// LogsReplicatedChanges appends each accepted change from another store to this store's log, as a database does.
	LogsReplicatedChanges bool
}

// Store is an in-memory change.Store. It is safe for concurrent use.
type Store struct {
	options Options

	mutex    sync.Mutex
	state    *change.State
	replicas []*replica
	receipts map[receiptKey]change.Receipt
	log      changeLog
	// committed is closed at the next commit. It is nil while nobody waits.
	committed chan struct{}
}

var _ change.Store = (*Store)(nil)

type receiptKey struct {
	shard   int
	session [16]byte
}

// New returns an empty store.
func New(options Options) *Store {
	if options.AppendProjection == nil {
		options.AppendProjection = func(dst, value []byte) []byte { return append(dst, value...) }
	}
	store := &Store{options: options, state: change.NewState(options.Self, options.Shards), receipts: map[receiptKey]change.Receipt{}}
	for index := range max(options.ReplicaCount, 1) {
		store.replicas = append(store.replicas, newReplica(store, index))
	}
	return store
}

// runWhen runs action under the mutex as soon as isReady, which is also called under the mutex, returns true.
func (s *Store) runWhen(ctx context.Context, isReady func() bool, action func() error) error {
	for {
		if err := ctx.Err(); err != nil {
			return err
		}
		s.mutex.Lock()
		if isReady() {
			defer s.mutex.Unlock()
			return action()
		}
		if s.committed == nil {
			s.committed = make(chan struct{})
		}
		committed := s.committed
		s.mutex.Unlock()
		select {
		case <-committed:
		case <-ctx.Done():
		}
	}
}

// readState runs action under the mutex once the store has passed targets.
func (s *Store) readState(ctx context.Context, targets []change.ShardVersion, action func() error) error {
	return s.runWhen(ctx, func() bool { return s.state.HasPassed(targets...) }, action)
}

// commit is view for an action that changes the store.
func (s *Store) commit(ctx context.Context, targets []change.ShardVersion, action func() error) error {
	return s.readState(ctx, targets, func() error {
		defer s.notifyWaiters()
		defer s.deleteVoidedReceipts()
		return action()
	})
}

func (s *Store) notifyWaiters() {
	if s.committed != nil {
		close(s.committed)
		s.committed = nil
	}
}

// GetState implements change.Sink.
func (s *Store) GetState(ctx context.Context) (*change.State, error) { return s.WaitState(ctx, nil) }

// WaitState implements change.Sink.
func (s *Store) WaitState(ctx context.Context, targets []change.ShardVersion) (state *change.State, err error) {
	err = s.readState(ctx, targets, func() error {
		state = s.state.Clone()
		return nil
	})
	return state, err
}

// GetStatistics implements change.Sink.
func (s *Store) GetStatistics(ctx context.Context) (statistics change.Statistics, err error) {
	err = s.readState(ctx, nil, func() error {
		for row := range s.replicas[0].iterate(change.KeyRange{}) {
			if row.Deleted {
				statistics.TombstoneCount++
			} else {
				statistics.RowCount++
				statistics.RowBytes += int64(len(row.Key) + len(row.Value))
			}
		}
		statistics.ReceiptCount, statistics.LogStart = int64(len(s.receipts)), s.log.start
		for i := range s.log.records {
			statistics.LogBytes += int64(len(wire.Marshal(&s.log.records[i])))
		}
		return nil
	})
	return statistics, err
}

// ListReplicas implements change.Sink.
func (s *Store) ListReplicas() []change.Replica {
	replicas := make([]change.Replica, len(s.replicas))
	for i, replica := range s.replicas {
		replicas[i] = replica
	}
	return replicas
}
