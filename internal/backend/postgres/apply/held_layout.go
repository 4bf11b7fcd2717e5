package apply

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// discardOutdatedRows starts a repair of each shard with a held row that was encoded before a migration of its table.
// A member has no history of its columns by which to decode that row, so the repair reads it from the write side again.
func (h *HeldRowTable) discardOutdatedRows(ctx context.Context) error {
	var shards []int
	err := h.connectIfInstalled(ctx, func(connection *pgx.Conn, bound *meta.Binding) (err error) {
		shards, err = h.listOutdatedShards(ctx, connection, bound, h.store.Shards)
		return err
	})
	for i := 0; i < len(shards) && err == nil; i++ {
		err = h.discardOutdatedShard(ctx, shards[i])
	}
	return err
}

func (h *HeldRowTable) discardOutdatedShard(ctx context.Context, shard int) error {
	return h.store.States.Update(ctx, []int{shard}, func(t *meta.Transaction) error {
		// Another process may have been first.
		outdated, err := h.listOutdatedShards(ctx, t.Connection, t.Binding, []int{shard})
		if err != nil || len(outdated) == 0 {
			return err
		}
		// The rows may instead be newer than the binding.
		for _, table := range t.Tables[1:] {
			h.store.Binder.QueueBindingCheck(t.Batch, table)
		}
		if err := t.Flush(ctx); err != nil {
			return err
		}
		if err := t.State.ApplyReset(&change.Reset{}); err != nil {
			return err
		}
		// The reset skips a shard that chunks are still filling, so that keeps its rows for a later call.
		if state := t.State.FindShard(shard); len(state.Copied) == 0 || t.State.Owns(state) {
			queueHeldShardRemoval(t.Batch, h.store, outdated)
		}
		return nil
	})
}

// listOutdatedShards returns those of shards that have a held row with other columns than bound.
func (h *HeldRowTable) listOutdatedShards(
	ctx context.Context, connection *pgx.Conn, bound *meta.Binding, shards []int,
) ([]int, error) {
	isOutdated := map[int]bool{}
	err := h.readPages(ctx, connection, shards, map[string]conflict{})(func(rows []change.Row) error {
		for _, row := range rows {
			_, err := bound.FindTable(row.Key).Schema.DecodeCells(nil, row.Key, row.Value)
			if errors.Is(err, schema.ErrOtherLayout) {
				isOutdated[row.Shard] = true
			}
		}
		return nil
	})
	return slices.Sorted(maps.Keys(isOutdated)), err
}
