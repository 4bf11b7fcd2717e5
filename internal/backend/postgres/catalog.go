package postgres

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/pgtable"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// catalogReader reads the system catalog without a cache, and so also works on a store that is not installed.
type catalogReader struct{ store *Store }

func (c *catalogReader) isInstalled(ctx context.Context, connection *pgx.Conn) (isInstalled bool, err error) {
	err = connection.QueryRow(ctx, "SELECT EXISTS (SELECT FROM pg_namespace WHERE nspname = $1)", c.store.metadata).
		Scan(&isInstalled)
	return isInstalled, err
}

func (c *catalogReader) describeTable(ctx context.Context, connection *pgx.Conn) (*pgtable.Table, error) {
	s := c.store
	table, err := pgtable.Describe(ctx, connection, s.options.SchemaName, s.options.Schema.Definition().Table)
	if errors.Is(err, pgtable.ErrNotFound) {
		return nil, failure.New(failure.Halted, "%s: %v", s.name, err)
	}
	return table, err
}

func (c *catalogReader) loadMapping(ctx context.Context, connection *pgx.Conn) (*pgtable.Mapping, error) {
	table, err := c.describeTable(ctx, connection)
	if err != nil {
		return nil, err
	}
	mapping, err := pgtable.NewMapping(table, c.store.options.Schema.GetLatest())
	if err != nil {
		return nil, c.store.newMismatchError(err)
	}
	return mapping, nil
}
