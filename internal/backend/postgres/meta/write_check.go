package meta

import (
	"cmp"
	"fmt"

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
	return "SELECT (" + fingerprintQuery + "), " + buildHazardColumns(relations)
}

// buildHazardColumns returns the fields of WriteHazards for the OIDs that equal relations.
func buildHazardColumns(relations string) string {
	return fmt.Sprintf(`EXISTS (SELECT FROM pg_index WHERE indrelid = %[1]s AND NOT indimmediate),
		EXISTS (SELECT FROM pg_trigger WHERE tgrelid = %[1]s AND tgenabled IN ('A', 'R')
			AND NOT tgisinternal AND tgname !~ '^[!~]?tablesplit_')
		OR EXISTS (SELECT FROM pg_rewrite WHERE ev_class = %[1]s AND ev_enabled IN ('A', 'R'))`, relations)
}

// plainWriteChecksQuery has a row of buildWriteCheckQuery for each name in $1, of tables without partitions.
var plainWriteChecksQuery = "SELECT " + fingerprintColumn + ", " + buildHazardColumns("ANY(ARRAY[table_oid])") + `
	FROM unnest($1::text[]) WITH ORDINALITY AS listed(name, n), CAST(to_regclass(name) AS oid) AS table_oid,
		LATERAL (SELECT format_version, message_prefix FROM {meta}.store OFFSET 0) store ORDER BY n`

// QueueWriteCheck is QueueBindingCheck for a table that the transaction has written replicated rows to. It also fails
// as checkColumns does, and otherwise passes the table's hazards to receive.
func (b *binder) QueueWriteCheck(batch *pgx.Batch, bound *Binding, receive func(WriteHazards) error) {
	batch.Queue(bound.selectWriteCheck).QueryRow(func(row pgx.Row) error {
		found, err := b.scanWriteCheck(row, bound)
		if err != nil {
			return err
		}
		return receive(found)
	})
}

// QueueWriteChecks is QueueWriteCheck for each of tables. Most of a check's cost is that of its statement, so the
// tables without partitions share one.
func (b *binder) QueueWriteChecks(batch *pgx.Batch, tables []*Binding, receive func(*Binding, WriteHazards) error) {
	var plain []*Binding
	var names []string
	for _, table := range tables {
		if len(tables) == 1 || table.Table.PartitionKey != "" {
			b.QueueWriteCheck(batch, table, func(found WriteHazards) error { return receive(table, found) })
		} else {
			plain, names = append(plain, table), append(names, table.Table.QuotedName())
		}
	}
	if len(plain) == 0 {
		return
	}
	batch.Queue(plain[0].selectPlainWriteChecks, names).Query(func(rows pgx.Rows) error {
		for _, table := range plain {
			if !rows.Next() {
				return cmp.Or[error](rows.Err(), errStaleBinding)
			}
			found, err := b.scanWriteCheck(rows, table)
			if err != nil {
				return err
			}
			if err := receive(table, found); err != nil {
				return err
			}
		}
		return nil
	})
}

func (b *binder) scanWriteCheck(row pgx.Row, bound *Binding) (found WriteHazards, err error) {
	if err := b.compareFingerprint(row, bound, &found.HasDeferrableConstraint, &found.HasReplicaTrigger); err != nil {
		return found, err
	}
	return found, bound.checkColumns()
}

// checkColumns fails if the table had a column, when it was bound, that no migration has added to the schema yet.
// Replicated rows would get that column's present default, which need not be their value on the write side.
func (b *Binding) checkColumns() error {
	if names := b.ListUnmappedColumns(); len(names) > 0 {
		return failure.New(failure.Halted, "the table of %s has the new column %q. To resume, run tablesplit migrate", b.store.Name, names[0])
	}
	return nil
}
