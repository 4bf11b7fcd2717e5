package splitter

import (
	"fmt"

	"github.com/tablesplit/tablesplit/internal/server/admin"
)

func addProblem(status *admin.Status, format string, args ...any) {
	status.Problems = append(status.Problems, fmt.Sprintf(format, args...))
}

// problemSet lists one problem of each kind with a count of the others, since one dead node affects many stores alike.
type problemSet struct {
	kinds []problemKind
}

type problemKind struct {
	format, firstText string
	otherCount        int
}

// add takes problems with the same format to be of one kind.
func (s *problemSet) add(format string, args ...any) {
	for i := range s.kinds {
		if s.kinds[i].format == format {
			s.kinds[i].otherCount++
			return
		}
	}
	s.kinds = append(s.kinds, problemKind{format: format, firstText: fmt.Sprintf(format, args...)})
}

func (s *problemSet) appendTo(status *admin.Status) {
	for _, kind := range s.kinds {
		if kind.otherCount == 0 {
			addProblem(status, "%s", kind.firstText)
		} else {
			addProblem(status, "%s (and %d more of this kind)", kind.firstText, kind.otherCount)
		}
	}
}
