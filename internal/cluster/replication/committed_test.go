package replication

import (
	"testing"

	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// A restoring replica repeats its request after any other error, while this one waits for the end of that restore.
func TestEntryThatOnlyTheStateHasCountsAsTruncated(t *testing.T) {
	r := &replica{host: &Host{}, group: &Group{}, log: &groupLog{firstIndex: 2}, dispatchedIndex: 1}
	r.group.applier.appliedIndex.Store(10)
	for index, expected := range map[uint64]failure.Code{10: failure.Truncated, 11: failure.Unavailable} {
		if err := r.checkCommitted(index); !failure.Is(err, expected) {
			t.Errorf("entry %d: got error %v, expected code %d", index, err, expected)
		}
	}
}
