package setup

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
)

// listUndoSteps returns the SQL that reverses the changes to the user's tables and their sequences, in steps that each
// lock one of them.
func listUndoSteps(ctx context.Context, total *meta.Store, connection *pgx.Conn) (sequences, identities []string, err error) {
	var statements []string
	var hadCutover bool
	err = connection.QueryRow(ctx, total.Expand(
		// A table that was restored from an earlier split can have that split's fence, and the rows of its cutover.
		`SELECT (SELECT undo FROM {meta}.store LIMIT 1), {meta}.has_had_handoff()
			OR EXISTS (SELECT FROM {meta}.ownership, {meta}.store WHERE epoch > 1 AND has_fence)`,
	)).Scan(&statements, &hadCutover)
	for _, statement := range statements {
		switch {
		case catalog.IdentityUndoForm.MatchString(statement):
			// The index that the statement names may have been dropped or changed.
			identities = append(identities, "DO "+pgtable.QuoteLiteral("BEGIN "+statement+
				"; EXCEPTION WHEN undefined_object OR wrong_object_type THEN END")+"; ")
		case !catalog.SequenceUndoForm.MatchString(statement):
			total.Options.Logger.Warn("skipping an undo statement that tablesplit did not store", "statement", statement)
		case !hadCutover: // Otherwise the table may hold values from the shards' ranges, so the sequences keep their limits.
			parts := catalog.SequenceUndoForm.FindStringSubmatch(statement)
			// The user may have raised the maximum since.
			sequences = append(sequences, "DO "+pgtable.QuoteLiteral("BEGIN IF seqmax < "+parts[2]+" FROM pg_sequence WHERE seqrelid = to_regclass("+
				pgtable.QuoteLiteral(parts[1])+") THEN "+statement+"; END IF; END")+"; ")
		}
	}
	return sequences, identities, err
}
