package query

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/tablesplit/tablesplit/internal/failure"
	"github.com/tablesplit/tablesplit/internal/schema"
)

// FacetCounter sums the counts of equal values of one column.
type FacetCounter struct {
	index       int
	column      schema.Column
	indexByTerm map[string]int
	counts      []FacetCount
	nullCount   int64
}

// NewFacetCounters returns a counter for each of the query's facets.
func (q *Query) NewFacetCounters(table *schema.Schema) []FacetCounter {
	counters := make([]FacetCounter, len(q.Facets))
	for i, index := range q.Facets {
		counters[i] = FacetCounter{index: index, column: table.Columns()[index], indexByTerm: map[string]int{}}
	}
	return counters
}

// Add counts rows with cell, which it does not retain. It stops taking new values once GetFacet is bound to fail.
func (c *FacetCounter) Add(cell []byte, count int64) {
	if cell == nil {
		c.nullCount += count
		return
	}
	term := NewTerm(c.column.Type, cell)
	if i, exists := c.indexByTerm[string(term)]; exists {
		c.counts[i].Count += count
		// Equal decimals can differ in scale. The shortest one represents them, whatever the order of the calls.
		if len(cell) < len(c.counts[i].Cell) {
			c.counts[i].Cell = bytes.Clone(cell)
		}
	} else if len(c.counts) <= MaxFacetValues {
		c.indexByTerm[string(term)] = len(c.counts)
		c.counts = append(c.counts, FacetCount{bytes.Clone(cell), count})
	}
}

// GetFacet returns the counts, highest first and then by value. It returns TooLarge for more than MaxFacetValues values.
func (c *FacetCounter) GetFacet() (Facet, error) {
	if len(c.counts) > MaxFacetValues {
		return Facet{}, failure.New(failure.TooLarge, "facet %q has more than %d distinct values among the matching rows; narrow the filter", c.column.Name, MaxFacetValues)
	}
	counts := slices.Clone(c.counts)
	if c.nullCount > 0 {
		counts = append(counts, FacetCount{Count: c.nullCount})
	}
	slices.SortFunc(counts, func(a, b FacetCount) int {
		if a.Count != b.Count {
			return cmp.Compare(b.Count, a.Count)
		}
		return c.column.Type.CompareCells(a.Cell, b.Cell)
	})
	return Facet{Column: c.index, Counts: counts}, nil
}

// ListFacets returns GetFacet of each counter.
func ListFacets(counters []FacetCounter) (facets []Facet, err error) {
	for i := range counters {
		facet, err := counters[i].GetFacet()
		if err != nil {
			return nil, err
		}
		facets = append(facets, facet)
	}
	return facets, nil
}
