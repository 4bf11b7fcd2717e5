package postgres

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/pgtable"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

// An abort must work on any store: one whose table was altered or dropped, and a shard whose ownership can no longer be
// confirmed because the source is already released. So this file uses only the state table, and never installs.

// readStateParts returns the rows of the state table, or none if the store is not installed. suffix ends the query.
func readStateParts(ctx context.Context, s *Store, connection *pgx.Conn, suffix string) ([]*change.State, error) {
	if isInstalled, err := s.catalog.isInstalled(ctx, connection); !isInstalled {
		return nil, err
	}
	query := s.expand("SELECT shard, encoded FROM {meta}.state ORDER BY shard ") + suffix
	rows, _ := connection.Query(ctx, query)
	return pgx.CollectRows(rows, func(row pgx.CollectableRow) (*change.State, error) {
		var shard int
		var encoded []byte
		if err := row.Scan(&shard, &encoded); err != nil {
			return nil, err
		}
		return s.states.decodeShardState(shard, encoded)
	})
}

// checkStoredState returns the result of check on the state of the store's first shard, or nil if it is not installed.
func checkStoredState(ctx context.Context, s *Store, connection *pgx.Conn, check func(*change.State) error) error {
	parts, err := readStateParts(ctx, s, connection, "LIMIT 1")
	if len(parts) == 0 {
		return err
	}
	return check(parts[0])
}

// beginUnderInstallLock starts a transaction after any installation in progress has ended.
func beginUnderInstallLock(ctx context.Context, connection *pgx.Conn) error {
	_, err := connection.Exec(
		ctx,
		fmt.Sprintf("BEGIN; SELECT pg_advisory_xact_lock(hashtext('tablesplit'), %d)", installLock),
	)
	return err
}

// beginInRunningSplit is beginUnderInstallLock for a change of the user's table that an abort has to reverse. It fails
// once an abort has stopped the store, which takes the same lock, and also if the row API has installed it again since.
func beginInRunningSplit(ctx context.Context, s *Store, connection *pgx.Conn) error {
	err := beginUnderInstallLock(ctx, connection)
	if err == nil {
		err = checkStoredState(ctx, s, connection, (*change.State).CheckRetain)
	}
	if err != nil || s.options.CheckSplit == nil {
		return err
	}
	return s.options.CheckSplit(ctx)
}

// stopStore commits a change.ActionStop.
func stopStore(ctx context.Context, s *Store, reset *change.Reset) error {
	return stopStoreIf(ctx, s, reset, func(*pgx.Conn) (bool, error) { return true, nil })
}

// stopStoreIf is stopStore that does nothing unless condition holds within its transaction.
func stopStoreIf(ctx context.Context, s *Store, reset *change.Reset, condition func(*pgx.Conn) (bool, error)) error {
	return s.pools.connect(ctx, s.pools.sink, func(connection *pgx.Conn) error {
		if err := beginUnderInstallLock(ctx, connection); err != nil {
			return err
		}
		parts, err := readStateParts(ctx, s, connection, "FOR UPDATE")
		if len(parts) == 0 {
			return err
		}
		if holds, err := condition(connection); !holds {
			return err
		}
		batch := &pgx.Batch{}
		for _, part := range parts {
			if err := part.ApplyReset(reset); err != nil {
				return err
			}
			batch.Queue(
				s.expand("UPDATE {meta}.state SET encoded = $2 WHERE shard = $1"),
				part.Shards[0].Shard,
				wire.Marshal(part),
			)
		}
		if reset.Discard {
			table := pgtable.Quote(s.options.SchemaName, s.options.Schema.Definition().Table)
			// A reader of the table must not keep the store answering. Uninstall drops the rows in that case.
			for _, name := range []string{table, s.metadata + ".row_version"} {
				batch.Queue("DO " + pgtable.QuoteLiteral("BEGIN SET LOCAL lock_timeout = '500ms'; TRUNCATE "+name+
					"; EXCEPTION WHEN undefined_table OR lock_not_available OR deadlock_detected THEN END"))
			}
			s.heldRows.queueShardRemoval(batch, s.shards)
		} else if err := requireConfirmed(ctx, s, connection); err != nil {
			return err
		}
		batch.Queue("COMMIT")
		return connection.SendBatch(ctx, batch).Close()
	})
}

// requireConfirmed returns an error while the store may have lost a handoff.
func requireConfirmed(ctx context.Context, s *Store, connection *pgx.Conn) error {
	var shard *int
	query := s.expand("SELECT min(shard) FROM {meta}.ownership WHERE " + isUnconfirmedCondition)
	if err := connection.QueryRow(ctx, query).Scan(&shard); shard == nil {
		return err
	}
	return s.confirmer.newUnconfirmedError(*shard)
}
