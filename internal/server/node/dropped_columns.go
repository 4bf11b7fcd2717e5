package node

import (
	"context"
	"slices"

	"github.com/tablesplit/tablesplit/internal/cluster/rpc"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
	"github.com/tablesplit/tablesplit/internal/table/query"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// newDroppedColumnMiddleware sets the dropped columns to NULL in the rows for a client whose schema may still have them.
// It would otherwise decode a column's last value from the stored cell, or its default from a missing entry.
func newDroppedColumnMiddleware(table *schema.Schema) map[string]rpc.Middleware {
	filterResult := func(filter func(*schema.Schema, rpc.Request, []byte) ([]byte, error)) rpc.Middleware {
		return func(next rpc.StreamHandler) rpc.StreamHandler {
			return func(ctx context.Context, request rpc.Request, send func([]byte) error) ([]byte, error) {
				body, err := next(ctx, request, send)
				if latest := table.GetLatest(); err == nil && latest.HasDroppedColumns() {
					return filter(latest, request, body)
				}
				return body, err
			}
		}
	}
	return map[string]rpc.Middleware{
		change.MethodRead:   filterResult(filterReadResult),
		query.MethodQuery:   filterResult(filterQueryResult),
		change.MethodExport: func(next rpc.StreamHandler) rpc.StreamHandler { return filterExport(table, next) },
	}
}

func filterReadResult(latest *schema.Schema, request rpc.Request, body []byte) ([]byte, error) {
	var read change.Read
	if err := wire.Unmarshal(request.Body, &read); err != nil || excludesDroppedColumns(latest, read.ExpectedColumns) {
		return body, err
	}
	var result change.ReadResult
	if err := wire.Unmarshal(body, &result); err != nil || result.Version.IsZero() {
		return body, err
	}
	result.AbsentColumns = addDroppedColumns(latest, result.AbsentColumns, read.ExpectedColumns)
	err := clearDroppedColumns(latest, &result.Value)
	return wire.Marshal(&result), err
}

func filterQueryResult(latest *schema.Schema, request rpc.Request, body []byte) ([]byte, error) {
	var q query.Query
	if err := wire.Unmarshal(request.Body, &q); err != nil || excludesDroppedColumns(latest, q.ExpectedColumns) {
		return body, err
	}
	var result query.Result
	if err := wire.Unmarshal(body, &result); err != nil {
		return nil, err
	}
	result.AbsentColumns = addDroppedColumns(latest, result.AbsentColumns, q.ExpectedColumns)
	values := make([]*[]byte, len(result.Hits))
	for i := range result.Hits {
		values[i] = &result.Hits[i].Value
	}
	err := clearDroppedColumns(latest, values...)
	return wire.Marshal(&result), err
}

// addDroppedColumns returns absent with the dropped ones among expected. The store may have answered before the drop.
func addDroppedColumns(latest *schema.Schema, absent, expected []int) []int {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(absent, latest.SelectDropped(expected)))))
}

// filterExport changes only an export that lists no columns. A store refuses one that lists a dropped column.
func filterExport(table *schema.Schema, next rpc.StreamHandler) rpc.StreamHandler {
	return func(ctx context.Context, request rpc.Request, send func([]byte) error) ([]byte, error) {
		var scan change.Scan
		latest := table.GetLatest()
		if !latest.HasDroppedColumns() || wire.Unmarshal(request.Body, &scan) != nil || len(scan.Columns) > 0 {
			return next(ctx, request, send)
		}
		return next(ctx, request, func(body []byte) error {
			var page change.RowPage
			if err := wire.Unmarshal(body, &page); err != nil {
				return err
			}
			values := make([]*[]byte, len(page.Rows))
			for i := range page.Rows {
				values[i] = &page.Rows[i].Value
			}
			if err := clearDroppedColumns(latest, values...); err != nil {
				return err
			}
			return send(wire.Marshal(&page))
		})
	}
}

// excludesDroppedColumns reports whether a client has listed its columns, and none of them is dropped.
func excludesDroppedColumns(latest *schema.Schema, columns []int) bool {
	return len(columns) > 0 && len(latest.SelectDropped(columns)) == 0
}

// clearDroppedColumns replaces each of values by a copy without the values of dropped columns.
func clearDroppedColumns(latest *schema.Schema, values ...*[]byte) (err error) {
	patch := latest.BuildClearingPatch()
	for _, value := range values {
		if *value, err = latest.ApplyPatch(nil, *value, patch); err != nil {
			return err
		}
	}
	return nil
}
