package postgres

import (
	"context"
	"regexp"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/pgtable"
)

// A member of pg_write_all_data can update the metadata, and an abort runs with tablesplit's role. So SQL that is stored
// there runs only if it has one of the forms that tablesplit stores.
const (
	namePattern          = `(?:[a-z_][a-z0-9_$]*|(?:"[^"]*")+)`
	qualifiedNamePattern = namePattern + `(?:\.` + namePattern + `)?`
	columnListPattern    = `\(` + namePattern + `(?:, (?:PERIOD )?` + namePattern + `)*\)`
	// identityPattern is also valid in PostgreSQL.
	identityPattern = ` REPLICA IDENTITY (DEFAULT|NOTHING|FULL|USING INDEX ` + namePattern + `)$`
)

var (
	qualifiedNameForm = regexp.MustCompile(`^` + qualifiedNamePattern + `$`)
	sequenceUndoForm  = regexp.MustCompile(`^` + alterSequence + `(` + qualifiedNamePattern + `) MAXVALUE (\d+)$`)
	identityUndoForm  = regexp.MustCompile(`^ALTER TABLE IF EXISTS ` + qualifiedNamePattern + identityPattern)
	foreignKeyForm    = regexp.MustCompile(`^FOREIGN KEY ` + columnListPattern + ` REFERENCES ` + qualifiedNamePattern +
		columnListPattern + `(?: [A-Z]+| ` + columnListPattern + `)*$`)
)

// undoPlan has the SQL that reverses the changes to the user's table and its sequences.
type undoPlan struct{ sequences, identities string }

func readUndoPlan(ctx context.Context, total *Store, connection *pgx.Conn) (plan undoPlan, err error) {
	var statements []string
	var hadCutover bool
	err = connection.QueryRow(ctx, total.expand(
		"SELECT (SELECT undo FROM {meta}.store LIMIT 1), EXISTS (SELECT FROM {meta}.ownership WHERE epoch > 1)",
	)).Scan(&statements, &hadCutover)
	for _, statement := range statements {
		switch {
		case identityUndoForm.MatchString(statement):
			// The index that the statement names may have been dropped or changed.
			plan.identities += "DO " + pgtable.QuoteLiteral("BEGIN "+statement+
				"; EXCEPTION WHEN undefined_object OR wrong_object_type THEN END") + "; "
		case !sequenceUndoForm.MatchString(statement):
			total.options.Logger.Warn("skipping an undo statement that tablesplit did not store", "statement", statement)
		case !hadCutover: // Otherwise the table may hold values from the shards' ranges, so the sequences keep their limits.
			parts := sequenceUndoForm.FindStringSubmatch(statement)
			// The user may have raised the maximum since.
			plan.sequences += "DO " + pgtable.QuoteLiteral("BEGIN IF seqmax < "+parts[2]+" FROM pg_sequence WHERE seqrelid = to_regclass("+
				pgtable.QuoteLiteral(parts[1])+") THEN "+statement+"; END IF; END") + "; "
		}
	}
	return plan, err
}
