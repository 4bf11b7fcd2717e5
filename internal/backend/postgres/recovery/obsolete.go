package recovery

import (
	"context"
	"errors"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/apply"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// A backup can bring back a table of an earlier split, whose epochs cannot be compared with those of the present one.
// So both tables record when their split first created the shard. That creation found the shard's database empty,
// which proves that the split of any earlier shard had ended.

// joinSplitOfShard makes a restored total table, once it is confirmed, a part of the shard's split.
const joinSplitOfShard = "INSERT INTO {meta}.shard_creation VALUES ($1, $2) ON CONFLICT (shard) DO UPDATE SET created_at = $2"

// widenLastJump follows meta.RestartLog in such a table. The positions of two splits cannot be compared either, so each
// one that a sink has counts as lost.
const widenLastJump = "UPDATE {meta}.log_progress SET jumps = ARRAY[int8range($1, upper(jumps[cardinality(jumps)]))]"

// isFromEarlierSplit compares the total table's history with a shard's.
func (h *shardHistory) isFromEarlierSplit(shard *shardHistory) bool {
	return h.createdAt != 0 && h.createdAt < shard.createdAt
}

// RecordShardCreation runs in the transaction that installs a shard. isOwner means that the total table has released the
// shard, so that another copy of its database may have the newest rows and must not become obsolete.
func RecordShardCreation(ctx context.Context, s *meta.Store, connection *pgx.Conn, isOwner bool) error {
	total := s.Options.Source
	if s.Options.Log < 0 || total == nil {
		return nil
	}
	if _, err := connection.Exec(ctx, s.Expand(meta.FlagHasCreationRecord.BuildInsert())); err != nil {
		return err
	}
	var createdAt *int64
	err := total.Binder.ConnectMetadata(ctx, total.Pools.Sink, func(connection *pgx.Conn, _ *meta.Binding) error {
		return connection.QueryRow(ctx, total.Expand(`WITH created AS (INSERT INTO {meta}.shard_creation
				SELECT $1, extract(epoch FROM now()) * 1e6 WHERE NOT $2 ON CONFLICT DO NOTHING RETURNING *)
			SELECT max(created_at) FROM (TABLE created UNION TABLE {meta}.shard_creation) entries WHERE shard = $1`),
			s.Shards[0], isOwner).Scan(&createdAt)
	})
	if err == nil && createdAt != nil {
		_, err = connection.Exec(ctx, s.Expand("INSERT INTO {meta}.shard_creation VALUES ($1, $2)"), s.Shards[0], createdAt)
	}
	return err
}

const legacyIDColumn = `coalesce((SELECT id FROM {meta}.legacy_shard l WHERE l.shard = state.shard),
	(SELECT encode(sha256(message_prefix::bytea), 'hex') FROM {meta}.store
		WHERE log >= 0 AND NOT EXISTS (SELECT FROM {meta}.flag WHERE name = '` + string(meta.FlagHasCreationRecord) + `')), '')`

// recordLegacyShards makes the total table remember the shards that have no creation record. Every backup of such a shard
// has its legacyID, and any later shard has none. own and peers are confirmed. The next call repeats a failure.
func recordLegacyShards(ctx context.Context, total *meta.Store, own, peers []shardHistory) {
	batch := &pgx.Batch{}
	for _, peer := range peers {
		if peer.legacyID != "" && slices.ContainsFunc(own, func(own shardHistory) bool {
			return own.Ownership == peer.Ownership && own.Cursor != 0 && own.legacyID == ""
		}) {
			batch.Queue(total.Expand("INSERT INTO {meta}.legacy_shard VALUES ($1, $2) ON CONFLICT DO NOTHING"), peer.Shard, peer.legacyID)
		}
	}
	if batch.Len() > 0 {
		_ = total.Pools.Connect(ctx, total.Pools.Sink, func(connection *pgx.Conn) error { return connection.SendBatch(ctx, batch).Close() })
	}
}

// isObsolete reports whether shard is from a split that ended before total, which is zero if it is not installed.
func (w Witness) isObsolete(ctx context.Context, total, shard *shardHistory) (bool, error) {
	if shard.createdAt < total.createdAt || total.legacyID != "" && shard.legacyID != "" && shard.legacyID != total.legacyID {
		return true, nil
	}
	// A generation is no proof, because a restored controller starts the total table again.
	isInSplit := (total.createdAt != 0 || total.Cursor != 0) && total.Lifecycle.Mode != change.ModeStopped
	if isInSplit || total.Epoch > change.InitialEpoch || shard.Epoch <= change.InitialEpoch {
		return false, nil
	}
	isAborted, err := w.IsAborted(ctx, shard)
	if !shard.HasHadHandoff() {
		return isAborted, nil // The total table stays the write side of either split, so no choice is needed.
	}
	return isAborted, err
}

// checkSameSplit returns an error if c compares the tables of two splits. It removes a shard of the earlier one, as that
// split's abort did. A running split then creates it again.
func (o *OwnershipConfirmer) checkSameSplit(ctx context.Context, c *confirmation) error {
	s, total, shard := o.Store, &c.own, &c.peer
	if s.Options.Log != change.TotalLog {
		total, shard = shard, total
	}
	if total.isFromEarlierSplit(shard) && shard.HasHadHandoff() && shard.Epoch <= total.Epoch {
		return failure.New(failure.Halted, "the source is from an earlier split than the shard: restore a later backup of it")
	}
	if s.Options.Log == change.TotalLog || s.Options.Source == nil {
		return nil
	}
	if isObsolete, err := o.SourceWitness.isObsolete(ctx, total, shard); !isObsolete {
		if failure.Is(err, failure.Halted) && !shard.hasFlag(meta.FlagNeedsChoice) {
			return errors.Join(err, o.requireOperatorChoice(ctx))
		}
		return err
	}
	if err := o.removeShard(ctx, shard); err != nil {
		return err
	}
	return failure.New(failure.Unavailable, "%s came from a backup of an aborted split, and was removed", s.Name)
}

// removeShard stops and uninstalls the store as an abort does, unless its server has started since shard was read.
func (o *OwnershipConfirmer) removeShard(ctx context.Context, shard *shardHistory) error {
	s := o.Store
	stop := &change.Reset{Action: change.ActionStop, Discard: true, Generation: shard.Lifecycle.CommandGeneration + 1,
		Owners: []change.Ownership{{Shard: shard.Shard, Epoch: change.FindOwnedEpoch(shard.Shard, change.TotalLog, shard.Epoch)}}}
	err := apply.StopStoreIf(ctx, s, stop, func(connection *pgx.Conn) (isSame bool, err error) {
		err = connection.QueryRow(ctx, s.Expand("SELECT {meta}.get_incarnation() = $1"), shard.incarnation).Scan(&isSame)
		return isSame, err
	})
	if err != nil {
		return err
	}
	return o.Uninstall(ctx)
}

// RemoveUnusedShard removes a shard that a refused start of an earlier release has left. Its table has that release's
// definition, which may lack the source's partitioning.
func (o *OwnershipConfirmer) RemoveUnusedShard(ctx context.Context) error {
	s := o.Store
	histories, err := ReadHistories(ctx, s, "NOT (SELECT has_had_slot FROM {meta}.store)")
	if len(histories) == 0 {
		return err
	}
	shard := &histories[0]
	if shard.legacyID == "" || shard.Cursor != 0 || shard.HasRows || shard.Epoch != change.InitialEpoch ||
		shard.Lifecycle.SplitGeneration != 0 && shard.Lifecycle.Mode != change.ModeStopped {
		return nil
	}
	return o.removeShard(ctx, shard)
}
