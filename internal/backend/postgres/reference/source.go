// Package reference copies the reference tables of a group from the source to its shards and combined copies, and reads
// them back for verify. The total log carries their later changes. protocol/change/reference.go has the invariant.
package reference

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/snapshot"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const (
	pollInterval = 5 * time.Millisecond
	// sharedReadLifetime is how long the sinks that join together share one read of the source.
	sharedReadLifetime = 5 * time.Second
)

// Source reads the reference tables of the source.
type Source struct {
	store *meta.Store
	views *snapshot.ViewReader
	// shards has the Copy of each shard that was opened with this source.
	shards []atomic.Pointer[Copy]

	// permit guards shared, which is nil after sharedReadLifetime.
	permit *semaphore.Weighted
	shared *sharedRead
}

// sharedRead is all the rows, as of a snapshot that shows the changes through rows.Position.
type sharedRead struct {
	rows change.ReferenceRows
	// bound identifies the installation whose log has that position, and the tables' columns.
	bound *meta.Binding
}

// NewSource returns the Source of the total table.
func NewSource(store *meta.Store, views *snapshot.ViewReader) *Source {
	shards := make([]atomic.Pointer[Copy], store.Options.ShardCount)
	return &Source{store: store, views: views, shards: shards, permit: semaphore.NewWeighted(1)}
}

func (s *Source) getHead() meta.LogHead {
	return meta.LogHead{Store: s.store, Pool: s.store.Pools.Sink}
}

// ReadReferences implements change.ReferenceReader.
func (s *Source) ReadReferences(ctx context.Context, keys [][]byte, position uint64) (change.ReferenceRows, error) {
	rows, err := s.readVisible(ctx, keys, position)
	if err != nil {
		return rows, err
	}
	rows.Position, err = s.FindLogEnd(ctx)
	return rows, err
}

// FindLogEnd returns a position that no change committed before the call is above.
func (s *Source) FindLogEnd(ctx context.Context) (uint64, error) {
	head := s.getHead()
	status, err := head.ReadStatus(ctx)
	if err != nil {
		return 0, err
	}
	probe, err := head.EmitProbe(ctx, status)
	if err != nil {
		return 0, err
	}
	return head.AwaitProbe(ctx, probe)
}

// readVisible returns rows from a snapshot that shows the changes through position. Logged is not visible, so only the
// log's reader can tell when there is such a snapshot.
func (s *Source) readVisible(ctx context.Context, keys [][]byte, position uint64) (change.ReferenceRows, error) {
	for {
		if position > 0 {
			if err := s.getHead().RefreshVisiblePosition(ctx, true); err != nil {
				return change.ReferenceRows{}, err
			}
		}
		rows, err := s.views.ReadReferenceRows(ctx, keys)
		if err != nil || rows.Position >= position {
			return rows, err
		}
		if err := wait.SleepOrFail(ctx, pollInterval); err != nil {
			return rows, fmt.Errorf("wait until position %d of log %s is visible: %w", position, s.store.Name, err)
		}
	}
}

// readShared is readVisible of all rows. The caller must not modify the result.
func (s *Source) readShared(ctx context.Context, position uint64) (change.ReferenceRows, error) {
	if err := s.permit.Acquire(ctx, 1); err != nil {
		return change.ReferenceRows{}, err
	}
	defer s.permit.Release(1)
	bound, err := s.store.Binder.Bind(ctx, s.store.Pools.Sink, false)
	if err != nil {
		return change.ReferenceRows{}, err
	}
	if s.shared != nil && s.shared.bound == bound && s.shared.rows.Position >= position {
		return s.shared.rows, nil
	}
	rows, err := s.readVisible(ctx, nil, position)
	if err != nil {
		return rows, err
	}
	read := &sharedRead{rows: rows, bound: bound}
	s.shared = read
	time.AfterFunc(sharedReadLifetime, func() { s.expireSharedRead(read) })
	return rows, nil
}

func (s *Source) expireSharedRead(read *sharedRead) {
	if s.permit.Acquire(s.store.Lifetime, 1) != nil {
		return
	}
	defer s.permit.Release(1)
	if s.shared == read {
		s.shared = nil
	}
}
