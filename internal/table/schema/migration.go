package schema

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
)

// Migration is one change of a Schema. A column keeps its index for good, also after it is dropped.
// The parts apply in the order of the fields.
type Migration struct {
	// Search replaces the search modes of the named columns.
	Search  map[string][]SearchMode `json:"search,omitempty"`
	Dropped []string                `json:"dropped,omitempty"`
	// Added has the new columns. Every existing row has a new column's default.
	Added []Column `json:"added,omitempty"`
}

// IsEmpty reports whether the migration changes nothing.
func (m *Migration) IsEmpty() bool { return len(m.Search)+len(m.Dropped)+len(m.Added) == 0 }

// IsDropped reports whether a migration has dropped the column at index. Stored rows may still have its values.
func (s *Schema) IsDropped(index int) bool { return s.dropped[index] }

// IsAdded reports whether a migration has added the column at index.
func (s *Schema) IsAdded(index int) bool { return index >= s.originalCount }

// isDroppedName reports whether name, which no current column has, is that of a dropped one.
func (s *Schema) isDroppedName(name string) bool {
	for index := range s.dropped {
		if s.definition.Columns[index].Name == name {
			return true
		}
	}
	return false
}

// ApplyMigration returns the next revision of s. It does not change the result of GetLatest.
func (s *Schema) ApplyMigration(migration Migration) (*Schema, error) {
	next := &Schema{
		definition: s.definition, originalCount: s.originalCount, dropped: map[int]bool{}, lineage: s.lineage,
		migrations: append(slices.Clip(s.migrations), migration),
	}
	maps.Copy(next.dropped, s.dropped)
	next.definition.Columns = slices.Concat(s.definition.Columns, migration.Added)
	for _, name := range slices.Concat(slices.Sorted(maps.Keys(migration.Search)), migration.Dropped) {
		if _, exists := s.indexByName[name]; !exists {
			return nil, fmt.Errorf("table %q has no column %q", s.definition.Table, name)
		}
	}
	for name, modes := range migration.Search {
		next.definition.Columns[s.indexByName[name]].Search = modes
	}
	for _, name := range migration.Dropped {
		next.dropped[s.indexByName[name]] = true
	}
	if err := next.indexDefinition(); err != nil {
		return nil, err
	}
	return next, nil
}

// PlanMigration returns the Migration that gives s the columns of target, in any order.
// It returns an error for a change that would need every row to be rewritten.
func (s *Schema) PlanMigration(target Definition) (migration Migration, err error) {
	next, err := New(target)
	if err != nil {
		return migration, err
	}
	current := s.definition
	if target.Table != current.Table || !slices.Equal(target.PrimaryKey, current.PrimaryKey) ||
		target.ShardKey != current.ShardKey || cmp.Or(target.MaxRowBytes, current.MaxRowBytes) != current.MaxRowBytes {
		return migration, fmt.Errorf("a migration must keep table %q, primary_key %v, shard_key %q and max_row_bytes %d",
			current.Table, current.PrimaryKey, current.ShardKey, current.MaxRowBytes)
	}
	for _, column := range s.Definition().Columns {
		if _, isKept := next.indexByName[column.Name]; !isKept {
			migration.Dropped = append(migration.Dropped, column.Name)
		}
	}
	for targetIndex, column := range target.Columns {
		switch index, exists := s.indexByName[column.Name]; {
		case !exists && s.isDroppedName(column.Name):
			// A writer that has missed both migrations would store its values in the dropped column.
			return migration, fmt.Errorf("a migration has dropped a column %q: give the new one another name", column.Name)
		case !exists:
			migration.Added = append(migration.Added, column)
		case column.Type != current.Columns[index].Type:
			return migration, fmt.Errorf("column %q has type %s, which a migration cannot change to %s",
				column.Name, current.Columns[index].Type, column.Type)
		case !s.isDefault(index, next.defaults[targetIndex]):
			return migration, fmt.Errorf("column %q has the default %s, which a migration cannot change",
				column.Name, column.Type.AppendJSON(nil, s.defaults[index]))
		case !slices.Equal(sortModes(column.Search), sortModes(current.Columns[index].Search)):
			if migration.Search == nil {
				migration.Search = map[string][]SearchMode{}
			}
			migration.Search[column.Name] = column.Search
		}
	}
	// A renamed or misspelled column looks like this, and would lose its values.
	if len(migration.Dropped) > 0 && len(migration.Added) > 0 {
		return migration, fmt.Errorf("the schema drops column %q and adds column %q. A migration cannot rename a column: "+
			"to drop one and add another, run two migrations", migration.Dropped[0], migration.Added[0].Name)
	}
	return migration, nil
}

func sortModes(modes []SearchMode) []SearchMode {
	return slices.Compact(slices.Sorted(slices.Values(modes)))
}

func parseDefault(column Column) ([]byte, error) {
	if column.Default == nil {
		return nil, nil
	}
	sign := map[string]int{"infinity": 1, "-infinity": -1}[*column.Default]
	if cell := column.Type.EncodeInfinity(sign); sign != 0 && cell != nil {
		return slices.Clip(cell), nil
	}
	cell, err := column.Type.ParseText([]byte{}, []byte(*column.Default))
	return slices.Clip(bytes.Clone(cell)), err
}
