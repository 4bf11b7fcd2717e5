package postgres

import (
	"context"
	"slices"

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
	listPresentGrants       = "SELECT unnest($1::text[])"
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

// listShardGrants returns the grants that any installed shard has on its table.
func (m Migrator) listShardGrants(ctx context.Context) ([]string, error) {
	grants := make([][]string, len(m.cluster.Shards))
	err := forEachStore(m.cluster.Shards, func(i int, store *Store) error {
		return ignoreNotInstalled(store.binder.connectMetadata(ctx, store.pools.sink, func(connection *pgx.Conn, _ *binding) error {
			table, err := store.catalog.describeTable(ctx, connection)
			if err == nil {
				grants[i], err = pgddl.ListRevocableGrants(ctx, connection, table.OID)
			}
			return err
		}))
	})
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(grants...)))), err
}

// recordShardRevocations records those of shardGrants that text revokes, although they are not among sourceGrants. Such a
// REVOKE changes no catalog row of the source. So text is rehearsed in a savepoint in which the source has those grants.
func (a *alteration) recordShardRevocations(ctx context.Context, text string, shardGrants, sourceGrants []string) error {
	missingGrants := slices.DeleteFunc(slices.Clone(shardGrants), func(grant string) bool { return slices.Contains(sourceGrants, grant) })
	if len(missingGrants) == 0 {
		return nil
	}
	_, err := a.connection.Exec(ctx, "SAVEPOINT tablesplit_rehearsal; "+pgddl.BuildGrantStatements(a.store.options.SchemaName, missingGrants))
	if err != nil {
		return err
	}
	before, err := queryKnownGrants(ctx, a.store, a.connection, listPresentGrants)
	if err == nil {
		err = a.runStatements(ctx, text)
	}
	if err != nil {
		return err
	}
	after, err := queryKnownGrants(ctx, a.store, a.connection, listPresentGrants)
	if err == nil {
		_, err = a.connection.Exec(ctx, "ROLLBACK TO tablesplit_rehearsal; RELEASE tablesplit_rehearsal")
	}
	if err == nil {
		_, err = a.connection.Exec(ctx, a.store.expand(`INSERT INTO {meta}.known_grant SELECT unnest($1::text[]), true
			EXCEPT SELECT unnest($2::text[]), true ON CONFLICT (description) DO UPDATE SET is_revoked_by_migration = true`), before, after)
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
