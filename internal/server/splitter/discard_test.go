package splitter

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// repairingSink has unsaved writes for unsavedCallCount calls, and then returns err.
type repairingSink struct {
	change.Sink
	unsavedCallCount int
	err              error
}

func (s *repairingSink) HasUnsavedWrites(context.Context) (bool, error) {
	s.unsavedCallCount--
	return s.unsavedCallCount >= 0, s.err
}

func TestSinkIsEmptiedOnlyAfterItsLostWritesAreSaved(t *testing.T) {
	for name, test := range map[string]struct {
		sink      *repairingSink
		timeout   time.Duration
		isRefused bool
	}{
		"repair ends in time": {sink: &repairingSink{unsavedCallCount: 1}, timeout: time.Hour},
		"no repair":           {sink: &repairingSink{unsavedCallCount: 1}, isRefused: true},
		"unreadable sink":     {sink: &repairingSink{err: errors.New("the table is missing")}},
	} {
		err := requireSavedWrites(t.Context(), []change.Target{{Name: "shard/0", Sink: test.sink}}, test.timeout)
		if failure.Is(err, failure.Refused) != test.isRefused || err != nil && !test.isRefused {
			t.Errorf("%s: requireSavedWrites returned error %v, expected a refusal: %t", name, err, test.isRefused)
		}
	}
}
