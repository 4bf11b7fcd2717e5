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
func FavorProcess() { FavorChild(os.Getpid()) }

// FavorChild is FavorProcess for the process with the given id, and for those that it starts afterward.
func FavorChild(pid int) {
	setThreadAttributes(pid, func(attributes *unix.SchedAttr) { attributes.Runtime = uint64(shortTimeSlice) })
}

// DemoteChild makes the process with the given id, and those that it starts afterward, give up their cores whenever
// another thread wakes. Unlike a nice value, that also makes the kernel wake other threads on those cores.
func DemoteChild(pid int) {
	// The second pass finds the threads that a new process has started during the first.
	for range 2 {
		setThreadAttributes(pid, func(attributes *unix.SchedAttr) { attributes.Policy = unix.SCHED_IDLE })
	}
}

// DemoteProcess raises the process's nice value to niceValue. Only a privileged process could lower it again.
func DemoteProcess(niceValue int) {
	setThreadAttributes(os.Getpid(), func(attributes *unix.SchedAttr) {
		attributes.Nice = max(attributes.Nice, int32(niceValue))
	})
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

// setThreadAttributes changes every thread of a process, and later ones inherit the change.
// It ignores errors, which a sandbox may return: the process is correct at any priority.
func setThreadAttributes(pid int, change func(*unix.SchedAttr)) {
	threads, _ := os.ReadDir("/proc/" + strconv.Itoa(pid) + "/task")
	for _, thread := range threads {
		if id, err := strconv.Atoi(thread.Name()); err == nil {
			if attributes, err := unix.SchedGetAttr(id, 0); err == nil && attributes.Policy == unix.SCHED_NORMAL {
				change(attributes)
				_ = unix.SchedSetAttr(id, attributes, 0)
			}
		}
	}
}
