package postgres

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/change"
)

const (
	terminateSlotUser = "SELECT pg_terminate_backend(active_pid, 2000) FROM pg_replication_slots WHERE slot_name = $1"
	dropSlot          = "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = $1"
)

// Retain implements change.Log. The running Tail of this process confirms the position to the slot.
// The byte limit is the server's max_slot_wal_keep_size.
func (s *Store) Retain(ctx context.Context, position uint64) error {
	s.retained.Store(position)
	if position > 0 {
		return nil
	}
	_, err := s.ensureSlotIfNeeded(ctx)
	return err
}

// ensureSlotIfNeeded reports whether the store has a slot. A shard needs none before it can become an owner.
func (s *Store) ensureSlotIfNeeded(ctx context.Context) (bool, error) {
	state, err := s.readState(ctx, s.shards)
	if err != nil {
		return false, err
	}
	if !slices.ContainsFunc(state.Shards, func(shard change.ShardState) bool {
		return shard.Epoch > change.InitialEpoch || shard.Copied.Covers(change.KeyRange{})
	}) {
		return false, nil
	}
	return true, s.ensureSlot(ctx)
}

// ensureSlot creates the slot, or replaces one that the server has invalidated.
func (s *Store) ensureSlot(ctx context.Context) error {
	return s.connectBound(ctx, s.sinkPool, func(connection *pgx.Conn, bound *binding) error {
		var exists, isUsable bool
		err := connection.QueryRow(ctx, `SELECT count(*) > 0, coalesce(bool_or(wal_status <> 'lost' AND confirmed_flush_lsn IS NOT NULL), false)
			FROM pg_replication_slots WHERE slot_name = $1 AND (wal_status = 'lost' OR confirmed_flush_lsn IS NOT NULL OR active)`, bound.slotName).Scan(&exists, &isUsable)
		if err != nil || isUsable {
			return err
		}
		// Dropping a slot that another process is still creating fails, and the caller retries.
		if exists {
			if _, err := connection.Exec(ctx, dropSlot, bound.slotName); err != nil {
				return err
			}
		}
		if _, err := connection.Exec(ctx, s.expand(enableImportVersions)); err != nil {
			return err
		}
		// Creation waits for the transactions that are running.
		batch := &pgx.Batch{}
		batch.Queue("SELECT set_config('lock_timeout', '0', true)")
		batch.Queue("SELECT pg_create_logical_replication_slot($1, 'pgoutput')", bound.slotName)
		if err := connection.SendBatch(ctx, batch).Close(); err != nil && !hasSQLState(err, duplicateObject) {
			return err
		}
		// The log starts at this marker.
		_, err = connection.Exec(ctx, bound.appendMarker, 0, []byte{})
		return err
	})
}

// ReleaseLog implements change.Log by dropping the slot.
func (s *Store) ReleaseLog(ctx context.Context) error {
	s.retained.Store(0)
	return s.connect(ctx, s.applicationPool, func(connection *pgx.Conn) error {
		var databaseOID uint32
		if err := connection.QueryRow(ctx, "SELECT oid FROM pg_database WHERE datname = current_database()").Scan(&databaseOID); err != nil {
			return err
		}
		batch := &pgx.Batch{}
		batch.Queue(terminateSlotUser, s.getSlotName(databaseOID))
		batch.Queue(dropSlot, s.getSlotName(databaseOID))
		return connection.SendBatch(ctx, batch).Close()
	})
}
