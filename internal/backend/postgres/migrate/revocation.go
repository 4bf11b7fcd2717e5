package migrate

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgddl"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/tabledef"
)

// recordRevocations makes the write sides lose each known grant that the source lacks, however it was revoked.
func (a *alteration) recordRevocations(ctx context.Context) error {
	grants, err := tabledef.ListSourceGrants(ctx, a.store, a.connection, pgddl.HeldGrants)
	if err == nil {
		_, err = a.connection.Exec(ctx, a.store.Expand(`UPDATE {meta}.known_grant SET is_revoked_by_migration = NOT is_revoked_by_migration
			WHERE `+isChangedGrant), grants)
	}
	return err
}

// isChangedGrant holds for a row of known_grant that was revoked or given again since the last migration. $1 has the
// source's grants.
const isChangedGrant = "is_revoked_by_migration = (description = ANY(coalesce($1::text[], '{}')))"

// grantWatch has the digests of the last definition and known_grant between which no grant differed. The definition alone
// would not do, because a REVOKE can restore an earlier digest.
type grantWatch struct{ unchangedDigests atomic.Pointer[[3]string] }

const knownGrantsQuery = `SELECT EXISTS (SELECT FROM {meta}.ownership WHERE NOT is_owner),
	concat(sum(hashtextextended(description, is_revoked_by_migration::int))) FROM {meta}.known_grant`

// hasChangedGrant reports whether a migration is due because of a REVOKE, or of a GRANT that reverses one. While a shard
// is no write side, its cutover compares the grants. After other DDL on the columns, the operator runs the migration.
func (m Migrator) hasChangedGrant(ctx context.Context) (hasChanged bool) {
	source := m.cluster.Total
	var isCutOver bool
	var knownDigest string
	err := m.useSourceMetadata(ctx, func(connection *pgx.Conn) error {
		return connection.QueryRow(ctx, source.Expand(knownGrantsQuery)).Scan(&isCutOver, &knownDigest)
	})
	if err != nil || !isCutOver {
		return false
	}
	current, err := m.definitions.get(ctx, m, time.Second)
	if err != nil {
		return false
	}
	digests := [3]string{current.tableDigest, current.objectDigest, knownDigest}
	if unchanged := m.grants.unchangedDigests.Load(); unchanged != nil && *unchanged == digests {
		return false
	}
	var isAltered bool
	err = m.useSourceMetadata(ctx, func(connection *pgx.Conn) error {
		grants, err := tabledef.ListSourceGrants(ctx, source, connection, pgddl.HeldGrants)
		if err != nil {
			return err
		}
		query := "SELECT EXISTS (SELECT FROM {meta}.known_grant WHERE " + isChangedGrant + "), {meta}.find_alteration() IS NOT NULL"
		return connection.QueryRow(ctx, source.Expand(query), grants).Scan(&hasChanged, &isAltered)
	})
	if err == nil && !hasChanged {
		m.grants.unchangedDigests.Store(&digests)
	}
	return err == nil && hasChanged && !isAltered
}

// listShardGrants returns the grants that any installed shard has on its table and on what that uses.
func (m Migrator) listShardGrants(ctx context.Context) ([]string, error) {
	grants := make([][]string, len(m.cluster.Shards))
	err := meta.ForEachStore(m.cluster.Shards, func(i int, store *meta.Store) error {
		return meta.IgnoreNotInstalled(store.Binder.ConnectMetadata(ctx, store.Pools.Sink, func(connection *pgx.Conn, _ *meta.Binding) error {
			group, err := store.Catalog.DescribeGroup(ctx, connection)
			if err == nil {
				grants[i], err = pgddl.ListGrants(ctx, connection, group, pgddl.RevocableGrants)
			}
			return err
		}))
	})
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(grants...)))), err
}

// recordShardRevocations records those of shardGrants that script revokes, although they are not among sourceGrants.
func (a *alteration) recordShardRevocations(
	ctx context.Context, script pgddl.Script, shardGrants, sourceGrants []string,
) error {
	if len(shardGrants) == 0 {
		return nil
	}
	// A shard gives the schema's USAGE directly to a role that inherited it. Only the source's former grants show which
	// REVOKE would have ended that.
	knownGrants, err := pgtable.QueryValues[string](ctx, a.connection,
		a.store.Expand("SELECT description FROM {meta}.known_grant WHERE NOT is_revoked_by_migration"))
	if err != nil {
		return err
	}
	if err := a.rehearseRevocations(ctx, script, shardGrants, sourceGrants); err != nil {
		return err
	}
	return a.rehearseRevocations(ctx, script, pgddl.SelectDirectSchemaGrants(knownGrants), sourceGrants)
}

// rehearseRevocations records what script would revoke if the source had grants as well as sourceGrants. A REVOKE of
// what the source lacks changes no catalog row. So script is rehearsed in a savepoint in which the source has those
// grants.
func (a *alteration) rehearseRevocations(
	ctx context.Context, script pgddl.Script, grants, sourceGrants []string,
) error {
	missingGrants := slices.DeleteFunc(slices.Clone(grants), func(grant string) bool {
		return slices.Contains(sourceGrants, grant)
	})
	if len(missingGrants) == 0 {
		return nil
	}
	_, err := a.connection.Exec(ctx, "SAVEPOINT tablesplit_rehearsal; "+pgddl.BuildGrantStatements(a.store.Options.SchemaName, missingGrants))
	if err != nil {
		return err
	}
	before, err := tabledef.ListSourceGrants(ctx, a.store, a.connection, pgddl.CopiedGrants)
	if err == nil {
		err = a.runStatements(ctx, script)
	}
	if err != nil {
		return err
	}
	after, err := tabledef.ListSourceGrants(ctx, a.store, a.connection, pgddl.HeldGrants)
	if err == nil {
		_, err = a.connection.Exec(ctx, "ROLLBACK TO tablesplit_rehearsal; RELEASE tablesplit_rehearsal")
	}
	if err == nil {
		_, err = a.connection.Exec(ctx, a.store.Expand(`INSERT INTO {meta}.known_grant SELECT unnest($1::text[]), true
			EXCEPT SELECT unnest($2::text[]), true ON CONFLICT (description) DO UPDATE SET is_revoked_by_migration = true`), before, after)
	}
	return err
}
