package recovery

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
)

// A split continues the epochs that the sinks remember from an earlier one, so an epoch above change.InitialEpoch is no
// proof of a handoff. Both tables of a shard record the epoch in which their split began, and only a later one is.

// RaiseFirstEpoch takes a shard and an epoch.
const RaiseFirstEpoch = `INSERT INTO {meta}.first_epoch AS stored VALUES ($1, $2)
	ON CONFLICT (shard) DO UPDATE SET epoch = greatest(stored.epoch, excluded.epoch)`

// HasHadHandoff reports whether the shard's write side has moved in the store's split.
func (h *shardHistory) HasHadHandoff() bool { return h.Epoch > h.firstEpoch }

// QueueFirstEpochCopy gives a shard that has yet to join its split the first epoch of the total table.
// It queues nothing for another store.
func QueueFirstEpochCopy(ctx context.Context, s *meta.Store, batch *pgx.Batch) error {
	if s.Options.Log < 0 || s.Options.Source == nil {
		return nil
	}
	total := s.Options.Source
	return meta.IgnoreNotInstalled(total.Binder.ConnectMetadata(ctx, total.Pools.Sink, func(connection *pgx.Conn, _ *meta.Binding) error {
		var epoch int64
		if err := connection.QueryRow(ctx, total.Expand("SELECT {meta}.get_first_epoch($1)"), s.Shards[0]).Scan(&epoch); err != nil {
			return err
		}
		batch.Queue(s.Expand(RaiseFirstEpoch), s.Shards[0], epoch)
		return nil
	}))
}
