package postgres

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/change"
)

const (
	// An ordinary session holds a slot too while it creates or drops it, and is left alone.
	terminateSlotUser = `SELECT pg_terminate_backend(pid, 2000) FROM pg_replication_slots JOIN pg_stat_activity ON pid = active_pid
		WHERE slot_name = $1 AND backend_type = 'walsender'`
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
		// The lock keeps a second process from adding a gap after the first has created the slot.
		if _, err := connection.Exec(ctx, "SELECT pg_advisory_lock($1, $2)", s.getLockClass(), slotLock); err != nil {
			return err
		}
		defer func() {
			if _, err := connection.Exec(ctx, "SELECT pg_advisory_unlock_all()"); err != nil {
				_ = connection.Close(ctx)
			}
		}()
		var isUsable bool
		err := connection.QueryRow(ctx, "SELECT EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = $1 AND wal_status <> 'lost')", bound.slotName).Scan(&isUsable)
		if err != nil || isUsable {
			return err
		}
		if _, err := connection.Exec(ctx, dropSlot, bound.slotName); err != nil {
			return err
		}
		// The gap comes first, so that no crash leaves a new slot without one.
		_, err = connection.Exec(ctx, s.expand("SELECT {meta}.skip_positions() FROM {meta}.store WHERE has_had_slot; "+enableImportVersions))
		if err != nil {
			return err
		}
		// Creation waits for the transactions that are running.
		batch := &pgx.Batch{}
		batch.Queue("SELECT set_config('lock_timeout', '0', true)")
		batch.Queue("SELECT pg_create_logical_replication_slot($1, 'pgoutput')", bound.slotName)
		if err := connection.SendBatch(ctx, batch).Close(); err != nil {
			return err
		}
		// The log starts at this marker.
		_, err = connection.Exec(ctx, s.expand("UPDATE {meta}.store SET has_had_slot = true; SELECT {meta}.append_marker(0, '')"))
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
