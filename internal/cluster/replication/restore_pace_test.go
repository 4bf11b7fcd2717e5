package replication

import (
	"testing"
	"time"
)

// The writes add an entry per millisecond.
func TestRestoreOutrunsTheWritesDespiteOverheadAndAdmission(t *testing.T) {
	for name, test := range map[string]struct {
		overhead time.Duration
		// admittedRate is in entries per millisecond. An overdue round fetches 3.
		admittedRate    float64
		expectedOverdue bool
	}{
		"ample admission": {time.Millisecond, 2, false},
		"slow flushes":    {700 * time.Millisecond, 3, true},
		"throttled":       {time.Millisecond, 0.5, true},
	} {
		pace, backlog, wasOverdue := restorePace{roundDuration: 30 * time.Millisecond}, 1000.0, false
		for roundCount := 0; backlog > 0; roundCount++ {
			if roundCount > 100 {
				t.Fatalf("%s: the backlog is %.0f entries after %d rounds", name, backlog, roundCount)
			}
			rate, elapsed := test.admittedRate, test.overhead+pace.roundDuration
			if pace.isOverdue {
				rate, wasOverdue = 3, true
			}
			backlog = max(backlog+float64(elapsed.Milliseconds())-rate*float64(pace.roundDuration.Milliseconds()), 0)
			pace.addRound(elapsed, uint64(backlog))
		}
		if wasOverdue != test.expectedOverdue {
			t.Errorf("%s: a round bypassed admission: %t, expected %t", name, wasOverdue, test.expectedOverdue)
		}
	}
}
