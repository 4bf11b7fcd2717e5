package recovery

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/conn"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// The controller can be restored together with a shard, and the witness then confirms a shard whose split has ended.
// So a shard that only the witness has confirmed has meta.FlagUncompared until it is compared with the total table, which
// does not join its log before that.

// recheckShards runs RecheckShard for every shard. The next call repeats a failure.
func (o *OwnershipConfirmer) recheckShards(ctx context.Context) {
	var shards []*meta.Store
	for _, shard := range o.Store.Shards {
		if peer := o.Store.Peers.GetPeer(shard); peer != nil {
			shards = append(shards, peer)
		}
	}
	meta.PollEachStore(shards, func(index int) error { return o.RecheckShard(ctx, shards[index]) })
}

// RecheckShard compares the total table with shard, which may be nil, if that has meta.FlagUncompared. If they may be from
// different splits, it revokes the shard's confirmation and returns an error.
func (o *OwnershipConfirmer) RecheckShard(ctx context.Context, shard *meta.Store) error {
	if shard == nil {
		return nil
	}
	peers, err := ReadHistories(ctx, shard, meta.FlagUncompared.BuildCondition())
	if len(peers) == 0 {
		return err
	}
	totals, err := ReadHistories(ctx, o.Store, "shard = $1", peers[0].Shard)
	if err != nil {
		return err
	}
	own, peer := shardHistory{}, &peers[0]
	if len(totals) > 0 {
		own = totals[0]
	}
	isObsolete, err := o.Witness.isObsolete(ctx, &own, peer)
	if isObsolete {
		err = failure.New(failure.Unavailable, "%s came from a backup of an aborted split", shard.Name)
	}
	if isObsolete || failure.Is(err, failure.Halted) {
		return errors.Join(err, revokeConfirmation(ctx, shard))
	} else if err != nil || own.Epoch != peer.Epoch {
		return err
	}
	return shard.Pools.Connect(ctx, shard.Pools.Sink, func(connection *pgx.Conn) error {
		_, err := connection.Exec(ctx, shard.Expand(meta.FlagUncompared.BuildDelete()+" AND {meta}.get_incarnation() = $1"), peer.incarnation)
		return err
	})
}

// revokeConfirmation closes a shard that has meta.FlagUncompared, as a start of its server does.
func revokeConfirmation(ctx context.Context, s *meta.Store) error {
	defer s.Confirmation.Requested.Notify()
	return s.Pools.Connect(ctx, s.Pools.Sink, func(connection *pgx.Conn) error {
		batch := &pgx.Batch{}
		batch.Queue(conn.SetLockTimeout, meta.FullDrains[len(meta.FullDrains)-1].Timeout.String())
		batch.Queue(s.Expand(meta.DrainWriters), []int(nil))
		// The row lock orders this with the operator's confirm_ownership(), which deletes the flag.
		batch.Queue(s.Expand(`UPDATE {meta}.ownership SET confirmed_incarnation = ''
			WHERE EXISTS (SELECT FROM {meta}.flag WHERE name = $1 FOR UPDATE)`), string(meta.FlagUncompared))
		return connection.SendBatch(ctx, batch).Close()
	})
}

// requireOperatorChoice keeps the witness from confirming a shard that the total table does not know.
func (o *OwnershipConfirmer) requireOperatorChoice(ctx context.Context) error {
	s := o.Store
	return s.Pools.Connect(ctx, s.Pools.Sink, func(connection *pgx.Conn) error {
		_, err := connection.Exec(ctx, s.Expand("INSERT INTO {meta}.flag SELECT $1 FROM {meta}.ownership WHERE "+
			meta.IsUnconfirmedCondition+" ON CONFLICT DO NOTHING"), string(meta.FlagNeedsChoice))
		return err
	})
}
