package change

import "github.com/tablesplit/tablesplit/internal/protocol/failure"

// isOrphaned reports whether the store is an index with rows of a split that no table remembers.
func (s *State) isOrphaned() bool {
	return s.Self == NoLog && len(s.Shards) > 0 && s.Shards[0].Recovery.IsBlank
}

// NewOrphanError returns the error for an orphaned copy with the given name.
func NewOrphanError(code failure.Code, name string) error {
	return failure.New(code, "%s is from a split that no table remembers, and may have the last copy of rows that the "+
		"source lacks: restore the source, or export that copy and discard it with `tablesplit abort`", name)
}

// CheckExport is CheckCaughtUp for an export, which may read an orphaned index.
func (s *State) CheckExport(shards ...int) error {
	if s.isOrphaned() {
		return nil
	}
	return s.CheckCaughtUp(shards...)
}
