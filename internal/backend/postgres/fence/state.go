package fence

import (
	"context"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/tabledef"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// GetState implements change.Sink.
func (f *WriteFence) GetState(ctx context.Context) (*change.State, error) {
	f.Alterations.NoticeSinkPartitions(ctx)
	return f.readMarkedState(ctx, meta.ProbeTimeout)
}

// readMarkedState returns the state with a Head from meta.LogHead.MarkEnd, to which it passes timeout.
func (f *WriteFence) readMarkedState(ctx context.Context, timeout time.Duration) (*change.State, error) {
	s := f.Store
	state, err := s.States.ReadState(ctx, s.Shards)
	isOwned := func(shard change.ShardState) bool { return state.Owns(&shard) }
	if err != nil || !slices.ContainsFunc(state.Shards, isOwned) && !s.LogsReferences() {
		return state, err
	}
	if err := s.Binder.ConnectMetadata(ctx, s.Pools.Sink, func(*pgx.Conn, *meta.Binding) error { return nil }); err != nil {
		return state, meta.IgnoreNotInstalled(err)
	}
	// A sink that has passed Head must know of each earlier change of the partitions. The reader reports a fault.
	if bound, err := s.Binder.Bind(ctx, s.Pools.Sink, false); err == nil {
		if err := tabledef.FollowPartitions(ctx, s, bound); err != nil && !failure.Is(err, failure.Halted) {
			return nil, err
		}
	}
	for {
		if _, err := (meta.LogHead{Store: s, Pool: s.Pools.Sink}).MarkEnd(ctx, timeout); err != nil {
			return nil, err
		}
		var owners *[]meta.OwnerRow
		err = s.Binder.ConnectMetadata(ctx, s.Pools.Sink, func(connection *pgx.Conn, bound *meta.Binding) error {
			batch := &pgx.Batch{}
			state = s.States.QueueStateRead(batch, bound.ReadState, s.Shards).State
			owners = meta.QueueOwnerRead(batch, bound.ReadOwners, s.Shards)
			return connection.SendBatch(ctx, batch).Close()
		})
		// A fence in the state promises that no write passed it up to Head, so it must still stand after the read.
		if err != nil || !slices.ContainsFunc(*owners, func(owner meta.OwnerRow) bool {
			shard := state.FindShard(owner.Shard)
			return state.Owns(shard) && shard.Fence != 0 && (owner.IsExpired || owner.Ownership != shard.Ownership)
		}) {
			return state, err
		}
		if err := f.AbortExpiredFences(ctx); err != nil {
			return nil, err
		}
	}
}

// WaitState implements change.Sink.
func (f *WriteFence) WaitState(ctx context.Context, targets []change.ShardVersion) (*change.State, error) {
	if err := f.Store.States.WaitUntilPassed(ctx, targets); err != nil {
		return nil, err
	}
	// A handoff to this store waits here, and must not depend on the reader of this store's own log.
	return f.readMarkedState(ctx, meta.ProbeTimeout/20)
}
