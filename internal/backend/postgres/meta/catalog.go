package meta

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// catalogReader reads the system catalog without a cache, and so also works on a store that is not installed.
type catalogReader struct{ store *Store }

func (c *catalogReader) IsInstalled(ctx context.Context, connection *pgx.Conn) (isInstalled bool, err error) {
	err = connection.QueryRow(ctx, "SELECT EXISTS (SELECT FROM pg_namespace WHERE nspname = $1)", c.store.Metadata).
		Scan(&isInstalled)
	return isInstalled, err
}

func (c *catalogReader) DescribeTable(ctx context.Context, connection *pgx.Conn) (*pgtable.Table, error) {
	s := c.store
	table, err := pgtable.Describe(ctx, connection, s.Options.SchemaName, s.Options.Schema.Definition().Table)
	if errors.Is(err, pgtable.ErrNotFound) {
		return nil, failure.New(failure.Halted, "%s: %v", s.Name, err)
	}
	return table, err
}

func (c *catalogReader) LoadMapping(ctx context.Context, connection *pgx.Conn) (*pgtable.Mapping, error) {
	table, err := c.DescribeTable(ctx, connection)
	if err != nil {
		return nil, err
	}
	mapping, err := pgtable.NewMapping(table, c.store.Options.Schema.GetLatest())
	if err != nil {
		return nil, c.store.NewMismatchError(err)
	}
	return mapping, nil
}
