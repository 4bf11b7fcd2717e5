package rowapi

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// Between another tool's ALTER TABLE and `migrate`, the table has other columns than the schema.

// checkMissingColumns refuses a write that sets one of Binding.MissingNames. value is the row after the write.
func checkMissingColumns(bound *meta.Binding, write *change.Write, value []byte) error {
	if len(bound.MissingNames) == 0 || write.Operation == change.OperationDelete {
		return nil
	}
	cells, err := bound.Schema.DecodeCells(nil, write.Key, value)
	if err != nil {
		return newInvalidError(err)
	}
	for _, name := range bound.MissingNames {
		index, _ := bound.Schema.ColumnIndex(name)
		isSet := cells[index] != nil
		if write.Operation == change.OperationUpdate {
			isSet = slices.Contains(schema.ListPatchedColumns(write.Value), index)
		}
		if isSet && !slices.Contains(write.OmittedColumns, index) {
			return failure.NewRowUnavailable("the table has no column %q. If it was dropped, run tablesplit migrate", name)
		}
	}
	return nil
}

// checkUnmappedValue refuses the read of a row with meta.LastWrite.HasUnmappedValue, unless the table was rewritten.
// That marks every row, and `migrate` refuses such a table, so the schema would never get the column.
func (r *RowService) checkUnmappedValue(ctx context.Context, connection *pgx.Conn, bound *meta.Binding) error {
	const query = `SELECT EXISTS (SELECT FROM {meta}.get_accepted($1::oid)
		WHERE {meta}.has_replaced_file(file_nodes, {meta}.list_file_nodes($1::oid)))`
	var isRewritten bool
	if err := connection.QueryRow(ctx, r.Store.Expand(query), bound.Table.OID).Scan(&isRewritten); err != nil || isRewritten {
		return err
	}
	return failure.NewRowUnavailable("the row has a value in one of the new columns %q, which a read has only after tablesplit migrate",
		bound.ListUnmappedColumns())
}
