package pgddl

import (
	"context"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
)

const usedObjectsQuery = `SELECT coalesce(jsonb_agg(jsonb_build_object('catalog', "Catalog", 'name', "Identity", 'oid',
	CASE "Catalog" WHEN 'pg_proc' THEN to_regprocedure("Identity")::oid WHEN 'pg_type' THEN to_regtype("Identity")::oid
		WHEN 'pg_namespace' THEN to_regnamespace("Identity")::oid END)), '[]')::text
	FROM jsonb_to_recordset($1::jsonb) reference("Catalog" text, "Identity" text)`

// EncodeUsedObjects returns a JSON array with the catalog and the name of each object outside the tables of group that a
// shard needs. A routine, a type or a schema also has its oid.
func EncodeUsedObjects(ctx context.Context, connection *pgx.Conn, group Group) (encoded string, err error) {
	err = pgtable.WithPortableOutput(ctx, connection, func() error {
		found, err := findDependencies(ctx, connection, group, true)
		if err != nil {
			return err
		}
		return connection.QueryRow(ctx, usedObjectsQuery, append([]reference{}, found.references...)).Scan(&encoded)
	})
	return encoded, err
}

// ApplyConstraints follows ApplyWithoutScan on a write side whose writes are paused. It sets NOT NULL and builds the
// unique indexes, so that they hold from the first write on.
func (i *Installer) ApplyConstraints(ctx context.Context) error {
	return i.applyMismatches(ctx, func(m mismatch) *mismatch {
		prefixes := []string{"NOT NULL ", "unique index ", "constraint "}
		if m.expected == nil || !slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(m.expected.Name, prefix) }) {
			return nil
		}
		return &m
	})
}
