package upstream

import (
	"encoding/hex"
	"errors"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/tablesplit/tablesplit/internal/server/proxy/pgwire"
)

// Default is the value to which RESET returns a setting that a startup parameter can give.
type Default struct {
	// Value is in the database's encoding.
	Name, Value string
	// IsFromRole means that ALTER ROLE or ALTER DATABASE has assigned it.
	IsFromRole bool
	// AffectsResults means that a statement's result can depend on it, and that its value is valid on any server.
	AffectsResults bool
}

// resetCommands hide what a login trigger has set, until a ROLLBACK.
const resetCommands = "BEGIN; RESET ALL; RESET SESSION AUTHORIZATION; RESET ROLE; "

// pg_settings lists neither the role nor custom settings.
const defaultsQuery = `WITH settings AS MATERIALIZED (SELECT * FROM pg_catalog.pg_settings)
SELECT name, pg_catalog.encode(pg_catalog.convert_to(value, pg_catalog.getdatabaseencoding()), 'hex'), is_from_role, affects_results
FROM (SELECT pg_catalog.lower(name), setting, source IN ('global', 'database', 'user', 'database user'),
		category ~ '^(Client Connection Defaults / (Statement|Locale)|Version and Platform)'
			AND name !~ '^lc_|tablespace|^default_(table_access_method|toast_compression|transaction_read_only)'
		FROM settings WHERE context = 'user' AND name NOT IN ('transaction_isolation', 'transaction_read_only', 'transaction_deferrable')
	UNION SELECT name, pg_catalog.current_setting(name, true), true, false
		FROM pg_catalog.pg_db_role_setting, pg_catalog.unnest(setconfig) entry, pg_catalog.lower(pg_catalog.split_part(entry, '=', 1)) name
		WHERE setrole IN (0, (SELECT oid FROM pg_catalog.pg_roles WHERE rolname = session_user))
			AND setdatabase IN (0, (SELECT oid FROM pg_catalog.pg_database WHERE datname = pg_catalog.current_database()))
			AND (name = 'role' OR pg_catalog.strpos(name, '.') > 0) AND name NOT IN (SELECT pg_catalog.lower(name) FROM settings)
) defaults(name, value, is_from_role, affects_results) WHERE value IS NOT NULL ORDER BY 1`

// readDefaults sets Defaults, which stays empty for a role that may not read them.
func (c *Connection) readDefaults() error {
	err := c.runQuery(resetCommands+defaultsQuery+"; ROLLBACK", func(fields *pgwire.Fields) {
		fields.ReadCount()
		name := string(fields.ReadValue())
		value, _ := hex.DecodeString(string(fields.ReadValue())) // The server has encoded it.
		c.Defaults = append(c.Defaults,
			Default{name, string(value), string(fields.ReadValue()) == "t", string(fields.ReadValue()) == "t"})
	})
	const insufficientPrivilege = "42501"
	if failure, isFailure := errors.AsType[*pgconn.PgError](err); isFailure && failure.Code == insufficientPrivilege {
		return c.runQuery("ROLLBACK", nil)
	}
	return err
}

// runQuery calls readRow with the body of each DataRow.
func (c *Connection) runQuery(query string, readRow func(*pgwire.Fields)) (failure error) {
	if _, err := c.Write(pgwire.AppendEncoded(nil, &pgproto3.Query{String: query})); err != nil {
		return err
	}
	for {
		switch messageType, body, err := pgwire.ReadLoginMessage(c); {
		case err != nil && failure != nil:
			return failure
		case err != nil:
			return err
		case messageType == pgwire.ErrorResponse:
			failure = pgwire.DecodeError(body)
		case messageType == pgwire.DataRow:
			readRow(&pgwire.Fields{Rest: body})
		case messageType == pgwire.ReadyForQuery:
			return failure
		}
	}
}
