package backfill

import "testing"

func TestFractionOfAGrowingTableStaysThatOfTheRanges(t *testing.T) {
	tracker := progressTracker{areSinksEmpty: true}
	tracker.beginPass(1000)
	tracker.setLatestRowCount(2500)
	tracker.isFractionOfRows, tracker.progress = true, Progress{RowCount: 1000, Fraction: 0.5}
	if tracker.updateRowFraction(); tracker.progress.Fraction != 0.5 {
		t.Fatalf("Fraction is %v, expected 0.5", tracker.progress.Fraction)
	}
}
