package pgddl

import (
	"context"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
)

// ListMissingSequences returns the blueprint's sequences that only the application calls, and that an existing table lacks.
func (i *Installer) ListMissingSequences(ctx context.Context) (missing []Sequence, err error) {
	for _, sequence := range i.Blueprint.Sequences {
		if sequence.IsCalledByTable {
			continue
		}
		var isMissing bool
		name := pgtable.Quote(i.SchemaName, sequence.Name)
		if err := i.Connection.QueryRow(ctx, "SELECT to_regclass($1) IS NULL", name).Scan(&isMissing); err != nil {
			return nil, err
		}
		if isMissing {
			missing = append(missing, sequence)
		}
	}
	return missing, nil
}

// createMissingSequences creates those of ListMissingSequences that have one of SequenceRanges.
func (i *Installer) createMissingSequences(ctx context.Context) error {
	missing, err := i.ListMissingSequences(ctx)
	for _, sequence := range missing {
		if _, hasRange := i.SequenceRanges[sequence.Column.Sequence]; err == nil && hasRange {
			creation, ownership := i.buildSequenceStatements(sequence)
			transfer := "ALTER SEQUENCE " + pgtable.Quote(i.SchemaName, sequence.Name) + " OWNER TO "
			transfer = "DO " + pgtable.QuoteLiteral("BEGIN EXECUTE (SELECT "+pgtable.QuoteLiteral(transfer)+
				" || relowner::regrole FROM pg_class WHERE oid = "+pgtable.QuoteLiteral(i.getTableName(sequence.Table))+"::regclass); END")
			// A refusal need not stop a load or a migration, because compareSequences blocks the cutover.
			subject := &object{Name: "sequence " + pgtable.Quote(sequence.Name), Phase: PhaseTable, IsOptional: true}
			err = i.attempt(ctx, subject, creation, transfer, ownership)
		}
	}
	return err
}
