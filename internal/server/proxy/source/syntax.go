package source

import (
	"context"
	"slices"
	"strconv"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/server/proxy/pgwire"
)

// PL/pgSQL's EXECUTE parses all of its text, and only then analyzes and runs the first statement. That one fails, so
// nothing of the client's text runs. The handler keeps the error out of the server's log.
const (
	storeTextQuery = `SELECT set_config('tablesplit.parsed_text', convert_from($1, $2), true) IS NULL,
		set_config('standard_conforming_strings', $3, true), set_config('escape_string_warning', 'off', true),
		set_config('transaction_read_only', 'on', true)`
	parseTextCommand = `DO $$ BEGIN EXECUTE 'SELECT 1 / 0;' || current_setting('tablesplit.parsed_text');
		EXCEPTION WHEN division_by_zero THEN END $$`
)

// syntaxErrorClasses are the classes of the SQLSTATEs that the server's lexer and grammar raise.
var syntaxErrorClasses = []string{"0A", "22", "42", "54"}

// IsValidSyntax reports whether the server's grammar accepts text, with encoding as client_encoding.
// hasBackslashEscapes means that standard_conforming_strings is off.
func (s *Source) IsValidSyntax(text, encoding string, hasBackslashEscapes bool) (bool, error) {
	err := s.runQueries(func(ctx context.Context, connection *pgx.Conn) error {
		batch := &pgx.Batch{}
		batch.Queue(storeTextQuery, []byte(text), encoding, strconv.FormatBool(!hasBackslashEscapes))
		batch.Queue(parseTextCommand)
		return connection.SendBatch(ctx, batch).Close()
	})
	const insufficientPrivilege = "42501"
	if code := pgwire.GetCode(err); code != "" && code != insufficientPrivilege &&
		slices.Contains(syntaxErrorClasses, code[:2]) {
		return false, nil
	}
	return err == nil, err
}
