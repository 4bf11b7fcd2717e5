package priority

import (
	"os"
	"path/filepath"
	"testing"
	"time"
)

const scheduleStart = 1000 * time.Hour

// addStalls adds stallCount stalls of 20 ms, each seen by four write-backs, and returns the time of the last.
func addStalls(schedule *diskSchedule, now time.Duration, stallCount int, interval time.Duration) time.Duration {
	for range stallCount {
		now += interval
		for range 4 {
			schedule.addStall(now, 20*time.Millisecond)
		}
	}
	return now
}

func TestOccasionalStallsDoNotSpaceWriteBacks(t *testing.T) {
	var schedule diskSchedule
	schedule.addStall(scheduleStart, time.Second)
	now := addStalls(&schedule, scheduleStart, 100, time.Second)
	if schedule.reserve(now, spacedBytes); schedule.Spacing != 0 || schedule.reserve(now, spacedBytes) != 0 {
		t.Fatalf("the schedule is %+v, expected no spacing", schedule)
	}
}

func TestFrequentStallsSpaceWriteBacksUntilTheyEnd(t *testing.T) {
	var schedule diskSchedule
	now := addStalls(&schedule, scheduleStart, 50, 30*time.Millisecond)
	first, second, third := schedule.reserve(now, spacedBytes), schedule.reserve(now, spacedBytes/2), schedule.reserve(now, spacedBytes)
	if first != 0 || second < maxSpacing*9/10 || second > maxSpacing || third != second+second/2 {
		t.Fatalf("the delays are %v, %v and %v, expected 0, about %v, and half as much again", first, second, third, maxSpacing)
	}
	now += 6 * spacingHalfLife
	if schedule.reserve(now, spacedBytes); schedule.reserve(now, spacedBytes) != 0 {
		t.Fatalf("write-backs are still spaced %v after the last stall", 6*spacingHalfLife)
	}
}

func TestScheduleIsSharedAndResetIfImplausible(t *testing.T) {
	path := filepath.Join(t.TempDir(), "lock")
	writer, reader := OpenDiskLock(path, 0), OpenDiskLock(path, 1)
	expectSpacing := func(cause string, expected time.Duration) {
		t.Helper()
		reader.updateSchedule(func(schedule *diskSchedule, _ time.Duration) {
			if schedule.Spacing != expected {
				t.Errorf("the schedule %s is %+v, expected a spacing of %v", cause, *schedule, expected)
			}
		})
	}
	writer.updateSchedule(func(schedule *diskSchedule, _ time.Duration) { schedule.Spacing = maxSpacing })
	expectSpacing("of another lock", maxSpacing)
	writer.updateSchedule(func(schedule *diskSchedule, now time.Duration) { schedule.NextStart = now + time.Hour })
	expectSpacing("after the clock went back", 0)
	if err := os.WriteFile(path, []byte("this file holds text where a schedule was expected"), 0o600); err != nil {
		t.Fatal(err)
	}
	expectSpacing("of a foreign file", 0)
}
