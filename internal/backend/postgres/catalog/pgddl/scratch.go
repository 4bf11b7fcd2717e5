package pgddl

import (
	"cmp"
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"
)

// withRollback calls use in a transaction, or in a savepoint of the caller's, and then rolls that back.
func withRollback(ctx context.Context, connection *pgx.Conn, use func() error) error {
	begin, rollBack := "SAVEPOINT scratch", "ROLLBACK TO scratch; RELEASE scratch"
	if connection.PgConn().TxStatus() == 'I' {
		begin, rollBack = "BEGIN", "ROLLBACK"
	}
	if _, err := connection.Exec(ctx, begin); err != nil {
		return err
	}
	err := use()
	_, rollbackErr := connection.Exec(ctx, rollBack)
	return cmp.Or(err, rollbackErr)
}

// withScratchSchema is withRollback with an empty schema, whose name needs no quotes.
func withScratchSchema(ctx context.Context, connection *pgx.Conn, use func(schemaName string) error) error {
	// Another session would wait for an uncommitted schema of the same name.
	schemaName := fmt.Sprint("tablesplit_scratch_", connection.PgConn().PID())
	return withRollback(ctx, connection, func() error {
		if _, err := connection.Exec(ctx, "CREATE SCHEMA "+schemaName); err != nil {
			return err
		}
		return use(schemaName)
	})
}
