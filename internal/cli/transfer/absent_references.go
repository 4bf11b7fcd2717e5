package transfer

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tablesplit/tablesplit/client"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// lookupConcurrency limits the concurrent calls of ImportOptions.HasRow.
const lookupConcurrency = 16

// findAbsentReferences returns the indexes of the rows that reference a primary key which is neither in the table nor in
// one of the remaining rows. The result only saves requests, and can be incomplete: the store decides whether a row is bad.
func (p *postponedRows) findAbsentReferences(ctx context.Context, rows []client.EncodedRow) (isFound map[int]bool) {
	if p.describeTable == nil || p.hasRow == nil {
		return nil
	}
	rowCountByKey, indexesByReference := map[string]int{}, map[string][]int{}
	for index, row := range rows {
		rowCountByKey[string(row.Key)]++
		for _, reference := range p.describeTable().SelfReferences {
			if key := encodeReferencedKey(p.writers.destination.Schema(), row, reference); key != "" {
				indexesByReference[key] = append(indexesByReference[key], index)
			}
		}
	}
	var keys []string
	for key := range indexesByReference {
		if rowCountByKey[key] == 0 {
			keys = append(keys, key)
		}
	}
	isFound = map[int]bool{}
	for len(keys) > 0 {
		absentKeys := p.selectAbsentKeys(ctx, keys)
		keys = nil
		for _, absentKey := range absentKeys {
			for _, index := range indexesByReference[absentKey] {
				if isFound[index] {
					continue
				}
				isFound[index] = true
				key := string(rows[index].Key)
				if rowCountByKey[key]--; rowCountByKey[key] == 0 && indexesByReference[key] != nil {
					keys = append(keys, key)
				}
			}
		}
	}
	return isFound
}

// selectAbsentKeys returns the keys that the table does not have, as far as they are known at the first error.
func (p *postponedRows) selectAbsentKeys(ctx context.Context, keys []string) (absentKeys []string) {
	var mutex sync.Mutex
	lookups, ctx := errgroup.WithContext(ctx)
	lookups.SetLimit(lookupConcurrency)
	for _, key := range keys {
		lookups.Go(func() error {
			exists, err := p.hasRow(ctx, []byte(key))
			if err == nil && !exists {
				mutex.Lock()
				defer mutex.Unlock()
				absentKeys = append(absentKeys, key)
			}
			return err
		})
	}
	_ = lookups.Wait() // The next write reports a store that has failed.
	return absentKeys
}

// encodeReferencedKey returns the primary key that row references, or "" for a NULL or a reference to other columns.
func encodeReferencedKey(table *schema.Schema, row client.EncodedRow, reference change.SelfReference) string {
	cells, err := table.DecodeCells(nil, row.Key, row.Value)
	if err != nil || len(reference.Columns) != len(table.KeyColumns()) {
		return ""
	}
	columns, keyCells := table.Columns(), make([][]byte, len(cells))
	for _, keyIndex := range table.KeyColumns() {
		position := slices.Index(reference.ReferencedColumns, columns[keyIndex].Name)
		if position < 0 {
			return ""
		}
		index, exists := table.ColumnIndex(reference.Columns[position])
		if !exists || cells[index] == nil || columns[index].Type != columns[keyIndex].Type || slices.Contains(row.OmittedColumns, index) {
			return ""
		}
		keyCells[keyIndex] = cells[index]
	}
	return string(table.AppendKey(nil, keyCells))
}
