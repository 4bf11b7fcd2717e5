package postgres

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/pgddl"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/pgtable"
)

// The source records each grant that a shard may have got. That tells a revoked one from one that the operator has
// given only on the shard, as to a backup role.
const (
	recordGrants      = "INSERT INTO {meta}.known_grant SELECT unnest($1::text[]) ON CONFLICT DO NOTHING RETURNING description"
	listRevokedGrants = "SELECT description FROM {meta}.known_grant EXCEPT SELECT unnest($1::text[])"
)

// queryKnownGrants runs one of those statements with the source's present grants, if the source has the record.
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
