package snapshot

import (
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// readScope says which rows a view will read. Only their tables are locked and checked, so that the cost of a read
// does not depend on the size of the group. The zero value stands for the main table.
type readScope struct {
	// keyRange is nil unless the view will visit that range.
	keyRange *change.KeyRange
	keys     [][]byte
	// hasReferences adds the reference tables, which are in no range.
	hasReferences bool
}

// listTables returns the numbers of the scope's tables, or that of the main table if there is none.
func (s readScope) listTables(group *schema.Group) (numbers []int) {
	isListed := make([]bool, len(group.Tables))
	for _, key := range s.keys {
		isListed[group.FindTable(key)] = true
	}
	for number, member := range group.Tables {
		isIncluded := isListed[number] || s.hasReferences && member.IsReference()
		if s.keyRange != nil && !member.IsReference() {
			_, isOverlapping := s.keyRange.Intersect(meta.GetKeyRange(group, number))
			isIncluded = isIncluded || isOverlapping
		}
		if isIncluded {
			numbers = append(numbers, number)
		}
	}
	if len(numbers) == 0 {
		return []int{0}
	}
	return numbers
}

// selectTable returns the view of another table in the same snapshot. The table must be in the view's scope.
func (v *view) selectTable(table *meta.Binding) *view {
	selected := *v
	selected.Binding, selected.usesKeyDirectory = table, v.usesKeyDirectory && needsKeyDirectory(v.store, table)
	return &selected
}

// visitTables calls visit for each co-located table that overlaps keyRange, in key order, with its part of keyRange.
func (v *view) visitTables(keyRange change.KeyRange, visit func(*view, change.KeyRange) error) error {
	group := v.store.Group
	for _, number := range group.ListInKeyOrder() {
		part, isOverlapping := keyRange.Intersect(meta.GetKeyRange(group, number))
		if !isOverlapping {
			continue
		}
		if err := visit(v.selectTable(v.Tables[number]), part); err != nil {
			return err
		}
	}
	return nil
}
