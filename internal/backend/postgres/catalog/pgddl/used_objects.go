package pgddl

import (
	"cmp"
	"context"
	"errors"
	"fmt"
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

// RehearseSharedObjects returns an error if the database would refuse a type, a routine or an extension of the blueprint
// for lack of a role, a privilege or a file. It changes nothing.
func (i *Installer) RehearseSharedObjects(ctx context.Context) error {
	if isLacking, err := i.lacksSharedObject(ctx, PhaseTable, PhaseAccess); !isLacking || err != nil {
		return err
	}
	_, err := i.Connection.Exec(ctx, BeginInstallation+"; SET LOCAL lock_timeout = '200ms'")
	for _, phase := range []Phase{PhaseTable, PhaseAccess} {
		if err == nil {
			err = i.applyObjects(ctx, phase, i.Blueprint.sharedObjects, i.readSharedObjects)
		}
	}
	if _, rollbackErr := i.Connection.Exec(ctx, "ROLLBACK"); err != nil || rollbackErr != nil {
		return cmp.Or(err, rollbackErr)
	}
	// Any other refusal may come from a column that the table has yet to get.
	const notSupported, insufficientPrivilege, undefinedObject, undefinedFile = "0A000", "42501", "42704", "58P01"
	for _, refused := range i.refusals {
		if slices.Contains([]string{notSupported, insufficientPrivilege, undefinedObject, undefinedFile}, refused.cause.Code) {
			return fmt.Errorf("%w %s: %s", ErrCannotCreate, refused.Name, refused.cause.Message)
		}
	}
	return nil
}

// ErrCannotCreate is for an object that a write side needs, and that its server refuses.
var ErrCannotCreate = errors.New("cannot create")
