package schema

import "fmt"

// ListShownColumns returns the indexes of the columns that a reader of a table shows, or with isProjection, of the index.
func (s *Schema) ListShownColumns(isProjection bool) (columns []int) {
	for index := range s.definition.Columns {
		if s.isShown(index, isProjection) {
			columns = append(columns, index)
		}
	}
	return columns
}

func (s *Schema) isShown(index int, isProjection bool) bool {
	return !s.IsDropped(index) && (!isProjection || s.IsProjected(index))
}

// CheckShownColumns returns an error unless a copy with schema s stores columns, which ListShownColumns has returned for
// any revision. The reader would otherwise show NULL for a value that the copy does not store.
func (s *Schema) CheckShownColumns(columns []int, isProjection bool) error {
	for _, index := range columns {
		switch {
		case index < 0 || index >= len(s.definition.Columns):
			return fmt.Errorf("the migration that adds column %d has not reached this copy yet", index+1)
		case !s.isShown(index, isProjection):
			return fmt.Errorf("a migration has changed column %q, which this copy does not store",
				s.definition.Columns[index].Name)
		}
	}
	return nil
}

// SelectDropped returns those of indexes whose columns a migration has dropped.
func (s *Schema) SelectDropped(indexes []int) (dropped []int) {
	for _, index := range indexes {
		if s.IsDropped(index) {
			dropped = append(dropped, index)
		}
	}
	return dropped
}

// HasDroppedColumns reports whether a migration has dropped any column.
func (s *Schema) HasDroppedColumns() bool { return len(s.dropped) > 0 }

// BuildClearingPatch returns a patch that sets the dropped columns to NULL.
func (s *Schema) BuildClearingPatch() []byte {
	cells, isSet := make([][]byte, len(s.widths)), make([]bool, len(s.widths))
	for index := range s.dropped {
		isSet[index] = true
	}
	return s.AppendPatch(nil, cells, isSet)
}
