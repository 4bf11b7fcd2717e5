package meta

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

const (
	MigrationCountQuery = "SELECT coalesce(max(count), 0) FROM {meta}.migration_count"
	RaiseMigrationCount = `INSERT INTO {meta}.migration_count AS stored (count) VALUES ($1)
		ON CONFLICT (is_singleton) DO UPDATE SET count = greatest(stored.count, excluded.count)`
	LostMigrationAdvice = "the source has lost migrations, as by a restore: run their SQL on the source yourself, " +
		"and then `tablesplit migrate` without a file"
)

// ReadMigrationCount returns 0 for a store that is not installed.
func ReadMigrationCount(ctx context.Context, s *Store) (count int64, err error) {
	err = s.Pools.Connect(ctx, s.Pools.Sink, func(connection *pgx.Conn) error {
		if isInstalled, err := s.Catalog.IsInstalled(ctx, connection); !isInstalled {
			return err
		}
		return connection.QueryRow(ctx, s.Expand(MigrationCountQuery)).Scan(&count)
	})
	return count, err
}

func StoreMigrationCount(ctx context.Context, s *Store, count int64) error {
	return IgnoreNotInstalled(s.Binder.ConnectMetadata(ctx, s.Pools.Sink, func(connection *pgx.Conn, _ *Binding) error {
		_, err := connection.Exec(ctx, s.Expand(RaiseMigrationCount), count)
		return err
	}))
}

const lacksMigrationProblem = "has lost a migration, and refuses writes until a splitter has repeated it, which needs every table"

func NewLostMigrationError(s *Store) error {
	return failure.New(failure.Unavailable, "%s %s", s.Name, lacksMigrationProblem)
}

// QueueLostMigrationRead sets problem if s has FlagLacksMigration.
func QueueLostMigrationRead(batch *pgx.Batch, s *Store, problem *string) {
	batch.Queue(s.Expand("SELECT WHERE " + FlagLacksMigration.BuildCondition())).Query(func(rows pgx.Rows) error {
		if rows.Next() {
			*problem = lacksMigrationProblem
		}
		return rows.Err()
	})
}
