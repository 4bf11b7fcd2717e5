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

type processUsage struct {
	role         string
	cpuSeconds   float64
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
	for _, pid := range children {
		if child, ok := readProcessUsage(pid); ok {
			usage.cpuSeconds += child.cpuSeconds
		}
	}
	kibibytes, _ := strconv.ParseInt(strings.Fields(peak)[0], 10, 64)
	usage.peakRSSBytes = kibibytes << 10
	return usage, true
}

// sampleProcesses returns the CPU seconds that each role has used so far.
func (m *monitor) sampleProcesses() map[string]float64 {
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
	cpuSeconds := map[string]float64{}
	for _, usage := range m.usage {
		cpuSeconds[usage.role] += usage.cpuSeconds
	}
	return cpuSeconds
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
