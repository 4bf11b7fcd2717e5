package bench

import (
	"fmt"
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/tablesplit/tablesplit/internal/cli/localcluster"
)

const (
	// clockTicksPerSecond is Linux's USER_HZ.
	clockTicksPerSecond = 100
	// generatorRole is the load generator, which is this process, in the figures per role.
	generatorRole = "bench"
)

// usageSample is what has been used up to some instant.
type usageSample struct {
	cpuSecondsByRole map[string]float64
	// diskBytes were written to the device of a local cluster.
	diskBytes int64
}

// nodeUsage is what all nodes together used in some interval.
type nodeUsage struct {
	cpuSeconds float64
	diskBytes  int64
}

func (s usageSample) sumNodesSince(earlier usageSample) nodeUsage {
	sum := nodeUsage{diskBytes: s.diskBytes - earlier.diskBytes}
	for role, seconds := range s.cpuSecondsByRole {
		if role != generatorRole {
			sum.cpuSeconds += seconds - earlier.cpuSecondsByRole[role]
		}
	}
	return sum
}

func (u nodeUsage) add(other nodeUsage) nodeUsage {
	return nodeUsage{u.cpuSeconds + other.cpuSeconds, u.diskBytes + other.diskBytes}
}

func (u nodeUsage) divideByWrites(writeCount int64) WriteCost {
	if writeCount == 0 {
		return WriteCost{}
	}
	return WriteCost{u.cpuSeconds * 1e6 / float64(writeCount), float64(u.diskBytes) / float64(writeCount)}
}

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

// readDiskBytes returns the bytes that all processes have written to the block device of path, or 0 if it has none.
// The counters of a process are no use: a small write to a large folio of the page cache counts as the whole folio.
func readDiskBytes(path string) int64 {
	const writtenSectorsField, sectorBytes = 6, 512
	var file unix.Stat_t
	if unix.Stat(path, &file) != nil {
		return 0
	}
	device := uint64(file.Dev) //nolint:unconvert // The type depends on the platform.
	text, _ := os.ReadFile(fmt.Sprintf("/sys/dev/block/%d:%d/stat", unix.Major(device), unix.Minor(device)))
	fields := strings.Fields(string(text))
	if len(fields) <= writtenSectorsField {
		return 0
	}
	sectorCount, _ := strconv.ParseInt(fields[writtenSectorsField], 10, 64)
	return sectorCount * sectorBytes
}

// sampleProcesses returns what has been used so far.
func (m *monitor) sampleProcesses() usageSample {
	sample := usageSample{cpuSecondsByRole: map[string]float64{}}
	roles := map[int]string{os.Getpid(): generatorRole}
	if m.run.local != nil {
		sample.diskBytes = readDiskBytes(m.run.config.Path)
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
	for _, usage := range m.usage {
		sample.cpuSecondsByRole[usage.role] += usage.cpuSeconds
	}
	return sample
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
