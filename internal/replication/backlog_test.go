package replication

import "testing"

func TestOnlyAGrowingBacklogBypassesAdmission(t *testing.T) {
	var trend backlogTrend
	for i, round := range []struct {
		entryCount uint64
		expected   bool
	}{{0, false}, {0, false}, {900, false}, {800, false}, {850, true}, {850, true}, {300, false}, {0, false}} {
		if trend.addRound(round.entryCount); trend.isGrowing != round.expected {
			t.Errorf("isGrowing is %t after round %d, with %d entries left", trend.isGrowing, i, round.entryCount)
		}
	}
}
