package apply

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// A repair saves the lost writes that are in the sink's table. This file covers what discards rows without a repair.

// saveHeldRows is formatted like saveLostWrites, and with the key's columns. It takes an array of rows.
const saveHeldRows = `INSERT INTO {meta}.lost_write (operation, table_name, key, content)
	SELECT 'put', CASE WHEN %t THEN (SELECT relname::text FROM pg_class WHERE oid = %d) END,
		(SELECT to_json(row_key.*) FROM (SELECT %s) row_key), {meta}.format_value(given.*) FROM {rows}`

// queueHeldRowSave saves the held rows of shards that their write side has lost. It follows the queueGap of a Join.
func (k *Sink) queueHeldRowSave(ctx context.Context, t *meta.Transaction, shards []int) error {
	if len(shards) == 0 {
		return nil
	}
	if err := t.Flush(ctx); err != nil {
		return err
	}
	losses := map[int]*logLoss{}
	return k.HeldRows.readPages(ctx, t.Connection, shards, map[string]conflict{})(func(rows []change.Row) (err error) {
		var lost []change.Row
		for _, row := range rows {
			if losses[row.Shard] == nil {
				if losses[row.Shard], err = k.LostWrites.readLoss(ctx, t.Connection, t.State.FindShard(row.Shard)); err != nil {
					return err
				}
			}
			// A row from before a migration of a member table cannot be decoded. See discardOutdatedRows.
			if _, err := t.FindTable(row.Key).Schema.DecodeCells(nil, row.Key, row.Value); err == nil && losses[row.Shard].containsVersion(row.Version) {
				lost = append(lost, row)
			}
		}
		for table, tableRows := range t.PartitionByTable(lost) {
			keyColumns := pgtable.QuoteColumns("given.", table.Schema.Definition().PrimaryKey)
			statement := table.ExpandFragments(fmt.Sprintf(saveHeldRows, table.TableNumber > 0, table.Table.OID, keyColumns))
			if err := meta.QueueRowArray(t.Batch, statement, table.NewCodec(), tableRows); err != nil {
				return err
			}
		}
		return t.Flush(ctx)
	})
}

// HasUnsavedWrites implements change.SavingSink.
func (k *Sink) HasUnsavedWrites(ctx context.Context) (hasUnsaved bool, err error) {
	s := k.store
	state, err := s.States.ReadState(ctx, s.Shards)
	if err != nil || state.GetLifecycle().Mode == change.ModeStopped {
		return false, err
	}
	// Every shard of one log has the same result of hasLostCursor.
	var comparedLogs []change.LogID
	for i := range state.Shards {
		shard := &state.Shards[i]
		log := change.OwnerLog(shard.Shard, shard.Epoch)
		cursor, owner := state.FindCursor(log), findLogStore(s, log)
		if owner == nil || owner == s {
			continue
		}
		if cursor != nil && !slices.Contains(comparedLogs, log) {
			comparedLogs = append(comparedLogs, log)
			if hasUnsaved, err = hasLostCursor(ctx, owner, cursor.Position); hasUnsaved || err != nil {
				return hasUnsaved, err
			}
		}
		if !shard.Stale {
			continue
		}
		err = s.Pools.Connect(ctx, s.Pools.Sink, func(connection *pgx.Conn) error {
			loss, err := k.LostWrites.readLoss(ctx, connection, shard)
			hasUnsaved = err == nil && len(loss.jumps) > 0
			return err
		})
		if hasUnsaved || err != nil {
			return hasUnsaved, err
		}
	}
	return false, nil
}

// hasLostCursor reports whether the log of owner lacks position, also before it has jumped over that.
func hasLostCursor(ctx context.Context, owner *meta.Store, position uint64) (isLost bool, err error) {
	err = owner.Binder.ConnectMetadata(ctx, owner.Pools.Application, func(connection *pgx.Conn, _ *meta.Binding) error {
		return connection.QueryRow(ctx, owner.Expand(`SELECT $1 > {meta}.get_last_position()
			OR EXISTS (SELECT FROM {meta}.log_progress, unnest(jumps) jump WHERE lower(jump) < $1 AND $1 < upper(jump))`), position).Scan(&isLost)
	})
	if errors.Is(err, meta.ErrNotInstalled) {
		return true, nil
	}
	return isLost, err
}
