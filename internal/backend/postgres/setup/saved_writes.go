package setup

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
)

// The rows of lost_write are the last copy of acknowledged writes, and only the operator deletes them. So an abort moves
// the table to a schema of its own, and the store's next installation takes the rows over.
const (
	keepSavedWrites = `DO $$BEGIN LOCK {meta}.lost_write; IF EXISTS (SELECT FROM {meta}.lost_write) THEN
		CREATE SCHEMA {meta}_saved; ALTER TABLE {meta}.lost_write SET SCHEMA {meta}_saved; END IF; END$$; `
	hasKeptTable = `EXISTS (SELECT FROM pg_namespace JOIN pg_class ON relnamespace = pg_namespace.oid
		WHERE nspname = '{meta}_saved' AND relname = 'lost_write' AND pg_has_role(relowner, 'USAGE'))`
	adoptSavedWrites = `DO $$BEGIN IF ` + hasKeptTable + ` THEN
		INSERT INTO {meta}.lost_write (id, saved_at, operation, key, content, table_name)
			SELECT id, saved_at, operation, key, content, table_name FROM {meta}_saved.lost_write;
		DROP TABLE {meta}_saved.lost_write; END IF; DROP SCHEMA IF EXISTS {meta}_saved; END$$`
)

// checkKeptWrites returns a problem that does not block if an abort has left saved writes in the database of s.
func checkKeptWrites(ctx context.Context, s *meta.Store, connection *pgx.Conn) ([]catalog.Problem, error) {
	return pgtable.QueryStructs[catalog.Problem](ctx, connection, s.Expand(`SELECT false AS is_blocking,
		'an abort has kept the saved writes that a write side had lost in {meta}_saved.lost_write' AS message,
		'write again those that you need, and DROP SCHEMA {meta}_saved CASCADE' AS fix WHERE `+hasKeptTable))
}
