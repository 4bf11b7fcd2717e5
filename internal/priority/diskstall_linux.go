package priority

import (
	"encoding/binary"
	"os"
	"time"
)

// A disk at its throughput limit, as a cloud volume or a host's cache can be, stalls every request for tens of milliseconds
// however short its queue is. Only a lower rate ends that, and the pacer's tasks are too coarse and too late. See journal/priority.md.
const (
	// A write-back of over minStall is a stall. At most maxStall of it counts, so that one long pause means nothing.
	minStall, maxStall = 6 * time.Millisecond, 26 * time.Millisecond
	// The disk is at its limit once the stalls exceed their allowance of 1/stallAllowanceDivisor of the time by maxStallExcess.
	stallAllowanceDivisor = 10
	maxStallExcess        = 120 * time.Millisecond
	// Each piece is then followed by a pause, for limitedDuration. Trying the full rate more often would itself break the guard.
	limitedDuration = 45 * time.Second
)

var limitedPause, _ = time.ParseDuration(os.Getenv("XPAUSE"))

// stallRecord is the contents of the lock file. It is advisory, so a torn or outdated one is harmless. Times are Unix nanoseconds.
type stallRecord struct {
	// PaidAt is when the allowance will have covered the stalls so far.
	PaidAt    int64
	LimitedAt int64
}

// addWriteBack records a write-back that took duration and ended at now, and reports whether the record has changed.
func (r *stallRecord) addWriteBack(now time.Time, duration time.Duration) bool {
	if duration <= minStall {
		return false
	}
	const maxAhead = int64(maxStallExcess * stallAllowanceDivisor)
	start := now.UnixNano()
	if r.PaidAt = max(r.PaidAt, start) + int64(min(duration, maxStall)-minStall)*stallAllowanceDivisor; r.PaidAt > start+maxAhead {
		r.PaidAt, r.LimitedAt = start, start
	}
	return true
}

func (r *stallRecord) isLimited(now time.Time) bool {
	age := now.Sub(time.Unix(0, r.LimitedAt))
	return age >= 0 && age < limitedDuration
}

// pauseIfLimited is called under the lock, after a write-back that took duration.
func (l *DiskLock) pauseIfLimited(duration time.Duration) {
	if l == nil {
		return
	}
	var record stallRecord
	var buffer [16]byte
	// A new file reads as the zero record.
	_, _ = l.file.ReadAt(buffer[:], 0)
	_, _ = binary.Decode(buffer[:], binary.LittleEndian, &record)
	now := time.Now()
	if record.addWriteBack(now, duration) {
		_, _ = binary.Encode(buffer[:], binary.LittleEndian, &record)
		_, _ = l.file.WriteAt(buffer[:], 0)
	}
	if record.isLimited(now) {
		time.Sleep(limitedPause)
	}
}
