package query

import (
	"fmt"

	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

var operatorModes = map[Operator]schema.SearchMode{
	OperatorIn: schema.SearchEquality, OperatorRange: schema.SearchRange, OperatorPrefix: schema.SearchPrefix, OperatorMatch: schema.SearchMatch,
}

// Validate returns Invalid unless the query is within the limits and uses only search modes that the schema has.
// A partition calls it on each query that it decodes.
func (q *Query) Validate(table *schema.Schema) error {
	if q.Limit < 0 || q.Limit > MaxLimit {
		return failure.New(failure.Invalid, `"limit": %d is outside 0 to %d`, q.Limit, MaxLimit)
	}
	for i := range q.Conditions {
		if err := q.Conditions[i].validate(table); err != nil {
			return failure.New(failure.Invalid, `"filter": %v`, err)
		}
	}
	if q.SortColumn != KeyOrder {
		if err := requireMode(table, q.SortColumn, schema.SearchSort); err != nil {
			return failure.New(failure.Invalid, `"sort": %v`, err)
		}
	}
	if q.After != nil && q.After.Term != nil {
		if q.SortColumn == KeyOrder {
			return errMalformedCursor
		}
		// A term is only compared. A PostgreSQL table can have times that are not valid as input.
		if width := table.Columns()[q.SortColumn].Type.Width(); width != 0 && len(q.After.Term) != width {
			return errMalformedCursor
		}
	}
	if len(q.Facets) > MaxFacetCount {
		return failure.New(failure.Invalid, `"facets": %d columns are given; the limit is %d`, len(q.Facets), MaxFacetCount)
	}
	for _, column := range q.Facets {
		if err := requireMode(table, column, schema.SearchFacet); err != nil {
			return failure.New(failure.Invalid, `"facets": %v`, err)
		}
	}
	return nil
}

func requireMode(table *schema.Schema, index int, mode schema.SearchMode) error {
	if index < 0 || index >= len(table.Columns()) {
		return fmt.Errorf("the table has no column with index %d", index)
	}
	switch column := table.Columns()[index]; {
	case len(column.Search) == 0:
		return fmt.Errorf("column %q is not indexed", column.Name)
	case !column.HasMode(mode):
		return fmt.Errorf("column %q is not indexed for %s; its search modes are %v", column.Name, mode, column.Search)
	}
	return nil
}

func (c *Condition) validate(table *schema.Schema) error {
	mode, isKnown := operatorModes[c.Operator]
	if !isKnown {
		return fmt.Errorf("unknown operator %d", c.Operator)
	}
	if err := requireMode(table, c.Column, mode); err != nil {
		return err
	}
	column := table.Columns()[c.Column]
	switch {
	case c.Operator == OperatorPrefix && (len(c.Values) != 1 || c.Values[0] == nil):
		return fmt.Errorf("the prefix of column %q is not one string", column.Name)
	case c.Operator == OperatorMatch && (len(c.Values) == 0 || len(c.Values) > MaxWordCount):
		return fmt.Errorf("the match text of column %q has %d words; expected 1 to %d", column.Name, len(c.Values), MaxWordCount)
	case len(c.Values) > MaxValueCount:
		return fmt.Errorf("column %q has a list of %d values; the limit is %d", column.Name, len(c.Values), MaxValueCount)
	}
	for _, cell := range append([][]byte{c.Lower.Cell, c.Upper.Cell}, c.Values...) {
		if cell != nil {
			if err := column.Type.ValidateCell(cell); err != nil {
				return &schema.ColumnError{Column: column.Name, Err: err}
			}
		}
	}
	return nil
}
