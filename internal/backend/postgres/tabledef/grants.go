package tabledef

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgddl"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
)

// The source records each grant that a shard may have got. That tells a revoked one from one that the operator has
// given only on the shard, as to a backup role.
//
// A write side follows the revocations that a migration has found. The coordinator starts one after a direct REVOKE.
const (
	// recordGrants returns its argument.
	recordGrants = `WITH recorded AS (INSERT INTO {meta}.known_grant SELECT unnest($1::text[])
		EXCEPT SELECT description FROM {meta}.known_grant WHERE NOT is_revoked_by_migration ORDER BY 1
		ON CONFLICT (description) DO UPDATE SET is_revoked_by_migration = false) SELECT unnest($1::text[])`
	ListRevokedGrants       = "SELECT description FROM {meta}.known_grant EXCEPT SELECT unnest($1::text[])"
	listMigratedRevocations = "SELECT description FROM {meta}.known_grant WHERE is_revoked_by_migration EXCEPT SELECT unnest($1::text[])"
)

// ListSourceGrants returns no grant if a migration's SQL has dropped or renamed a table, for which it is refused later.
func ListSourceGrants(ctx context.Context, source *meta.Store, connection *pgx.Conn, selection pgddl.GrantSelection) ([]string, error) {
	group, err := source.Catalog.DescribeGroup(ctx, connection)
	if errors.Is(err, pgtable.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return pgddl.ListGrants(ctx, connection, group, selection)
}

// RecordSourceGrants returns the grants that it has recorded.
func RecordSourceGrants(ctx context.Context, source *meta.Store, connection *pgx.Conn) ([]string, error) {
	grants, err := ListSourceGrants(ctx, source, connection, pgddl.CopiedGrants)
	if err != nil {
		return nil, err
	}
	return QueryKnownGrants(ctx, source, connection, recordGrants, grants)
}

// readRevokedGrants sets the RevokedGrants and MigratedRevocations of blueprint.
func readRevokedGrants(ctx context.Context, source *meta.Store, connection *pgx.Conn, blueprint *pgddl.Blueprint) error {
	grants, err := blueprint.ListGrants(ctx, connection, pgddl.HeldGrants)
	if err == nil {
		blueprint.RevokedGrants, err = QueryKnownGrants(ctx, source, connection, ListRevokedGrants, grants)
	}
	if err == nil && len(blueprint.RevokedGrants) > 0 {
		blueprint.MigratedRevocations, err = QueryKnownGrants(ctx, source, connection, listMigratedRevocations, grants)
	}
	return err
}

// QueryKnownGrants runs one of the constant statements with the source's present grants, if the source has the record.
func QueryKnownGrants(ctx context.Context, source *meta.Store, connection *pgx.Conn, statement string, grants []string) ([]string, error) {
	var hasRecord bool
	err := connection.QueryRow(ctx, `SELECT EXISTS (SELECT FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
		WHERE (nspname, relname) = ($1, 'known_grant'))`, source.Metadata).Scan(&hasRecord)
	if !hasRecord {
		return nil, err
	}
	return pgtable.QueryValues[string](ctx, connection, source.Expand(statement), grants)
}
