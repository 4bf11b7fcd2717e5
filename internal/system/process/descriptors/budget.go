// Package descriptors divides the process's limit of file descriptors, so that connections cannot take those that
// storage needs: a replica that fails to open a file has to stop.
package descriptors

import (
	"math"
	"syscall"
)

// Budget is the most descriptors that each user may hold. 3/16 of Limit are left for the files of the logs, for
// files that are being written, and for outgoing connections.
type Budget struct {
	Limit int
	// RPCConnectionCount includes RPCClientCount. The rest is reserved for other nodes.
	RPCConnectionCount, RPCClientCount int
	HTTPConnectionCount                int
	SQLClientCount                     int
}

// GetLimit returns the process's limit, which the Go runtime has raised to the hard one.
func GetLimit() int {
	limit := syscall.Rlimit{Cur: math.MaxInt32}
	// It fails only for invalid arguments.
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit)
	return int(min(limit.Cur, math.MaxInt32))
}

// GetCachedFileCount returns the number of files that each of the row store's two layers may keep open for reading.
func GetCachedFileCount() int { return GetLimit() / 16 }

// GetIndexFileCount returns the number of files that the search index may keep open for reading.
func GetIndexFileCount(hasRowStore bool) int {
	if hasRowStore {
		return GetCachedFileCount()
	}
	return 3 * GetCachedFileCount()
}

// ComputeBudget divides the limit. With prefersHTTP most of the clients' share goes to HTTP instead of RPC.
func ComputeBudget(prefersHTTP bool) Budget {
	limit := GetLimit()
	rpcClientCount, httpCount := limit/16*6, limit/16
	if prefersHTTP {
		rpcClientCount, httpCount = limit/16*2, limit/16*5
	}
	return Budget{
		Limit: limit, RPCConnectionCount: rpcClientCount + limit/16*3, RPCClientCount: rpcClientCount,
		HTTPConnectionCount: httpCount,
	}
}

// ReserveSQLClients gives a proxy's clients most of the share of RPC, which it needs little of.
func (b *Budget) ReserveSQLClients() {
	share := b.Limit / 16
	b.SQLClientCount = b.RPCConnectionCount + b.HTTPConnectionCount - share
	b.RPCConnectionCount, b.RPCClientCount, b.HTTPConnectionCount = share/2, share/4, share/2
}
