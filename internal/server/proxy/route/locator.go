package route

import (
	"cmp"
	"slices"
)

// locator is a set of a table's columns whose values determine the shard of a row: they equal the shard key, or the
// unique key targetColumns of a row of target that has the same shard key.
type locator struct {
	columns []*Column
	// target is nil for the shard key.
	target        *Table
	targetColumns []*Column
	// isOwn marks a unique key of the table itself, which says nothing about a row that is being inserted.
	isOwn bool
}

// hasSameTarget reports whether equal values of the two locators imply the same shard.
func (l locator) hasSameTarget(other locator) bool {
	return l.target == other.target && slices.Equal(l.targetColumns, other.targetColumns)
}

// getRank orders locators by the cost of their lookups.
func (l locator) getRank() int {
	if l.target == nil {
		return 0
	}
	rank := 2 * len(l.columns)
	if !l.isOwn {
		rank++
	}
	if slices.ContainsFunc(l.columns, func(column *Column) bool { return column.Type == OtherType }) {
		rank += 100
	}
	return rank
}

func (c *Catalog) listLocators(table *Table) []locator {
	locators := c.collectLocators(table, nil)
	slices.SortStableFunc(locators, func(a, b locator) int { return cmp.Compare(a.getRank(), b.getRank()) })
	return locators
}

// collectLocators follows foreign keys to the tables that are not in path. Only columns in the foreign keys of path
// matter further up, so a foreign key is followed only if it lies within the last one.
func (c *Catalog) collectLocators(table *Table, path []*ForeignKey) (locators []locator) {
	if table.ShardKey == "" {
		return nil
	}
	if key := table.GetColumn(table.ShardKey); key != nil {
		locators = append(locators, locator{columns: []*Column{key}})
	}
	for _, key := range table.UniqueKeys {
		if columns := table.getColumns(key.Columns); columns != nil && !slices.Contains(key.Columns, table.ShardKey) {
			locators = append(locators, locator{columns, table, columns, true})
		}
	}
	for i := range table.ForeignKeys {
		key := &table.ForeignKeys[i]
		isRelevant := len(path) == 0 || slices.ContainsFunc(key.Columns, func(name string) bool {
			return name != table.ShardKey && slices.Contains(path[len(path)-1].ParentColumns, name)
		})
		parent := c.tables[key.Parent]
		if parent == nil || !isRelevant || slices.Contains(path, key) {
			continue
		}
		for _, inherited := range c.collectLocators(parent, append(slices.Clip(path), key)) {
			if columns := table.mapColumns(key, inherited.columns); columns != nil {
				locators = append(locators, locator{columns, inherited.target, inherited.targetColumns, false})
			}
		}
	}
	return locators
}

// mapColumns returns the columns of key that equal parentColumns whenever they are not NULL, or nil.
func (t *Table) mapColumns(key *ForeignKey, parentColumns []*Column) []*Column {
	var names []string
	for _, parentColumn := range parentColumns {
		index := slices.Index(key.ParentColumns, parentColumn.Name)
		if index < 0 {
			return nil
		}
		if column := t.GetColumn(key.Columns[index]); column == nil || column.Type != parentColumn.Type {
			return nil
		}
		names = append(names, key.Columns[index])
	}
	// A NULL in any other column of the key would switch its check off.
	for _, column := range t.getColumns(key.Columns) {
		if !column.IsNotNull && column.Name != t.ShardKey && !slices.Contains(names, column.Name) {
			return nil
		}
	}
	return t.getColumns(names)
}

// getColumns returns nil if a column is missing.
func (t *Table) getColumns(names []string) []*Column {
	columns := make([]*Column, len(names))
	for i, name := range names {
		if columns[i] = t.GetColumn(name); columns[i] == nil {
			return nil
		}
	}
	return columns
}
