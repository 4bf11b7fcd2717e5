package schema

import "slices"

// WriteForm is how a write encodes the columns that it names.
type WriteForm int

// The forms of a write.
const (
	// FormValue is a whole row.
	FormValue WriteForm = iota
	// FormPatch is a patch of the named columns.
	FormPatch
	// FormReplacement is a patch of every column.
	FormReplacement
)

// EncodeJSONIdentity returns the identity of a write of object, which SetJSONObject has accepted.
//
// The identity is an encoding that no later migration changes, so that a store still recognizes a repeat of the
// write. It is nil if the write's own encoding is that identity, as it is before any migration.
func (s *Schema) EncodeJSONIdentity(object []byte, form WriteForm) []byte {
	return s.encodeIdentity(form, func(b *RowBuilder) {
		_ = VisitJSONMembers(object, func(name, value []byte) error {
			_ = b.SetJSON(s.findAnyColumn(string(name)), value) // Only a dropped column's value can be invalid.
			return nil
		})
	})
}

// EncodeValuesIdentity is EncodeJSONIdentity for values that SetValues has accepted.
func (s *Schema) EncodeValuesIdentity(values map[string]any, form WriteForm) []byte {
	return s.encodeIdentity(form, func(b *RowBuilder) {
		for name, value := range values {
			_ = b.SetValue(s.findAnyColumn(name), value)
		}
	})
}

func (s *Schema) encodeIdentity(form WriteForm, setColumns func(*RowBuilder)) []byte {
	if s.GetRevision() == 0 || len(s.dropped) == 0 && form != FormReplacement {
		return nil
	}
	builder := s.NewRowBuilder()
	setColumns(builder)
	if form == FormValue {
		return builder.AppendValue([]byte{})
	}
	if form == FormReplacement {
		for index := range s.originalCount {
			builder.isSet[index] = true
		}
	}
	return builder.AppendPatch([]byte{})
}

// findAnyColumn returns the index of a current or dropped column.
func (s *Schema) findAnyColumn(name string) int {
	if index, exists := s.indexByName[name]; exists {
		return index
	}
	return slices.IndexFunc(s.definition.Columns, func(column Column) bool { return column.Name == name })
}
