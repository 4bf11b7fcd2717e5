package history

import (
	"testing"
	"time"
)

// Each history is an anomaly on one clock, because one operation precedes another by gap.
func TestClockErrorAppliesOnlyBetweenMachines(t *testing.T) {
	const clockError = 10
	addHit := func(r *recorder, called time.Duration, value Value, position uint64) {
		r.addRead(SearchIndex, called, called+1, value, position).Kind = Hit
	}
	for _, test := range []struct {
		name        string
		expected    AnomalyKind
		isTolerated bool
		record      func(r *recorder, gap time.Duration) []Handoff
	}{
		{"a stale read on the key's own machine", NotLinearizable, false, func(r *recorder, gap time.Duration) []Handoff {
			r.addWrite(Put, 99, 100, OK, 10)
			r.addRead(Owner, 100+gap, 101+gap, Value{}, preloadedPosition)
			return nil
		}},
		{"a hit before its write", PhantomWrite, true, func(r *recorder, gap time.Duration) []Handoff {
			r.addWrite(Put, 101+gap, 102+gap, OK, 10)
			addHit(r, 100, Value{1, 1}, 10)
			return nil
		}},
		{"a hit after a newer read", BackwardRead, true, func(r *recorder, gap time.Duration) []Handoff {
			r.addWrite(Put, 1, 2, OK, 10)
			r.addRead(SearchIndex, 99, 100, Value{1, 1}, 10)
			addHit(r, 100+gap, Value{}, preloadedPosition)
			return nil
		}},
		{"a write on the old side after a cutover", TwoWriteSides, true, func(r *recorder, gap time.Duration) []Handoff {
			r.addWrite(Put, 100+gap, 101+gap, OK, 10)
			return []Handoff{{Shards: []int{0}, To: Shards, Called: 90, Returned: 100}}
		}},
		{"a write in an old epoch after another key's in a new one", TwoWriteSides, true, func(r *recorder, gap time.Duration) []Handoff {
			r.addWrite(Put, 99, 100, OK, 10).Version = NewVersion(2, 10)
			r.addWrite(Put, 100+gap, 101+gap, OK, 11).Key = 1
			return []Handoff{{Shards: []int{0}, To: Shards, Called: 90, Returned: never}}
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			for _, gap := range []time.Duration{clockError, clockError + 1} {
				var r recorder
				var anomalies Anomalies
				table, expected := testTable, test.expected
				table.ClockError = clockError
				if test.isTolerated && gap <= clockError {
					expected = ""
				}
				Check(&r.log, table, test.record(&r, gap), &anomalies)
				requireKinds(t, &anomalies, expected)
			}
		})
	}
}
