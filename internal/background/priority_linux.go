package background

import (
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// niceValue leaves a thread about a tenth of a contested core, so that work progresses on a saturated machine.
	niceValue = 10
	// From Linux 6.12 on, a waking thread preempts one with a longer time slice.
	timeSlice      = 20 * time.Millisecond
	shortTimeSlice = 300 * time.Microsecond
)

// lowerThreadPriority ignores errors, which a sandbox may return: the work is then correct at the normal priority.
func lowerThreadPriority() {
	_ = unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_BATCH, Nice: niceValue, Runtime: uint64(timeSlice)}, 0)
}

// FavorProcess makes the process's threads preempt others when they wake. It gives them no larger share of the CPU.
func FavorProcess() {
	setProcessAttributes(func(a *unix.SchedAttr) { a.Runtime = uint64(shortTimeSlice) })
}

// DemoteProcess lowers the priority of the process to between that of others and that of Run.
func DemoteProcess() {
	setProcessAttributes(func(a *unix.SchedAttr) { a.Nice, a.Runtime = max(a.Nice, niceValue/2), uint64(timeSlice/2) })
}

// setProcessAttributes changes every thread. Later threads inherit the change.
func setProcessAttributes(change func(*unix.SchedAttr)) {
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		if id, err := strconv.Atoi(thread.Name()); err == nil {
			if attributes, err := unix.SchedGetAttr(id, 0); err == nil && attributes.Policy == unix.SCHED_NORMAL {
				change(attributes)
				_ = unix.SchedSetAttr(id, attributes, 0)
			}
		}
	}
}
