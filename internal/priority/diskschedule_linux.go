package priority

import (
	"math"
	"time"
)

// A disk at its throughput limit, as a cloud volume or a host's cache can be, stalls every request however short its queue is.
// The pacer's tasks take many seconds to end, so the pieces in flight are spaced out at once. See journal/priority.md.
const (
	// A write-back of over minStall is a stall. At most maxStall of it counts, so that one long pause has no effect.
	minStall, maxStall = 6 * time.Millisecond, 26 * time.Millisecond
	// The spacing doubles when the stalls exceed their allowance, of 1/stallAllowanceDivisor of the time, by maxStallExcess.
	stallAllowanceDivisor = 50
	maxStallExcess        = 50 * time.Millisecond
	// The spacing is per spacedBytes. It starts at 220 MB/s, is never slower than 65 MB/s, and ends below minSpacing.
	spacedBytes                          = 256 << 10
	minSpacing, firstSpacing, maxSpacing = 100 * time.Microsecond, 1200 * time.Microsecond, 4 * time.Millisecond
	spacingHalfLife                      = 1500 * time.Millisecond
	// maxScheduleLead bounds how far a time in the schedule can be ahead of the clock.
	maxScheduleLead = maxStallExcess * stallAllowanceDivisor
)

// diskSchedule spaces out the write-backs of one machine while its disk stalls. Times count from the Unix epoch.
type diskSchedule struct {
	// NextStart is the earliest start of the next write-back.
	NextStart time.Duration
	// LastStallEnd keeps a stall that several write-backs see from counting more than once.
	LastStallEnd time.Duration
	// AllowanceEnd is when the allowance will have covered the stalls so far.
	AllowanceEnd time.Duration
	// Spacing was set at SlowedAt, and has decayed since.
	Spacing, SlowedAt time.Duration
}

// isPlausible reports false after the clock has gone back, and for a torn or foreign file.
func (s *diskSchedule) isPlausible(now time.Duration) bool {
	return min(s.NextStart, s.LastStallEnd, s.AllowanceEnd, s.Spacing, s.SlowedAt) >= 0 && s.Spacing <= maxSpacing &&
		max(s.NextStart, s.AllowanceEnd) <= now+maxScheduleLead && max(s.LastStallEnd, s.SlowedAt) <= now
}

func (s *diskSchedule) getSpacing(now time.Duration) time.Duration {
	return time.Duration(float64(s.Spacing) * math.Exp2(-float64(now-s.SlowedAt)/float64(spacingHalfLife)))
}

// reserve returns how long a write-back of byteCount bytes has to wait.
func (s *diskSchedule) reserve(now time.Duration, byteCount int64) time.Duration {
	spacing := s.getSpacing(now)
	if spacing < minSpacing {
		return 0
	}
	start := max(now, s.NextStart)
	s.NextStart = start + spacing*time.Duration(byteCount)/spacedBytes
	return start - now
}

// addStall records a write-back that took duration and has just ended.
func (s *diskSchedule) addStall(now, duration time.Duration) {
	excess := min(duration, maxStall, now-s.LastStallEnd) - minStall
	if excess <= 0 {
		return
	}
	s.LastStallEnd, s.AllowanceEnd = now, max(s.AllowanceEnd, now)+excess*stallAllowanceDivisor
	if s.AllowanceEnd > now+maxScheduleLead {
		s.Spacing, s.SlowedAt, s.AllowanceEnd = min(max(2*s.getSpacing(now), firstSpacing), maxSpacing), now, now
	}
}
