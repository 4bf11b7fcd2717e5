package priority

import (
	"errors"
	"math"
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// From Linux 6.12 on, a waking thread preempts one with a longer time slice.
const shortTimeSlice = 300 * time.Microsecond

// yieldingCoreShare leaves the write side and its clients the cores that they use at about 80,000 writes/s on 32.
const yieldingCoreShare = 7.0 / 16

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

// EnableYielding makes the process keep to a part of its cores while it does bulk work and applies no application's write.
// Processes with the same seed and cores get the same part.
func EnableYielding(seed uint32) {
	var all, part unix.CPUSet
	if unix.SchedGetaffinity(0, &all) != nil {
		return
	}
	coreCount := all.Count()
	for core, index := 0, int(seed%uint32(coreCount)); part.Count() < int(math.Ceil(yieldingCoreShare*float64(coreCount))); core++ {
		if all.IsSet(core) {
			if float64(index%coreCount) < yieldingCoreShare*float64(coreCount) {
				part.Set(core)
			}
			index++
		}
	}
	yielding.enable(func(isYielding bool) {
		cores := &all
		if isYielding {
			cores = &part
		}
		forEachThread(func(id int) { _ = unix.SchedSetaffinity(id, cores) })
	})
}

func setThreadAttributes(change func(*unix.SchedAttr)) {
	forEachThread(func(id int) {
		if attributes, err := unix.SchedGetAttr(id, 0); err == nil && attributes.Policy == unix.SCHED_NORMAL {
			change(attributes)
			_ = unix.SchedSetAttr(id, attributes, 0)
		}
	})
}

// forEachThread visits every thread, and later ones inherit what visit changes.
// Callers ignore errors, which a sandbox may return: the process is correct at any priority.
func forEachThread(visit func(id int)) {
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		if id, err := strconv.Atoi(thread.Name()); err == nil {
			visit(id)
		}
	}
}
