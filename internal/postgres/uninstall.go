package postgres

import (
	"context"
	_ "embed"
	"errors"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
)

// Uninstall removes the slot, the publication, the triggers and the metadata schema. It drops a table that the store created.
// The caller must have made sure that the total table owns every shard, and stopped the streams.
func (s *Store) Uninstall(ctx context.Context) error {
	defer s.dropBinding()
	if err := s.ReleaseLog(ctx); err != nil {
		return err
	}
	return retryWhileLocked(ctx, func() error { return s.dropMetadata(ctx) })
}

func (s *Store) dropMetadata(ctx context.Context) error {
	return s.connect(ctx, s.applicationPool, func(connection *pgx.Conn) error {
		if isInstalled, err := s.isInstalled(ctx, connection); !isInstalled {
			return err
		}
		var undo []string
		var hadCutover bool
		err := connection.QueryRow(ctx, s.expand("SELECT undo, EXISTS (SELECT FROM {meta}.ownership WHERE epoch > 1) FROM {meta}.store")).Scan(&undo, &hadCutover)
		if errors.Is(err, pgx.ErrNoRows) {
			return nil
		} else if err != nil {
			return err
		}
		// After a cutover the table may hold values from the shards' ranges, so the sequences keep their limits.
		undo = slices.DeleteFunc(undo, func(statement string) bool { return hadCutover && strings.HasPrefix(statement, alterSequence) })
		_, err = connection.Exec(ctx, "BEGIN; "+s.buildTableLock()+
			s.expand("; DROP PUBLICATION IF EXISTS {meta}; DROP SCHEMA {meta} CASCADE; ")+strings.Join(append(undo, "COMMIT"), "; "))
		return err
	})
}
