package postgres

import (
	"context"
	_ "embed"
	"errors"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// Uninstall removes the slot, the publication, the triggers and the metadata schema. It drops a table that the store created.
// It returns Superseded unless an abort has stopped the store, so a paused process cannot remove a later split (R14).
func (s *Store) Uninstall(ctx context.Context) error {
	defer s.binder.dropBinding()
	err := s.pools.connect(ctx, s.pools.application, func(connection *pgx.Conn) error {
		return checkStoredState(ctx, s, connection, requireStopped)
	})
	if err == nil {
		err = s.ReleaseLog(ctx)
	}
	if err != nil {
		return err
	}
	if err := (relaxedConstraints{s}).restoreForeignKeys(ctx); err != nil {
		return err
	}
	return retryWhileLocked(ctx, func() error { return s.installer.dropMetadata(ctx) })
}

func requireStopped(state *change.State) error {
	if state.GetLifecycle().Mode != change.ModeStopped {
		return failure.New(failure.Superseded, "the store was installed after the last abort")
	}
	return nil
}

func (in *storeInstaller) dropMetadata(ctx context.Context) error {
	s := in.store
	return s.pools.connect(ctx, s.pools.application, func(connection *pgx.Conn) error {
		if err := beginUnderInstallLock(ctx, connection); err != nil {
			return err
		}
		parts, err := readStateParts(ctx, s, connection, "FOR UPDATE")
		if len(parts) == 0 {
			return err
		}
		if err := requireStopped(parts[0]); err != nil {
			return err
		}
		var undo []string
		var hadCutover bool
		err = connection.QueryRow(ctx, s.expand("SELECT undo, EXISTS (SELECT FROM {meta}.ownership WHERE epoch > 1) FROM {meta}.store")).Scan(&undo, &hadCutover)
		if errors.Is(err, pgx.ErrNoRows) {
			return nil
		} else if err != nil {
			return err
		}
		// After a cutover the table may hold values from the shards' ranges, so the sequences keep their limits.
		undo = slices.DeleteFunc(undo, func(statement string) bool { return hadCutover && strings.HasPrefix(statement, alterSequence) })
		_, err = connection.Exec(ctx, in.buildTableLock()+
			s.expand("; DROP PUBLICATION IF EXISTS "+allPublications+"; DROP SCHEMA {meta} CASCADE; ")+
			strings.Join(append(undo, "COMMIT"), "; "))
		return err
	})
}
