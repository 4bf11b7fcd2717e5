package pgtable

import (
	"cmp"
	"context"
	"strings"

	"github.com/jackc/pgx/v5"
)

// Quote returns a quoted identifier, qualified if it has several parts.
func Quote(parts ...string) string { return pgx.Identifier(parts).Sanitize() }

// QuoteLiteral returns a string constant that does not depend on standard_conforming_strings.
func QuoteLiteral(text string) string {
	return "E'" + strings.NewReplacer(`\`, `\\`, `'`, `''`).Replace(text) + "'"
}

// QuoteColumns returns a comma-separated list of quoted names, each after prefix.
func QuoteColumns(prefix string, names []string) string {
	quoted := make([]string, len(names))
	for i, name := range names {
		quoted[i] = prefix + Quote(name)
	}
	return strings.Join(quoted, ", ")
}

// WithPortableOutput calls use with the settings under which the catalog functions return SQL that means the same
// in any session: every name outside pg_catalog is qualified, and every constant is exact and unambiguous.
func WithPortableOutput(ctx context.Context, connection *pgx.Conn, use func() error) error {
	results, err := connection.PgConn().Exec(ctx,
		"SHOW search_path; SET search_path = pg_catalog"+FormatTextSettings("; SET %s = '%s'")).ReadAll()
	if err != nil {
		return err
	}
	err = use()
	restoration := "SELECT set_config('search_path', " + QuoteLiteral(string(results[0].Rows[0][0])) + ", false)"
	_, resetErr := connection.Exec(ctx, restoration+FormatTextSettings("; RESET %[1]s"))
	return cmp.Or(err, resetErr)
}

// QueryStructs returns a query's rows, with the columns in the order of T's fields.
func QueryStructs[T any](ctx context.Context, connection *pgx.Conn, query string, arguments ...any) ([]T, error) {
	rows, _ := connection.Query(ctx, query, arguments...) // CollectRows returns the error.
	return pgx.CollectRows(rows, pgx.RowToStructByPos[T])
}

// QueryValues returns the values of a query with one column.
func QueryValues[T any](ctx context.Context, connection *pgx.Conn, query string, arguments ...any) ([]T, error) {
	rows, _ := connection.Query(ctx, query, arguments...) // CollectRows returns the error.
	return pgx.CollectRows(rows, pgx.RowTo[T])
}
