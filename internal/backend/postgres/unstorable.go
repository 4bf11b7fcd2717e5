package postgres

import (
	"cmp"
	"context"
	_ "embed"
	"errors"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

//go:embed longkey.sql
var longKeyScript string

const programLimitExceeded = "54000"

// keyColumnNames has the metadata tables that longkey.sql can extend.
var keyColumnNames = map[string]string{"row_version": "key", "written_key": "key", "key_block": "last_key", "held_row": "key"}

// addOverflowTable returns cause, unless that is about a key that is too long for an index of the metadata. It then
// makes room for such keys, and returns Unavailable. connection must have no transaction.
func (p *connectionPools) addOverflowTable(ctx context.Context, connection *pgx.Conn, cause error) error {
	s := p.store
	serverError, _ := errors.AsType[*pgconn.PgError](cause)
	if !hasSQLState(cause, programLimitExceeded) || serverError.SchemaName != s.metadata || keyColumnNames[serverError.TableName] == "" {
		return cause
	}
	if serverError.TableName == "held_row" && s.hasLog() {
		return cause // is_any_key_held() would not find a row of the overflow table.
	}
	_, err := connection.Exec(ctx, s.expand("SELECT {meta}.add_overflow_table($1, $2)"),
		serverError.TableName, keyColumnNames[serverError.TableName])
	return cmp.Or[error](err, failure.New(failure.Unavailable, "%s has just made room for a long key", s.name))
}

// errInexactKey is the violation by a row of the built-in store whose key has nanoseconds or U+0000. Unlike a value,
// a key cannot be rounded, because the row would replace another.
var errInexactKey = errors.New("the limits of a PostgreSQL key, which has neither nanoseconds nor U+0000")

func (t *transaction) canStoreKey(key []byte) bool { return !t.roundsRows || t.ValidateKey(key) == nil }

// splitInexactKeys returns a conflict for each live row that errInexactKey applies to, and the other rows.
func (t *transaction) splitInexactKeys(rows []change.Row) (conflicts []conflict, others []change.Row) {
	if !t.roundsRows {
		return nil, rows
	}
	others, inexact := partitionRows(rows, func(row *change.Row) bool { return row.Deleted || t.canStoreKey(row.Key) })
	for _, row := range inexact {
		conflicts = append(conflicts, conflict{key: string(row.Key), constraint: errInexactKey.Error()})
	}
	return conflicts, others
}
