package postgres

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// shardHistory is how far one store's history of a shard reaches.
type shardHistory struct {
	change.ShardState
	// cursor is the store's position in its peer's log, and head is the last position of its own.
	cursor, head uint64
	// jumpStart and jumpEnd are the half-open range of positions that its log last jumped over.
	jumpStart, jumpEnd uint64
	// releasedFence is the fence that ended the previous epoch.
	releasedFence uint64
	incarnation   string
	hasFence      bool
	isUnconfirmed bool
	flags         []storeFlag
	// createdAt is the store's entry in shard_creation, or 0.
	createdAt int64
	// legacyID identifies a shard that an earlier release created, or is empty. The total table has it in legacy_shard.
	legacyID string
}

func (h *shardHistory) hasFlag(flag storeFlag) bool { return slices.Contains(h.flags, flag) }

// hasLost reports whether a sink's cursor in the store's log proves that the store has lost commits.
// The decoder finds every other loss.
func (h *shardHistory) hasLost(cursor uint64) bool {
	return cursor > h.head || h.jumpStart <= cursor && cursor < h.jumpEnd
}

// readHistories returns the histories of the shards that satisfy condition. It returns none if the store is not installed.
func (o *ownershipConfirmer) readHistories(
	ctx context.Context, condition string, arguments ...any,
) (histories []shardHistory, err error) {
	s := o.store
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	pool := cmp.Or(s.pools.last.Load(), s.pools.application)
	err = s.binder.connectMetadata(ctx, pool, func(connection *pgx.Conn, _ *binding) error {
		// Another process may have uninstalled the store.
		if isInstalled, err := s.catalog.isInstalled(ctx, connection); !isInstalled {
			return err
		}
		rows, _ := connection.Query(ctx, s.expand(`SELECT shard, encoded, released_fence, {meta}.get_last_position(),
			coalesce(lower(jump), 0), coalesce(upper(jump), 0), {meta}.get_incarnation(), (SELECT has_fence FROM {meta}.store),
			`+isUnconfirmedCondition+`, ARRAY(SELECT name FROM {meta}.flag),
			coalesce((SELECT created_at FROM {meta}.shard_creation c WHERE c.shard = state.shard), 0), `+legacyIDColumn+`
			FROM {meta}.ownership JOIN {meta}.state USING (shard), {meta}.log_head WHERE `+condition), arguments...)
		histories, err = pgx.CollectRows(rows, o.scanHistory)
		return err
	})
	return histories, ignoreNotInstalled(err)
}

func (o *ownershipConfirmer) scanHistory(row pgx.CollectableRow) (history shardHistory, err error) {
	var encoded []byte
	if err := row.Scan(&history.Shard, &encoded, &history.releasedFence, &history.head, &history.jumpStart, &history.jumpEnd, &history.incarnation, &history.hasFence,
		&history.isUnconfirmed, &history.flags, &history.createdAt, &history.legacyID); err != nil {
		return history, err
	}
	state, err := o.store.states.decodeShardState(history.Shard, encoded)
	if err != nil {
		return history, err
	}
	history.ShardState = state.Shards[0]
	if cursor := state.FindCursor(o.store.peers.getPeerLog(history.Shard)); cursor != nil {
		history.cursor = cursor.Position
	}
	return history, nil
}

// peerSet finds the other store of each of a store's shards.
type peerSet struct {
	store *Store
	// shardStores has, in the total table's store, each store that was opened with it as its Source.
	shardStores []atomic.Pointer[Store]
}

func (p *peerSet) getPeerLog(shard int) change.LogID {
	if p.store.options.Log == change.TotalLog {
		return change.LogID(shard)
	}
	return change.TotalLog
}

// getPeer returns the shard's other store, or nil if none was opened.
func (p *peerSet) getPeer(shard int) *Store {
	if p.store.options.Log == change.TotalLog {
		return p.shardStores[shard].Load()
	}
	return p.store.options.Source
}
