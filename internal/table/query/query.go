// Package query defines a search: its JSON form, its validated form, the messages that a partition of the index
// receives and returns, and the merge of those results. docs/search.md is the reference.
//
// A term is a non-NULL cell in the form of schema.Type.AppendOrdered, so byte order is value order. A nil term is NULL.
package query

import (
	"bytes"
	"slices"
	"time"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// MethodQuery takes a Query and returns a Result. Any replica of a search group serves it.
const MethodQuery = "search.query"

// Limits of a query.
const (
	DefaultLimit      = 50
	MaxLimit          = 1000
	MaxRequestBytes   = 1 << 20
	MaxValueCount     = 1024  // in the list of one condition
	MaxWordCount      = 64    // in one match
	MaxFacetCount     = 16    // columns
	MaxFacetValues    = 10000 // distinct values of one facet among the matching rows
	maxConditionCount = 3 * schema.MaxColumnCount
)

// KeyOrder is the SortColumn of a query without a sort.
const KeyOrder = -1

// Query is a validated search. A row matches if it satisfies every condition.
// Rows are ordered by the sort column with NULL last in both directions, and then by ascending key.
type Query struct {
	Conditions []Condition
	SortColumn int
	Descending bool
	Limit      int
	// After, unless nil, leaves the rows up to and including this position out of the hits.
	After *Position
	// Facets is the columns whose values are counted.
	Facets []int
	// ExpectedColumns are those that the index holds according to the caller's schema.
	ExpectedColumns []int
}

// Operator is the kind of a Condition.
type Operator uint8

// The operators.
const (
	// OperatorIn holds if the cell equals one of Values, in which nil is NULL.
	OperatorIn Operator = iota + 1
	// OperatorRange holds if the cell is within Lower and Upper.
	OperatorRange
	// OperatorPrefix holds if the cell starts with Values[0].
	OperatorPrefix
	// OperatorMatch holds if each of Values is a word of the cell.
	OperatorMatch
)

// Condition restricts one column. Its values are cells.
type Condition struct {
	Column       int
	Operator     Operator
	Values       [][]byte
	Lower, Upper Bound
}

// Bound is one end of a range. A nil Cell is unbounded.
type Bound struct {
	Cell        []byte
	IsExclusive bool
}

// Position is a row's position in the order of a query.
type Position struct {
	// Term is that of the sort column. It is nil for NULL and for KeyOrder.
	Term []byte
	Key  []byte
}

// Hit is one matching row.
type Hit struct {
	Position
	// Value is the row's search projection.
	Value   []byte
	Version change.Version
	// ETag is set by the client, in place of a Version that has no order.
	ETag change.ETag
}

// Facet is the number of matching rows for each value of a column, NULL included.
type Facet struct {
	Column int
	Counts []FacetCount
}

// FacetCount is the number of matching rows whose cell equals Cell.
type FacetCount struct {
	Cell  []byte
	Count int64
}

// Result is the answer of one partition, or the merged answer of several.
type Result struct {
	// Total counts every matching row, also those before Query.After.
	Total int64
	// Hits is the first Query.Limit matching rows after Query.After, in order.
	Hits []Hit
	// HasMore reports whether a matching row follows Hits.
	HasMore bool
	// Facets has one entry for each of Query.Facets. A partition need not sort their counts.
	Facets []Facet
	// IsComplete is false while a shard that the query can match is not fully copied.
	IsComplete bool
	// AbsentColumns are the Query.ExpectedColumns that a partition does not hold, because of a migration.
	AbsentColumns []int
	// Lag is that of the whole index, and Group is a partition that answered. Partitions send neither.
	Lag   time.Duration
	Group uint32
}

// NewTerm returns the term of a cell. It aliases the cell for every type but decimal.
func NewTerm(columnType schema.Type, cell []byte) []byte {
	if cell == nil || columnType != schema.Decimal {
		return cell
	}
	return columnType.AppendOrdered(nil, cell)
}

// CompareTerms orders two terms of the sort column.
func (q *Query) CompareTerms(a, b []byte) int {
	switch {
	case a == nil && b == nil:
		return 0
	case a == nil:
		return 1
	case b == nil:
		return -1
	case q.Descending:
		return bytes.Compare(b, a)
	default:
		return bytes.Compare(a, b)
	}
}

// ComparePositions orders two rows.
func (q *Query) ComparePositions(a, b Position) int {
	if order := q.CompareTerms(a.Term, b.Term); order != 0 {
		return order
	}
	return bytes.Compare(a.Key, b.Key)
}

// ListShards returns the sorted shards that can hold a matching row, which an equality filter on the shard key limits.
func (q *Query) ListShards(table *schema.Schema, shardCount int) []int {
	for i := range q.Conditions {
		if condition := &q.Conditions[i]; condition.Column == table.ShardKeyColumn() && condition.Operator == OperatorIn {
			var shards []int
			for _, cell := range condition.Values {
				if cell != nil {
					shards = append(shards, table.ComputeShardOfCell(cell, shardCount))
				}
			}
			slices.Sort(shards)
			return slices.Compact(shards)
		}
	}
	return change.ListShards(shardCount, 0, 1)
}

// IsCompleteIn reports whether each of shards that state holds is fully copied. It gives Result.IsComplete.
func IsCompleteIn(state *change.State, shards []int) bool {
	return !slices.ContainsFunc(shards, func(number int) bool {
		shard := state.FindShard(number)
		return shard != nil && !shard.IsComplete()
	})
}
