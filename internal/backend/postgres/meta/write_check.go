package meta

import (
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// WriteHazards is what a table has that makes a sink's writes need further checks.
type WriteHazards struct {
	// HasDeferrableConstraint is for a unique or exclusion constraint, which the server does not check for a sink.
	HasDeferrableConstraint bool
	// HasReplicaTrigger is for a trigger or a rule of the user that fires under session_replication_role = replica.
	HasReplicaTrigger bool
}

// buildWriteCheckQuery returns a query for the table's fingerprint and WriteHazards.
func buildWriteCheckQuery(table *pgtable.Table, fingerprintQuery string) string {
	relations := fmt.Sprintf("%d::oid", table.OID)
	if table.PartitionKey != "" {
		relations = "ANY(ARRAY(SELECT relid FROM " + pgtable.BuildPartitionTree(relations) + "))"
	}
	return fmt.Sprintf(`SELECT (%s), EXISTS (SELECT FROM pg_index WHERE indrelid = %[2]s AND NOT indimmediate),
		EXISTS (SELECT FROM pg_trigger WHERE tgrelid = %[2]s AND tgenabled IN ('A', 'R')
			AND NOT tgisinternal AND tgname !~ '^[!~]?tablesplit_')
		OR EXISTS (SELECT FROM pg_rewrite WHERE ev_class = %[2]s AND ev_enabled IN ('A', 'R'))`, fingerprintQuery, relations)
}

// QueueWriteCheck is QueueBindingCheck for a table that the transaction has written replicated rows to. It also fails
// as checkColumns does, and otherwise passes the table's hazards to receive.
func (b *binder) QueueWriteCheck(batch *pgx.Batch, bound *Binding, receive func(WriteHazards) error) {
	batch.Queue(bound.selectWriteCheck).QueryRow(func(row pgx.Row) error {
		var found WriteHazards
		if err := b.compareFingerprint(row, bound, &found.HasDeferrableConstraint, &found.HasReplicaTrigger); err != nil {
			return err
		}
		if err := bound.checkColumns(); err != nil {
			return err
		}
		return receive(found)
	})
}

// checkColumns fails if the table had a column, when it was bound, that no migration has added to the schema yet.
// Replicated rows would get that column's present default, which need not be their value on the write side.
func (b *Binding) checkColumns() error {
	for i := range b.Table.Columns {
		if column := &b.Table.Columns[i]; column.Generated == "" && !slices.Contains(b.WrittenColumnNames, column.Name) {
			return failure.New(failure.Halted, "the table of %s has the new column %q. To resume, run tablesplit migrate",
				b.store.Name, column.Name)
		}
	}
	return nil
}
