package admission

import (
	"fmt"
	"io"
	"os"
)

const (
	// Each percent of steal time above minStealShare adds stealSlope percent to the target of requests.
	minStealShare, stealSlope = 0.02, 40
	// stealDecay is the weight of the earlier intervals.
	stealDecay = 0.8
)

// StealMeter measures the share of the CPU time that a hypervisor withholds from the machine. Requests are then slow
// however little background work runs, so to keep their target would only starve the work. Nil measures none.
type StealMeter struct {
	// file has the format of /proc/stat.
	file io.ReaderAt
	// The ticks are the last counters, and the sums their decayed increases.
	stealTicks, totalTicks, stealSum, totalSum float64
}

// OpenStealMeter returns nil except on Linux.
func OpenStealMeter() *StealMeter {
	file, err := os.Open("/proc/stat")
	if err != nil {
		return nil
	}
	return &StealMeter{file: file}
}

// measureTargetFactor returns how many times its target a delay may be, for the steal time of the last few calls.
func (m *StealMeter) measureTargetFactor() float64 {
	if m == nil {
		return 1
	}
	var buffer [256]byte
	var user, nice, system, idle, ioWait, irq, softIRQ, steal float64
	length, _ := m.file.ReadAt(buffer[:], 0)
	_, err := fmt.Sscan(string(buffer[:length]),
		new(string), &user, &nice, &system, &idle, &ioWait, &irq, &softIRQ, &steal)
	if err != nil {
		return 1
	}
	total := user + nice + system + idle + ioWait + irq + softIRQ + steal
	if m.totalTicks > 0 {
		m.stealSum, m.totalSum = stealDecay*m.stealSum+steal-m.stealTicks, stealDecay*m.totalSum+total-m.totalTicks
	}
	m.stealTicks, m.totalTicks = steal, total
	return 1 + stealSlope*max(m.stealSum/max(m.totalSum, 1)-minStealShare, 0)
}
