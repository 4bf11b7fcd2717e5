package priority

import (
	"errors"
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// From Linux 6.12 on, a waking thread preempts one with a longer time slice.
const shortTimeSlice = 300 * time.Microsecond

// FavorProcess makes the process's threads preempt others when they wake. It gives them no larger share of the CPU.
func FavorProcess() {
	setThreadAttributes(func(attributes *unix.SchedAttr) { attributes.Runtime = uint64(shortTimeSlice) })
}

// DemoteProcess raises the process's nice value to niceValue. Only a privileged process could lower it again.
func DemoteProcess(niceValue int) {
	setThreadAttributes(func(attributes *unix.SchedAttr) { attributes.Nice = max(attributes.Nice, int32(niceValue)) })
	// The kernel may schedule each session as a group, within which alone the threads' values count.
	if session, err := unix.Getsid(0); err == nil && session == os.Getpid() {
		// It accepts one such change per 100 ms from all unprivileged processes together.
		go func() {
			for attempt := 0; attempt < 100 && errors.Is(os.WriteFile("/proc/self/autogroup", []byte(strconv.Itoa(niceValue)), 0), unix.EAGAIN); attempt++ {
				time.Sleep(100 * time.Millisecond)
			}
		}()
	}
}

// setThreadAttributes changes every thread, and later ones inherit the change.
// It ignores errors, which a sandbox may return: the process is correct at any priority.
func setThreadAttributes(change func(*unix.SchedAttr)) {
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
