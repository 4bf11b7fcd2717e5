package recovery

import (
	"cmp"
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/split/lifecycle"
)

// shardHistory is how far one store's history of a shard reaches.
type shardHistory struct {
	change.ShardState
	// Cursor is the store's position in its peer's log, and head is the last position of its own.
	Cursor, head uint64
	// jumpStart and jumpEnd are the half-open range of positions that its log last jumped over.
	jumpStart, jumpEnd uint64
	// releasedFence is the fence that ended the previous epoch.
	releasedFence uint64
	incarnation   string
	hasFence      bool
	isUnconfirmed bool
	flags         []meta.StoreFlag
	// firstEpoch is the epoch in which the store's split began.
	firstEpoch uint32
	// createdAt is the store's entry in shard_creation, or 0.
	createdAt int64
	// legacyID identifies a shard that an earlier release created, or is empty. The total table has it in legacy_shard.
	legacyID string
	database lifecycle.Database
}

func (h *shardHistory) hasFlag(flag meta.StoreFlag) bool { return slices.Contains(h.flags, flag) }

// hasLost reports whether a sink's cursor in the store's log proves that the store has lost commits.
// The decoder finds every other loss.
func (h *shardHistory) hasLost(cursor uint64) bool {
	return cursor > h.head || h.jumpStart <= cursor && cursor < h.jumpEnd
}

// ReadHistories returns the histories of the shards that satisfy condition. It returns none if the store is not installed.
func ReadHistories(
	ctx context.Context, s *meta.Store, condition string, arguments ...any,
) (histories []shardHistory, err error) {
	ctx, cancel := context.WithTimeout(ctx, meta.PeerTimeout)
	defer cancel()
	pool := cmp.Or(s.Pools.Last.Load(), s.Pools.Application)
	err = s.Binder.ConnectMetadata(ctx, pool, func(connection *pgx.Conn, _ *meta.Binding) error {
		// Another process may have uninstalled the store.
		if isInstalled, err := s.Catalog.IsInstalled(ctx, connection); !isInstalled {
			return err
		}
		rows, _ := connection.Query(ctx, s.Expand(`SELECT shard, encoded, released_fence, {meta}.get_last_position(),
			coalesce(lower(jump), 0), coalesce(upper(jump), 0), {meta}.get_incarnation(), (SELECT has_fence FROM {meta}.store),
			`+meta.IsUnconfirmedCondition+`, ARRAY(SELECT name FROM {meta}.flag),
			coalesce((SELECT created_at FROM {meta}.shard_creation c WHERE c.shard = state.shard), 0), `+legacyIDColumn+`,
			database_id, generation, address, {meta}.get_first_epoch(shard)
			FROM {meta}.ownership JOIN {meta}.state USING (shard), {meta}.log_head, {meta}.database_identity WHERE `+condition), arguments...)
		histories, err = pgx.CollectRows(rows, func(row pgx.CollectableRow) (shardHistory, error) {
			return scanHistory(s, row)
		})
		return err
	})
	return histories, meta.IgnoreNotInstalled(err)
}

func scanHistory(s *meta.Store, row pgx.CollectableRow) (history shardHistory, err error) {
	var encoded []byte
	if err := row.Scan(&history.Shard, &encoded, &history.releasedFence, &history.head, &history.jumpStart, &history.jumpEnd, &history.incarnation, &history.hasFence,
		&history.isUnconfirmed, &history.flags, &history.createdAt, &history.legacyID,
		&history.database.ID, &history.database.Generation, &history.database.Address, &history.firstEpoch); err != nil {
		return history, err
	}
	state, err := s.States.DecodeShardState(history.Shard, encoded)
	if err != nil {
		return history, err
	}
	history.ShardState = state.Shards[0]
	if cursor := state.FindCursor(s.Peers.GetPeerLog(history.Shard)); cursor != nil {
		history.Cursor = cursor.Position
	}
	return history, nil
}
