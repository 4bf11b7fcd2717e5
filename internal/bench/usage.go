package bench

import (
	"fmt"
	"os"
	"strconv"
	"strings"

	"github.com/tablesplit/tablesplit/internal/localcluster"
)

const (
	// clockTicksPerSecond is Linux's USER_HZ.
	clockTicksPerSecond = 100
	// generatorRole is the load generator, which is this process, in the figures per role.
	generatorRole = "bench"
)

// resourceUsage is what one or more processes have consumed.
type resourceUsage struct {
	cpuSeconds float64
	// diskBytes were written to storage, or are in the page cache and will be.
	diskBytes int64
}

func (u resourceUsage) add(other resourceUsage) resourceUsage {
	return resourceUsage{u.cpuSeconds + other.cpuSeconds, u.diskBytes + other.diskBytes}
}

func (u resourceUsage) subtract(other resourceUsage) resourceUsage {
	return resourceUsage{u.cpuSeconds - other.cpuSeconds, u.diskBytes - other.diskBytes}
}

func (u resourceUsage) divideByWrites(writeCount int64) WriteCost {
	if writeCount == 0 {
		return WriteCost{}
	}
	return WriteCost{u.cpuSeconds * 1e6 / float64(writeCount), float64(u.diskBytes) / float64(writeCount)}
}

type usageByRole map[string]resourceUsage

// sumNodesSince returns what all roles except the load generator have used since an earlier sample.
func (u usageByRole) sumNodesSince(earlier usageByRole) (sum resourceUsage) {
	for role, usage := range u {
		if role != generatorRole {
			sum = sum.add(usage.subtract(earlier[role]))
		}
	}
	return sum
}

type processUsage struct {
	resourceUsage
	role         string
	peakRSSBytes int64
}

// readProcessUsage reads /proc. It returns false for a process that has exited, and on other systems than Linux.
func readProcessUsage(pid int) (usage processUsage, ok bool) {
	stat, statErr := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	status, statusErr := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	// After the command name, fields 11 to 14 are the user and system times of the process and of its exited children.
	fields := strings.Fields(string(stat[strings.LastIndexByte(string(stat), ')')+1:]))
	_, peak, hasPeak := strings.Cut(string(status), "VmHWM:")
	if statErr != nil || statusErr != nil || len(fields) < 15 || !hasPeak {
		return usage, false
	}
	// A PostgreSQL server works in its children. This process's children are the nodes, which are counted by themselves.
	times, children := fields[11:15], localcluster.ListChildren(pid)
	if pid == os.Getpid() {
		times, children = times[:2], nil
	}
	for _, field := range times {
		ticks, _ := strconv.ParseFloat(field, 64)
		usage.cpuSeconds += ticks / clockTicksPerSecond
	}
	usage.diskBytes = readDiskBytes(pid)
	for _, pid := range children {
		if child, ok := readProcessUsage(pid); ok {
			usage.resourceUsage = usage.add(child.resourceUsage)
		}
	}
	kibibytes, _ := strconv.ParseInt(strings.Fields(peak)[0], 10, 64)
	usage.peakRSSBytes = kibibytes << 10
	return usage, true
}

// readDiskBytes covers a process and its exited children. It leaves out files that were deleted before their writeback.
func readDiskBytes(pid int) int64 {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/io", pid))
	counters := map[string]int64{}
	for line := range strings.Lines(string(text)) {
		name, value, _ := strings.Cut(strings.TrimSpace(line), ": ")
		counters[name], _ = strconv.ParseInt(value, 10, 64)
	}
	return counters["write_bytes"] - counters["cancelled_write_bytes"]
}

// sampleProcesses returns what each role has used so far.
func (m *monitor) sampleProcesses() usageByRole {
	roles := map[int]string{os.Getpid(): generatorRole}
	if m.run.local != nil {
		for _, node := range m.run.local.ListNodes() {
			roles[node.PID] = strings.Join(node.Roles, "+")
		}
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for pid, role := range roles {
		if usage, ok := readProcessUsage(pid); ok {
			usage.role = role
			m.usage[pid] = usage
		}
	}
	sums := usageByRole{}
	for _, usage := range m.usage {
		sums[usage.role] = sums[usage.role].add(usage.resourceUsage)
	}
	return sums
}

// getPeakRSS returns the highest resident memory of any process of each role.
func (m *monitor) getPeakRSS() map[string]int64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	peaks := map[string]int64{}
	for _, usage := range m.usage {
		peaks[usage.role] = max(peaks[usage.role], usage.peakRSSBytes)
	}
	return peaks
}
