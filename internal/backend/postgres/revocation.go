package postgres

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/pgddl"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/pgtable"
)

// The source records each grant that a shard may have got. That tells a revoked one from one that the operator has
// given only on the shard, as to a backup role.
//
// A write side follows only the revocations of a migration, because the operator may make the old source read-only.
const (
	// recordGrants returns its argument.
	recordGrants = `WITH recorded AS (INSERT INTO {meta}.known_grant SELECT unnest($1::text[])
		EXCEPT SELECT description FROM {meta}.known_grant WHERE NOT is_revoked_by_migration ORDER BY 1
		ON CONFLICT (description) DO UPDATE SET is_revoked_by_migration = false) SELECT unnest($1::text[])`
	listRevokedGrants       = "SELECT description FROM {meta}.known_grant EXCEPT SELECT unnest($1::text[])"
	listMigratedRevocations = "SELECT description FROM {meta}.known_grant WHERE is_revoked_by_migration EXCEPT SELECT unnest($1::text[])"
)

// recordRevocations follows a migration's SQL. oldGrants is the result of recordGrants before it.
func (a *alteration) recordRevocations(ctx context.Context, oldGrants []string) error {
	revokedGrants, err := queryKnownGrants(ctx, a.store, a.connection, listRevokedGrants)
	if len(revokedGrants) > 0 {
		_, err = a.connection.Exec(ctx, a.store.expand(`UPDATE {meta}.known_grant SET is_revoked_by_migration = true
			WHERE description = ANY($1) AND description = ANY($2)`), revokedGrants, oldGrants)
	}
	return err
}

// queryKnownGrants runs one of the constant statements with the source's present grants, if the source has the record.
func queryKnownGrants(ctx context.Context, source *Store, connection *pgx.Conn, statement string) ([]string, error) {
	var tableOID *uint32
	tableName := pgtable.Quote(source.options.SchemaName, source.options.Schema.Definition().Table)
	err := connection.QueryRow(ctx, `SELECT (SELECT to_regclass($1)::oid FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
		WHERE (nspname, relname) = ($2, 'known_grant'))`, tableName, source.metadata).Scan(&tableOID)
	if tableOID == nil {
		return nil, err
	}
	grants, err := pgddl.ListGrants(ctx, connection, *tableOID)
	if err != nil {
		return nil, err
	}
	return pgtable.QueryValues[string](ctx, connection, source.expand(statement), grants)
}
