package pgddl

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
)

// A script's indexes are built after its other statements have committed, in another session and perhaps by another
// process. Each must still mean what it would at its position in the script. So its session repeats the SET statements
// that precede it, and Script.Run fails unless that leads to the same table and settings.

// indexSettingNames are the parameters that an index build takes from its script.
var indexSettingNames = []string{
	"search_path", "TimeZone", "DateStyle", "IntervalStyle", "lc_monetary",
	"default_tablespace", "maintenance_work_mem", "max_parallel_maintenance_workers",
}

var (
	resetIndexSettings = "RESET " + strings.Join(indexSettingNames, "; RESET ")
	// indexSettingsQuery selects a statement that gives a session the present values of indexSettingNames.
	indexSettingsQuery = `SELECT 'SELECT '
		|| string_agg(format('set_config(%L, %L, false)', name, current_setting(name)), ', ')
		FROM unnest('{` + strings.Join(indexSettingNames, ",") + `}'::text[]) name`
)

const (
	useUTF8 = "SET client_encoding = 'UTF8'"
	// targetColumn marks the results of buildTargetQuery among those of a script.
	targetColumn = "tablesplit_index_target"
)

// buildTargetQuery returns a query for the index's table and settings. The result is NULL for a table that is missing
// or temporary.
func (s IndexStatement) buildTargetQuery() string {
	return fmt.Sprintf(`SELECT (SELECT oid FROM pg_class WHERE oid = to_regclass(%s) AND relpersistence <> 't')
		|| (%s) AS %s`,
		pgtable.QuoteLiteral(s.Table), indexSettingsQuery, targetColumn)
}

// Run executes the Statements in the caller's transaction, and checks that the Indexes can follow. limits is SQL that
// sets the timeouts. It precedes each statement, so that the script cannot lift them, as the header of a dump would.
// The script's role and its indexSettingNames end with it.
func (s Script) Run(ctx context.Context, connection *pgx.Conn, limits string) error {
	var statements []string
	pending := s.Indexes
	for position := 0; position <= len(s.Statements); position++ {
		statements = append(statements, limits, useUTF8)
		for ; len(pending) > 0 && pending[0].Position == position; pending = pending[1:] {
			statements = append(statements, pending[0].buildTargetQuery())
		}
		if position < len(s.Statements) {
			statements = append(statements, s.Statements[position])
		}
	}
	statements = append(statements, "RESET SESSION AUTHORIZATION; RESET ROLE", resetIndexSettings)
	targets, err := queryTargets(ctx, connection, strings.Join(statements, ";\n"))
	if err != nil {
		return err
	}
	for i, index := range s.Indexes {
		if err := index.checkTarget(ctx, connection, targets[i]); err != nil {
			return err
		}
	}
	return nil
}

// queryTargets executes statements, and returns the result of each buildTargetQuery among them.
func queryTargets(ctx context.Context, connection *pgx.Conn, statements string) (targets []string, err error) {
	results := connection.PgConn().Exec(ctx, statements)
	for results.NextResult() {
		rows := results.ResultReader()
		if fields := rows.FieldDescriptions(); len(fields) == 1 && fields[0].Name == targetColumn && rows.NextRow() {
			targets = append(targets, string(rows.Values()[0]))
		}
		_, _ = rows.Close() // results.Close returns the error.
	}
	return targets, results.Close()
}

// checkTarget returns an error unless Build would find expectedTarget, and could use the index's name.
func (s IndexStatement) checkTarget(ctx context.Context, connection *pgx.Conn, expectedTarget string) error {
	if expectedTarget == "" {
		return fmt.Errorf("cannot index table %s, which is temporary or does not exist", s.Table)
	}
	return s.withSettings(ctx, connection, func() error {
		targets, err := queryTargets(ctx, connection, s.buildTargetQuery())
		if err != nil {
			return err
		}
		if targets[0] != expectedTarget {
			return fmt.Errorf("the index on %s is built after the other statements, which would give it "+
				"another table or other settings: create it in a migration of its own", s.Table)
		}
		_, err = s.listUnindexedTables(ctx, connection)
		return err
	})
}

// withSettings calls use with the values that the script has given to indexSettingNames before the index.
func (s IndexStatement) withSettings(ctx context.Context, connection *pgx.Conn, use func() error) error {
	if len(s.Settings) == 0 {
		return use()
	}
	var assignment string
	err := withRollback(ctx, connection, func() error {
		statements := strings.Join(s.Settings, ";\n") + ";\nSET statement_timeout = 0;" + useUTF8
		if _, err := connection.Exec(ctx, statements); err != nil {
			return err
		}
		return connection.QueryRow(ctx, indexSettingsQuery).Scan(&assignment)
	})
	if err != nil {
		return err
	}
	if _, err := connection.Exec(ctx, assignment); err != nil {
		return err
	}
	err = use()
	_, resetErr := connection.Exec(ctx, resetIndexSettings)
	return cmp.Or(err, resetErr)
}
