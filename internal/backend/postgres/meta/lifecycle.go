package meta

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// An abort must work on any store: one whose table was altered or dropped, and a shard whose ownership can no longer be
// confirmed because the source is already released. So this file uses only the state table, and never installs.

// ReadStateParts returns the rows of the state table, or none if the store is not installed. suffix ends the query.
func ReadStateParts(ctx context.Context, s *Store, connection *pgx.Conn, suffix string) ([]*change.State, error) {
	if isInstalled, err := s.Catalog.IsInstalled(ctx, connection); !isInstalled {
		return nil, err
	}
	query := s.Expand("SELECT shard, encoded FROM {meta}.state ORDER BY shard ") + suffix
	rows, _ := connection.Query(ctx, query)
	return pgx.CollectRows(rows, func(row pgx.CollectableRow) (*change.State, error) {
		var shard int
		var encoded []byte
		if err := row.Scan(&shard, &encoded); err != nil {
			return nil, err
		}
		return s.States.DecodeShardState(shard, encoded)
	})
}

// CheckStoredState returns the result of check on the state of the store's first shard, or nil if it is not installed.
func CheckStoredState(ctx context.Context, s *Store, connection *pgx.Conn, check func(*change.State) error) error {
	parts, err := ReadStateParts(ctx, s, connection, "LIMIT 1")
	if len(parts) == 0 {
		return err
	}
	return check(parts[0])
}

// BeginUnderInstallLock starts a transaction after any installation in progress has ended.
func BeginUnderInstallLock(ctx context.Context, connection *pgx.Conn) error {
	_, err := connection.Exec(
		ctx,
		fmt.Sprintf("BEGIN; SELECT pg_advisory_xact_lock(hashtext('tablesplit'), %d)", installLock),
	)
	return err
}

// BeginInRunningSplit is BeginUnderInstallLock for a change of the user's table that an abort has to reverse. It fails
// once an abort has stopped the store, which takes the same lock, and also if the row API has installed it again since.
func BeginInRunningSplit(ctx context.Context, s *Store, connection *pgx.Conn) error {
	err := BeginUnderInstallLock(ctx, connection)
	if err == nil {
		err = CheckStoredState(ctx, s, connection, (*change.State).CheckRetain)
	}
	if err != nil || s.Options.CheckSplit == nil {
		return err
	}
	return s.Options.CheckSplit(ctx)
}
