package query

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// FacetCounter sums the counts of equal values of one column.
type FacetCounter struct {
	index       int
	column      schema.Column
	indexByTerm map[string]int
	counts      []FacetCount
	nullCount   int64
	termBytes   int
	// successors has, for each of counts, the index that was last added after it, and previous is the last index added.
	// Each segment adds mostly the same values in the same order, so this predicts a value without a map lookup.
	successors []int
	previous   int
}

// NewFacetCounters returns a counter for each of the query's facets.
func (q *Query) NewFacetCounters(table *schema.Schema) []FacetCounter {
	counters := make([]FacetCounter, len(q.Facets))
	for i, index := range q.Facets {
		counters[i] = FacetCounter{index: index, column: table.Columns()[index], indexByTerm: map[string]int{}}
	}
	return counters
}

// ReserveValues prepares an empty counter for about valueCount values.
func (c *FacetCounter) ReserveValues(valueCount int) {
	if valueCount = min(valueCount, MaxFacetValues) + 1; len(c.counts) == 0 {
		c.indexByTerm = make(map[string]int, valueCount)
		c.counts, c.successors = make([]FacetCount, 0, valueCount), make([]int, 0, valueCount)
	}
}

// Add counts rows with cell, which it does not retain. It stops taking new values once ListFacets is bound to fail.
func (c *FacetCounter) Add(cell []byte, count int64) {
	if cell == nil {
		c.nullCount += count
		return
	}
	if len(c.counts) > 0 {
		if next := c.successors[c.previous]; bytes.Equal(c.counts[next].Cell, cell) {
			c.counts[next].Count += count
			c.previous = next
			return
		}
	}
	term := NewTerm(c.column.Type, cell)
	i, exists := c.indexByTerm[string(term)]
	if !exists {
		if i = len(c.counts); i > MaxFacetValues || c.termBytes > MaxResultBytes {
			return
		}
		c.termBytes += len(term)
		c.indexByTerm[string(term)] = i
		c.counts, c.successors = append(c.counts, FacetCount{}), append(c.successors, 0)
	}
	// Equal decimals can differ in scale. The shortest one represents them, whatever the order of the calls.
	if c.counts[i].Count += count; !exists || len(cell) < len(c.counts[i].Cell) {
		c.counts[i].Cell = bytes.Clone(cell)
	}
	c.successors[c.previous], c.previous = i, i
}

// Merge adds the counts of other.
func (c *FacetCounter) Merge(other *FacetCounter) {
	c.nullCount += other.nullCount
	for _, count := range other.counts {
		c.Add(count.Cell, count.Count)
	}
}

// ListUnsortedFacets ends the counters, and returns their counts, or TooLarge beyond MaxFacetValues or
// MaxResultBytes.
func ListUnsortedFacets(counters []FacetCounter) (facets []Facet, err error) {
	termBytes := 0
	for _, c := range counters {
		if termBytes += c.termBytes; termBytes > MaxResultBytes {
			return nil, failure.New(failure.TooLarge, "the facets' values have more than %d bytes; narrow the filter", MaxResultBytes)
		}
		if len(c.counts) > MaxFacetValues {
			return nil, failure.New(failure.TooLarge,
				"facet %q has more than %d distinct values among the matching rows; narrow the filter",
				c.column.Name, MaxFacetValues)
		}
		if c.nullCount > 0 {
			c.counts = append(c.counts, FacetCount{Count: c.nullCount})
		}
		facets = append(facets, Facet{Column: c.index, Counts: c.counts})
	}
	return facets, nil
}

// ListFacets is ListUnsortedFacets with the highest counts first, and equal ones by value.
func ListFacets(counters []FacetCounter) ([]Facet, error) {
	facets, err := ListUnsortedFacets(counters)
	for i, facet := range facets {
		slices.SortFunc(facet.Counts, func(a, b FacetCount) int {
			if a.Count != b.Count {
				return cmp.Compare(b.Count, a.Count)
			}
			return counters[i].column.Type.CompareCells(a.Cell, b.Cell)
		})
	}
	return facets, err
}
