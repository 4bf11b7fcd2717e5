package transfer

import (
	"fmt"
	"slices"
)

// maxNoteCount bounds the notes of an input whose every row has other unknown columns.
const maxNoteCount = 50

// noteSet keeps the first occurrence of each note. It is not safe for concurrent use.
type noteSet struct{ notes []note }

// note has a format with one %q or %s for its subject.
type note struct {
	line            int
	format, subject string
}

func (s *noteSet) add(line int, format, subject string) {
	isSame := func(other note) bool { return other.format == format && other.subject == subject }
	if len(s.notes) < maxNoteCount && !slices.ContainsFunc(s.notes, isSame) {
		s.notes = append(s.notes, note{line, format, subject})
	}
}

func (s *noteSet) merge(other *noteSet) {
	for _, added := range other.notes {
		s.add(added.line, added.format, added.subject)
	}
}

func (s *noteSet) list() []string {
	texts := make([]string, len(s.notes))
	for index, listed := range s.notes {
		texts[index] = fmt.Sprintf("line %d: %s", listed.line, fmt.Sprintf(listed.format, listed.subject))
	}
	return texts
}
