package meta

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgddl"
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

// DescribeGroup returns every table of the group. For a missing one, the error is Halted and wraps pgtable.ErrNotFound.
func (c *catalogReader) DescribeGroup(ctx context.Context, connection *pgx.Conn) (group pgddl.Group, err error) {
	s := c.store
	for _, member := range s.Group.Tables {
		table, err := pgtable.Describe(ctx, connection, s.Options.SchemaName, member.Name)
		if errors.Is(err, pgtable.ErrNotFound) {
			return nil, missingTableError{failure.New(failure.Halted, "%s: %v", s.Name, err)}
		} else if err != nil {
			return nil, err
		}
		group = append(group, pgddl.NewGroupTable(table, member.ShardKey))
	}
	group[0].Key = s.Options.Schema.Definition().PrimaryKey
	return group, nil
}

type missingTableError struct{ error }

func (e missingTableError) Unwrap() []error { return []error{e.error, pgtable.ErrNotFound} }

// ListTableNames returns the quoted names of the group's tables.
func (s *Store) ListTableNames() (names []string) {
	for _, member := range s.Group.Tables {
		names = append(names, pgtable.Quote(s.Options.SchemaName, member.Name))
	}
	return names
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
