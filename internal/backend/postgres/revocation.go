package postgres

import (
	"context"
	"errors"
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
	listRevokedGrants       = "SELECT description FROM {meta}.known_grant EXCEPT SELECT unnest($1::text[])"
	listMigratedRevocations = "SELECT description FROM {meta}.known_grant WHERE is_revoked_by_migration EXCEPT SELECT unnest($1::text[])"
)

// recordRevocations follows a migration's SQL. oldGrants is the result of recordGrants before it.
func (a *alteration) recordRevocations(ctx context.Context, oldGrants []string) error {
	grants, err := listSourceGrants(ctx, a.store, a.connection, pgddl.HeldGrants)
	if err != nil {
		return err
	}
	revokedGrants, err := queryKnownGrants(ctx, a.store, a.connection, listRevokedGrants, grants)
	if len(revokedGrants) > 0 {
		_, err = a.connection.Exec(ctx, a.store.expand(`UPDATE {meta}.known_grant SET is_revoked_by_migration = true
			WHERE description = ANY($1) AND description = ANY($2)`), revokedGrants, oldGrants)
	}
	return err
}

// listShardGrants returns the grants that any installed shard has on its table and on what that uses.
func (m Migrator) listShardGrants(ctx context.Context) ([]string, error) {
	grants := make([][]string, len(m.cluster.Shards))
	err := forEachStore(m.cluster.Shards, func(i int, store *Store) error {
		return ignoreNotInstalled(store.binder.connectMetadata(ctx, store.pools.sink, func(connection *pgx.Conn, _ *binding) error {
			table, err := store.catalog.describeTable(ctx, connection)
			if err == nil {
				grants[i], err = pgddl.ListGrants(ctx, connection, table, pgddl.RevocableGrants)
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
	before, err := listSourceGrants(ctx, a.store, a.connection, pgddl.CopiedGrants)
	if err == nil {
		err = a.runStatements(ctx, text)
	}
	if err != nil {
		return err
	}
	after, err := listSourceGrants(ctx, a.store, a.connection, pgddl.HeldGrants)
	if err == nil {
		_, err = a.connection.Exec(ctx, "ROLLBACK TO tablesplit_rehearsal; RELEASE tablesplit_rehearsal")
	}
	if err == nil {
		_, err = a.connection.Exec(ctx, a.store.expand(`INSERT INTO {meta}.known_grant SELECT unnest($1::text[]), true
			EXCEPT SELECT unnest($2::text[]), true ON CONFLICT (description) DO UPDATE SET is_revoked_by_migration = true`), before, after)
	}
	return err
}

// listSourceGrants returns no grant if a migration's SQL has dropped or renamed the table, for which it is refused later.
func listSourceGrants(ctx context.Context, source *Store, connection *pgx.Conn, selection pgddl.GrantSelection) ([]string, error) {
	table, err := pgtable.Describe(ctx, connection, source.options.SchemaName, source.options.Schema.Definition().Table)
	if errors.Is(err, pgtable.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return pgddl.ListGrants(ctx, connection, table, selection)
}

// recordSourceGrants returns the grants that it has recorded.
func recordSourceGrants(ctx context.Context, source *Store, connection *pgx.Conn) ([]string, error) {
	grants, err := listSourceGrants(ctx, source, connection, pgddl.CopiedGrants)
	if err != nil {
		return nil, err
	}
	return queryKnownGrants(ctx, source, connection, recordGrants, grants)
}

// readRevokedGrants sets the RevokedGrants and MigratedRevocations of blueprint.
func readRevokedGrants(ctx context.Context, source *Store, connection *pgx.Conn, blueprint *pgddl.Blueprint) error {
	grants, err := blueprint.ListGrants(ctx, connection, pgddl.HeldGrants)
	if err == nil {
		blueprint.RevokedGrants, err = queryKnownGrants(ctx, source, connection, listRevokedGrants, grants)
	}
	if err == nil && len(blueprint.RevokedGrants) > 0 {
		blueprint.MigratedRevocations, err = queryKnownGrants(ctx, source, connection, listMigratedRevocations, grants)
	}
	return err
}

// queryKnownGrants runs one of the constant statements with the source's present grants, if the source has the record.
func queryKnownGrants(ctx context.Context, source *Store, connection *pgx.Conn, statement string, grants []string) ([]string, error) {
	var hasRecord bool
	err := connection.QueryRow(ctx, `SELECT EXISTS (SELECT FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
		WHERE (nspname, relname) = ($1, 'known_grant'))`, source.metadata).Scan(&hasRecord)
	if !hasRecord {
		return nil, err
	}
	return pgtable.QueryValues[string](ctx, connection, source.expand(statement), grants)
}
