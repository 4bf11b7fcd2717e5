package apply

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/conn"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
)

// A write side keeps a value that violates a NOT VALID constraint of its domain, also when the row gets another key.
// A sink has to insert that value, which no statement can while the constraint exists.

// domainSuspensionsQuery selects, for each such constraint of the table with OID $1 that the role may alter, the
// statements that replace it with one that always holds, and those that restore it.
var domainSuspensionsQuery = pgtable.BuildUsedTypes("$1") + `
SELECT replacement || 'CHECK (true) NOT VALID', replacement || format('%s; COMMENT ON CONSTRAINT %I ON DOMAIN %s IS %L',
  pg_get_constraintdef(c.oid), conname, contypid::regtype, obj_description(c.oid, 'pg_constraint'))
FROM pg_constraint c JOIN pg_type t ON t.oid = contypid,
  format('ALTER DOMAIN %1$s DROP CONSTRAINT %2$I; ALTER DOMAIN %1$s ADD CONSTRAINT %2$I ', contypid::regtype, conname) replacement
WHERE contypid IN (SELECT type FROM used) AND NOT convalidated AND pg_has_role(typowner, 'USAGE')`

func isDomainViolation(err error) bool {
	serverError, _ := errors.AsType[*pgconn.PgError](err)
	return conn.HasSQLState(err, conn.CheckViolation) && serverError.DataTypeName != ""
}

// suspendDomainConstraints calls write without those constraints. It restores them within t, so every other transaction
// has them throughout. After an error t must be rolled back.
func suspendDomainConstraints(ctx context.Context, t *meta.Transaction, write func() error) error {
	// Other logs and tables of the database can have the same domains.
	t.Batch.Queue("SELECT pg_advisory_xact_lock(hashtextextended('tablesplit domains', 0))")
	if err := t.Flush(ctx); err != nil {
		return err
	}
	var suspension, restoration string
	for _, table := range t.Tables {
		suspensions, err := pgtable.QueryStructs[struct{ Suspension, Restoration string }](
			ctx, t.Connection, domainSuspensionsQuery, table.Table.OID)
		if err != nil {
			return err
		}
		// The statements of a domain that several tables use can be repeated.
		for _, statements := range suspensions {
			suspension, restoration = suspension+statements.Suspension+";", restoration+statements.Restoration+";"
		}
	}
	if _, err := t.Connection.Exec(ctx, suspension); err != nil {
		return err
	}
	if err := write(); err != nil {
		return err
	}
	if err := t.Flush(ctx); err != nil {
		return err
	}
	_, err := t.Connection.Exec(ctx, restoration)
	return err
}
