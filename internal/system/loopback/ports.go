// Package loopback allocates ports that another process binds later, or again after a restart.
package loopback

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"strconv"
)

const (
	firstPort      = 10240
	portBlockSize  = 64
	portBlockCount = (1<<16 - firstPort) / portBlockSize
)

// PortAllocator takes ports from blocks that are wholly unused. It listens on the
// first port of each block, which keeps other allocators out of the block
// while its servers are starting or down.
type PortAllocator struct {
	reservations []net.Listener
	next         int
}

// AllocatePort returns a new port.
func (a *PortAllocator) AllocatePort() (int, error) {
	if a.next%portBlockSize == 0 && !a.reserveBlock() {
		return 0, errors.New("no block of loopback ports from 10240 is free and outside the ephemeral range")
	}
	a.next++
	return a.next - 1, nil
}

// AllocateAddress returns a new loopback host:port.
func (a *PortAllocator) AllocateAddress() (string, error) {
	port, err := a.AllocatePort()
	return FormatAddress(port), err
}

func (a *PortAllocator) reserveBlock() bool {
	lowest, highest := readEphemeralRange()
	for _, block := range rand.Perm(portBlockCount) {
		base := firstPort + block*portBlockSize
		// An outgoing connection could take an ephemeral port while its node is down.
		if base+portBlockSize > lowest && base <= highest {
			continue
		}
		reservation, err := net.Listen("tcp", FormatAddress(base))
		if err != nil {
			continue
		}
		if arePortsFree(base+1, base+portBlockSize) {
			a.reservations, a.next = append(a.reservations, reservation), base+1
			return true
		}
		_ = reservation.Close()
	}
	return false
}

// readEphemeralRange returns Linux's range, or else one that covers the defaults of other systems.
// If Linux's range leaves no block, it returns the latter too, so that a cluster can still start.
func readEphemeralRange() (lowest, highest int) {
	text, err := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range")
	if err == nil {
		_, err = fmt.Sscan(string(text), &lowest, &highest)
	}
	const minSparePorts = 16 * portBlockSize
	if err != nil || lowest < firstPort+minSparePorts && highest >= 1<<16-minSparePorts {
		return 1 << 15, 1<<16 - 1
	}
	return lowest, highest
}

func arePortsFree(start, end int) bool {
	for port := start; port < end; port++ {
		listener, err := net.Listen("tcp", FormatAddress(port))
		if err != nil || listener.Close() != nil {
			return false
		}
	}
	return true
}

// Release ends the reservation of the blocks.
func (a *PortAllocator) Release() {
	for _, reservation := range a.reservations {
		_ = reservation.Close()
	}
	a.reservations = nil
}

// FormatAddress returns the loopback host:port.
func FormatAddress(port int) string { return "127.0.0.1:" + strconv.Itoa(port) }
