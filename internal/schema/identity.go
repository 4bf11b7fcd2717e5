package schema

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
			s.setOldestColumn(string(name), func(index int) error { return b.SetJSON(index, value) })
			return nil
		})
	})
}

// EncodeValuesIdentity is EncodeJSONIdentity for values that SetValues has accepted.
func (s *Schema) EncodeValuesIdentity(values map[string]any, form WriteForm) []byte {
	return s.encodeIdentity(form, func(b *RowBuilder) {
		for name, value := range values {
			s.setOldestColumn(name, func(index int) error { return b.SetValue(index, value) })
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

// setOldestColumn calls setCell for each column that has had name, until the type of one accepts the value.
func (s *Schema) setOldestColumn(name string, setCell func(index int) error) {
	for index := range s.definition.Columns {
		if s.definition.Columns[index].Name == name && setCell(index) == nil {
			return
		}
	}
}
