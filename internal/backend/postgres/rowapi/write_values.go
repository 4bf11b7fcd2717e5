package rowapi

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// A client gets no row back, and so could not notice that the table has stored another value than it was given.

// decodeGivenCells returns the cells of a valid write. Those that it does not set are nil.
func decodeGivenCells(b *meta.Binding, write *change.Write) (cells [][]byte, err error) {
	value := write.Value
	if write.Operation == change.OperationUpdate || write.Operation == change.OperationDelete {
		nulls := b.Schema.AppendValue(nil, make([][]byte, len(b.Schema.Columns())))
		if value, err = b.Schema.ApplyPatch(nil, nulls, value); err != nil {
			return nil, err
		}
	}
	return b.Schema.DecodeCells(nil, write.Key, value)
}

// queueValueChecks returns an error, or makes batch fail, if a column would alter a value of the requests.
func queueValueChecks(b *meta.Binding, batch *pgx.Batch, requests []*request) error {
	codec, scalars := b.NewCodec(), make([][]string, len(b.ScalarChecks))
	for _, request := range requests {
		if request.Operation == change.OperationDelete || request.rejection != nil {
			continue
		}
		cells, err := decodeGivenCells(b, &request.Write)
		if err == nil {
			err = checkPrecision(b, cells)
		}
		if err != nil {
			return err
		}
		for i, check := range b.ScalarChecks {
			if index, _ := b.Schema.ColumnIndex(check.ColumnName); cells[index] != nil {
				texts, err := codec.ListScalars(&check, cells[index])
				if err != nil {
					return &schema.ColumnError{Column: check.ColumnName, Err: err}
				}
				scalars[i] = append(scalars[i], texts...)
			}
		}
	}
	for i, check := range b.ScalarChecks {
		if len(scalars[i]) == 0 {
			continue
		}
		if check.NeedsUTC() {
			batch.Queue("SET LOCAL TimeZone = 'UTC'")
		}
		batch.Queue(check.BuildQuery(), scalars[i]).QueryRow(func(row pgx.Row) error { return scanAlteredScalar(row, check) })
		if check.NeedsUTC() {
			batch.Queue("SET LOCAL TimeZone TO DEFAULT")
		}
	}
	return nil
}

func scanAlteredScalar(row pgx.Row, check pgtable.ScalarCheck) error {
	var text string
	if err := row.Scan(&text); errors.Is(err, pgx.ErrNoRows) {
		return nil
	} else if err != nil {
		return err
	}
	return &schema.ColumnError{Column: check.ColumnName,
		Err: fmt.Errorf("type %s would round, truncate or shift %.100q; send a value that it can store, with an offset if the type has a time zone", check.SQLType, text)}
}

// keepIdentityValues returns value, the result of write on storedValue, with the stored cell of each column that is
// GENERATED ALWAYS AS IDENTITY. No update can set such a column, so write may only repeat or omit its value.
func keepIdentityValues(b *meta.Binding, write *change.Write, storedValue, value []byte) ([]byte, error) {
	isIdentity := func(index int) bool { return b.GetColumn(index).Identity == "a" }
	if !slices.ContainsFunc(b.Schema.ValueColumns(), isIdentity) {
		return value, nil
	}
	storedCells, err := b.Schema.DecodeCells(nil, write.Key, storedValue)
	if err != nil {
		return nil, err
	}
	cells, err := b.Schema.DecodeCells(nil, write.Key, value)
	if err != nil {
		return nil, err
	}
	for _, index := range b.Schema.ValueColumns() {
		if !isIdentity(index) {
			continue
		}
		// A client of the first release sends NULL for an omitted column.
		isOmitted := cells[index] == nil && (write.Operation != change.OperationUpdate ||
			slices.Contains(change.ExpandOmittedColumns(write.OmittedColumns, len(cells)), index))
		if !isOmitted && !bytes.Equal(cells[index], storedCells[index]) {
			return nil, newRejection(&schema.ColumnError{Column: b.ColumnNames[index],
				Err: errors.New("a column that is GENERATED ALWAYS AS IDENTITY cannot change; omit it")})
		}
		cells[index] = storedCells[index]
	}
	return b.Schema.AppendValue(nil, cells), nil
}
