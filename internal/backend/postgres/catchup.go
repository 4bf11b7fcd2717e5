package postgres

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// checkEpochs returns an error if the total table may have lost a handoff. epochs has those that the caller has seen.
func checkEpochs(total *change.State, epochs []uint32) error {
	for i := range total.Shards {
		shard := &total.Shards[i]
		if shard.Shard < len(epochs) && shard.Epoch < epochs[shard.Shard] {
			return failure.New(failure.NotReady, "the total table has epoch %d of shard %d, which has reached epoch %d",
				shard.Epoch, shard.Shard, epochs[shard.Shard])
		}
		if err := total.CheckConfirmed(shard); err != nil && total.Owns(shard) {
			return err
		}
	}
	return nil
}

// HasHandedOff reports whether a shard's own table has seen a handoff.
func (c *Cluster) HasHandedOff(ctx context.Context) (bool, error) {
	var hasHandedOff atomic.Bool
	err := meta.ForEachStore(c.base.Shards, func(_ int, shard *meta.Store) error {
		state, err := shard.States.ReadState(ctx, shard.Shards)
		if err == nil && state.Shards[0].Epoch > 1 {
			hasHandedOff.Store(true)
		}
		return err
	})
	return hasHandedOff.Load(), err
}

// listCutOverShards returns the shards that the total table does not own.
func (c *Cluster) listCutOverShards(ctx context.Context, epochs []uint32) (shards []int, err error) {
	total := c.base.Total
	state, err := total.States.ReadState(ctx, total.Shards)
	if err != nil {
		return nil, err
	}
	if err := checkEpochs(state, epochs); err != nil {
		return nil, err
	}
	for i := range state.Shards {
		if shard := &state.Shards[i]; !state.Owns(shard) {
			shards = append(shards, shard.Shard)
		}
	}
	return shards, nil
}

// AwaitTotal returns once the total table has every transaction that a shard had committed before the call (R26), except
// for held rows. heldTables has the tables with such rows. It fails while the total table is under repair,
// or fails checkEpochs.
func (c *Cluster) AwaitTotal(ctx context.Context, epochs []uint32) (heldTables []string, err error) {
	shards, err := c.listCutOverShards(ctx, epochs)
	if err != nil || len(shards) == 0 {
		return nil, err
	}
	cursors, err := c.FlushStreams(ctx, shards)
	if err != nil {
		return nil, err
	}
	total := c.base.Total
	state, err := total.States.ReadState(ctx, total.Shards)
	if err != nil {
		return nil, err
	}
	// A splitter learns only later that the total table has lost commits.
	isLost := func(flushed change.Cursor) bool {
		stored := state.FindCursor(flushed.Log)
		return stored == nil || stored.Position < flushed.Position
	}
	if !state.IsComplete() || slices.ContainsFunc(cursors, isLost) {
		return nil, failure.New(failure.NotReady, "the total table is under repair")
	}
	return c.ListHeldTables(ctx)
}

// ListHeldTables returns the tables of which the total table holds back a row.
func (c *Cluster) ListHeldTables(ctx context.Context) (tables []string, err error) {
	total := c.base.Total
	err = total.Pools.Connect(ctx, total.Pools.Sink, func(connection *pgx.Conn) error {
		var starts, ends [][]byte
		for number := range total.Group.ListColocated() {
			start, end := total.Group.GetKeyRange(number)
			starts, ends = append(starts, start), append(ends, end)
		}
		rows, _ := connection.Query(ctx, total.Expand(heldTablesQuery), starts, ends) // CollectRows returns the error.
		tables, err = pgx.CollectRows(rows, func(row pgx.CollectableRow) (string, error) {
			var number int
			err := row.Scan(&number)
			return total.Group.Tables[number].Name, err
		})
		return err
	})
	return tables, err
}

const heldTablesQuery = `SELECT number - 1 FROM unnest($1::bytea[], $2::bytea[]) WITH ORDINALITY ranges(first, next, number)
	WHERE EXISTS (SELECT FROM {meta}.held_row WHERE key >= coalesce(first, '') AND (next IS NULL OR key < next))`
