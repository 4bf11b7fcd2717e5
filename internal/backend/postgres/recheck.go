package postgres

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// The controller can be restored together with a shard, and the witness then confirms a shard whose split has ended.
// So a shard that only the witness has confirmed has flagUncompared until it is compared with the total table, which
// does not join its log before that.

// recheckShards runs recheckShard for every shard. The next call repeats a failure.
func (o *ownershipConfirmer) recheckShards(ctx context.Context) {
	var shards []*Store
	for _, shard := range o.store.shards {
		shards = append(shards, o.store.peers.getPeer(shard))
	}
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	_ = forEachStore(shards, func(_ int, shard *Store) error { return o.recheckShard(ctx, shard) })
}

// recheckShard compares the total table with shard, which may be nil, if that has flagUncompared. If they may be from
// different splits, it revokes the shard's confirmation and returns an error.
func (o *ownershipConfirmer) recheckShard(ctx context.Context, shard *Store) error {
	if shard == nil {
		return nil
	}
	peers, err := shard.confirmer.readHistories(ctx, flagUncompared.buildCondition())
	if len(peers) == 0 {
		return err
	}
	totals, err := o.readHistories(ctx, "shard = $1", peers[0].Shard)
	if err != nil {
		return err
	}
	own, peer := shardHistory{}, &peers[0]
	if len(totals) > 0 {
		own = totals[0]
	}
	isObsolete, err := o.witness.isObsolete(ctx, &own, peer)
	if isObsolete {
		err = failure.New(failure.Unavailable, "%s came from a backup of an aborted split", shard.name)
	}
	if isObsolete || failure.Is(err, failure.Halted) {
		return errors.Join(err, shard.confirmer.revokeConfirmation(ctx))
	} else if err != nil || own.Epoch != peer.Epoch {
		return err
	}
	return shard.pools.connect(ctx, shard.pools.sink, func(connection *pgx.Conn) error {
		_, err := connection.Exec(ctx, shard.expand(flagUncompared.buildDelete()+" AND {meta}.get_incarnation() = $1"), peer.incarnation)
		return err
	})
}

// revokeConfirmation closes a shard that has flagUncompared, as a start of its server does.
func (o *ownershipConfirmer) revokeConfirmation(ctx context.Context) error {
	s := o.store
	defer o.requested.Notify()
	return s.pools.connect(ctx, s.pools.sink, func(connection *pgx.Conn) error {
		batch := &pgx.Batch{}
		batch.Queue(setLockTimeout, fullDrains[len(fullDrains)-1].timeout.String())
		batch.Queue(s.expand(drainWriters), []int(nil))
		// The row lock orders this with the operator's confirm_ownership(), which deletes the flag.
		batch.Queue(s.expand(`UPDATE {meta}.ownership SET confirmed_incarnation = ''
			WHERE EXISTS (SELECT FROM {meta}.flag WHERE name = $1 FOR UPDATE)`), string(flagUncompared))
		return connection.SendBatch(ctx, batch).Close()
	})
}

// requireOperatorChoice keeps the witness from confirming a shard that the total table does not know.
func (o *ownershipConfirmer) requireOperatorChoice(ctx context.Context) error {
	s := o.store
	return s.pools.connect(ctx, s.pools.sink, func(connection *pgx.Conn) error {
		_, err := connection.Exec(ctx, s.expand("INSERT INTO {meta}.flag SELECT $1 FROM {meta}.ownership WHERE "+
			isUnconfirmedCondition+" ON CONFLICT DO NOTHING"), string(flagNeedsChoice))
		return err
	})
}
