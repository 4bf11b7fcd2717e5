package meta

import (
	"cmp"
	"context"
	_ "embed"
	"errors"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/conn"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

//go:embed longkey.sql
var LongKeyScript string

// KeyColumnNames has the metadata tables that longkey.sql can extend.
var KeyColumnNames = map[string]string{"row_version": "key", "written_key": "key", "key_block": "last_key", "held_row": "key"}

// addOverflowTable returns cause, unless that is about a key that is too long for an index of the metadata. It then
// makes room for such keys, and returns Unavailable. connection must have no transaction.
func (s *Store) addOverflowTable(ctx context.Context, connection *pgx.Conn, cause error) error {
	serverError, _ := errors.AsType[*pgconn.PgError](cause)
	if !conn.HasSQLState(cause, conn.ProgramLimitExceeded) || serverError.SchemaName != s.Metadata || KeyColumnNames[serverError.TableName] == "" {
		return cause
	}
	if serverError.TableName == "held_row" && s.HasLog() {
		return cause // is_any_key_held() would not find a row of the overflow table.
	}
	_, err := connection.Exec(ctx, s.Expand("SELECT {meta}.add_overflow_table($1, $2)"),
		serverError.TableName, KeyColumnNames[serverError.TableName])
	return cmp.Or[error](err, failure.New(failure.Unavailable, "%s has just made room for a long key", s.Name))
}
