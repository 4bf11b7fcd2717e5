//go:build linux

package main

import (
	"fmt"
	"slices"
	"strings"
	"sync"
)

// column is a string column outside the key.
type column struct {
	name         string
	defaultValue any
	isIndexed    bool
	// isMigrating means that a response may or may not have the column, and that no request sets it.
	isMigrating bool
}

// row has the columns that writes have set, each to a string or nil. A nil row is absent.
type row map[*column]any

// table is the schema that clients expect. Each request holds mutex for reading.
type table struct {
	mutex   sync.RWMutex
	columns []*column
}

// newTable has 63 columns with the key, so that migrations cross the 64 columns that a delta can name.
func newTable() *table {
	t := &table{columns: []*column{{name: "padding"}, {name: "state", isIndexed: true}}}
	for index := range 59 {
		t.columns = append(t.columns, &column{name: fmt.Sprint("c", index), isIndexed: index == 0})
	}
	return t
}

// formatSchema returns the schema file, without the omitted columns.
func (t *table) formatSchema(omitted ...*column) string {
	var text strings.Builder
	text.WriteString("table: ledger\nprimary_key: [id, tenant]\nshard_key: tenant\ncolumns:\n" +
		"  - {name: id, type: int64}\n  - {name: tenant, type: int64, search: [equality]}\n")
	for _, c := range t.columns {
		if slices.Contains(omitted, c) {
			continue
		}
		fmt.Fprintf(&text, "  - {name: %s, type: string", c.name)
		if c.defaultValue != nil {
			fmt.Fprint(&text, ", default: ", c.defaultValue)
		}
		if c.isIndexed {
			text.WriteString(", search: [equality, facet]")
		}
		text.WriteString("}\n")
	}
	return text.String()
}

// runExclusively calls action while no request is in progress.
func (t *table) runExclusively(action func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	action()
}

// compareRow returns the first difference between expected and the row that copyName returned.
func (t *table) compareRow(expected row, actual map[string]any, copyName string) error {
	knownCount := 2
	for _, c := range t.columns {
		value, isReturned := actual[c.name]
		if !isReturned && (c.isMigrating || copyName == "search" && !c.isIndexed) {
			continue
		}
		expectedValue, isSet := expected[c]
		if !isSet {
			expectedValue = c.defaultValue
		}
		if knownCount++; !isReturned || value != expectedValue {
			return fmt.Errorf("column %s is %.40v (returned: %t), expected %.40v", c.name, value, isReturned, expectedValue)
		}
	}
	if len(actual) != knownCount {
		return fmt.Errorf("the row has %d columns, expected %d", len(actual), knownCount)
	}
	return nil
}
