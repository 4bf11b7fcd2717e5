package background

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// niceValue leaves a thread about a tenth of a contested core, so that work progresses on a saturated machine.
	niceValue = 10
	// From Linux 6.12 on, a waking thread preempts one with a longer time slice.
	timeSlice = 20 * time.Millisecond
)

// lowerThreadPriority ignores errors, which a sandbox may return: the work is then correct at the normal priority.
func lowerThreadPriority() {
	switch os.Getenv("XPRIO") {
	case "idle":
		_ = unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_IDLE}, 0)
		return
	case "none":
		return
	}
	_ = unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_BATCH, Nice: niceValue, Runtime: uint64(timeSlice)}, 0)
}
