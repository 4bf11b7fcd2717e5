package localcluster

import (
	"errors"
	"math/rand/v2"
	"net"
	"strconv"
)

// The ports lie below the ephemeral range of Linux and macOS, so that no outgoing
// connection takes the port of a node that is down.
const (
	firstPort      = 10240
	portBlockSize  = 64
	portBlockCount = (32768 - firstPort) / portBlockSize
)

// portAllocator takes ports from blocks that are wholly unused. It listens on the
// first port of each block, which keeps other local clusters out of the block
// while its nodes are starting or down.
type portAllocator struct {
	reservations []net.Listener
	next         int
}

func (a *portAllocator) allocateAddress() (string, error) {
	if a.next%portBlockSize == 0 && !a.reserveBlock() {
		return "", errors.New("no block of loopback ports from 10240 to 32767 is free")
	}
	a.next++
	return formatAddress(a.next - 1), nil
}

func (a *portAllocator) reserveBlock() bool {
	for _, block := range rand.Perm(portBlockCount) {
		base := firstPort + block*portBlockSize
		reservation, err := net.Listen("tcp", formatAddress(base))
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

func arePortsFree(start, end int) bool {
	for port := start; port < end; port++ {
		listener, err := net.Listen("tcp", formatAddress(port))
		if err != nil || listener.Close() != nil {
			return false
		}
	}
	return true
}

func (a *portAllocator) release() {
	for _, reservation := range a.reservations {
		_ = reservation.Close()
	}
	a.reservations = nil
}

func formatAddress(port int) string { return "127.0.0.1:" + strconv.Itoa(port) }
