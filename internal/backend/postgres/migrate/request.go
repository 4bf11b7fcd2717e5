package migrate

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
)

// A ClientTransaction has a row in the source's migration_request from before its commit until the write sides have its
// changes. So the coordinator starts the migration if the proxy does not. A migration serves the requests whose
// transactions have ended before it reads the catalog.

const (
	// A request's own transaction is younger than the one that it names, which is therefore listed while it runs.
	isRequestDue = "NOT is_started AND transaction_id NOT IN (SELECT pg_snapshot_xip(pg_current_snapshot()))"

	startRequests  = "UPDATE {meta}.migration_request SET is_started = true WHERE " + isRequestDue
	finishRequests = "DELETE FROM {meta}.migration_request WHERE is_started"
	insertRequest  = "INSERT INTO {meta}.migration_request VALUES ($1::text::xid8) ON CONFLICT DO NOTHING"
	deleteRequest  = "DELETE FROM {meta}.migration_request WHERE transaction_id = $1::text::xid8"
)

// useSourceMetadata calls use with a connection to the source, unless that is not installed.
func (m Migrator) useSourceMetadata(ctx context.Context, use func(*pgx.Conn) error) error {
	source := m.cluster.Total
	return meta.IgnoreNotInstalled(source.Binder.ConnectMetadata(ctx, source.Pools.Sink,
		func(connection *pgx.Conn, _ *meta.Binding) error { return use(connection) }))
}

func (m Migrator) changeRequests(ctx context.Context, statement string, arguments ...any) error {
	return m.useSourceMetadata(ctx, func(connection *pgx.Conn) error {
		_, err := connection.Exec(ctx, m.cluster.Total.Expand(statement), arguments...)
		return err
	})
}

func (m Migrator) hasRequest(ctx context.Context, condition string, arguments ...any) (exists bool, err error) {
	query := m.cluster.Total.Expand("SELECT EXISTS (SELECT FROM {meta}.migration_request WHERE " + condition + ")")
	err = m.useSourceMetadata(ctx, func(connection *pgx.Conn) error {
		return connection.QueryRow(ctx, query, arguments...).Scan(&exists)
	})
	return exists, err
}

// HasDueRequest reports whether a transaction of a proxy's client has changed the source, and no migration has begun since.
func (m Migrator) HasDueRequest(ctx context.Context) bool {
	if m.cluster.Total == nil {
		return false
	}
	isDue, _ := m.hasRequest(ctx, isRequestDue) // The caller polls.
	return isDue
}
