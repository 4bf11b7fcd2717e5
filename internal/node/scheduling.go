package node

import (
	"context"
	"net"
	"path/filepath"
	"runtime"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tablesplit/tablesplit/internal/config"
	"github.com/tablesplit/tablesplit/internal/priority"
)

// journal/priority.md has the measurements behind these values.
const (
	// The nice values of nodes that share a machine with the total table, which takes every write while the copy runs.
	sinkNiceValue, splitterNiceValue = 5, 8
	// GOMAXPROCS does not fall below these counts, so that a burst finds idle processors.
	minSourceProcessorCount, minProcessorCount = 4, 2
	// The total table's leader must work off the backlog of a slow sync within a few milliseconds, so it gets more headroom.
	maxSourceUtilization, maxUtilization = 0.7, 0.88
	// A node may use bulkShareCount times its even share of a machine's cores for bulk work.
	bulkShareCount = 3
	// A disk writes diskQueueBytes in about 2 ms.
	diskQueueBytes       = 2 << 20
	minDiskQueueBytes    = 128 << 10
	sourceDiskShareCount = 4
	// The nodes of a machine together have up to chunkPieceCount pieces of chunks in the disk's queue.
	chunkPieceCount, chunkPieceBytes = 4, 256 << 10
)

// configureScheduling favors the nodes that the application's writes wait for.
func (n *node) configureScheduling() {
	neighbors, isSource := n.listNeighbors(), n.self.HasRole(config.RoleSource)
	processors, slotCount := priority.ProcessorOptions{MinCount: minProcessorCount, MaxUtilization: maxUtilization}, min(bulkShareCount*runtime.NumCPU()/len(neighbors), runtime.NumCPU())
	if hasRowStore(n.self) || n.self.HasRole(config.RoleSearch) {
		// A verify reads all replicas at once, and would otherwise take every core in bursts.
		slotCount /= 2
	}
	// A machine with fewer cores than nodes is soon saturated. A demoted node would then lose its leaderships and never catch up.
	favorsSource := len(neighbors) <= runtime.NumCPU() && slices.ContainsFunc(neighbors, func(node config.Node) bool { return node.HasRole(config.RoleSource) })
	if favorsSource && slices.ContainsFunc(neighbors, func(node config.Node) bool { return node.HasRole(config.RoleShard) }) {
		priority.EnableYielding()
	}
	switch {
	case isSource:
		priority.FavorProcess()
		processors = priority.ProcessorOptions{MinCount: minSourceProcessorCount, MaxUtilization: maxSourceUtilization}
	case !favorsSource || n.self.HasRole(config.RoleController) || n.self.HasRole(config.RoleGateway):
	case n.self.HasRole(config.RoleShard) || n.self.HasRole(config.RoleSearch):
		priority.DemoteProcess(sinkNiceValue)
	default:
		priority.DemoteProcess(splitterNiceValue)
	}
	priority.LimitBulkWork(max(slotCount, 1))
	n.startLoop(func(ctx context.Context) { priority.AdjustProcessors(ctx, processors) })
}

// getDiskQueueBytes returns the node's share of the bulk writes that its machine's disk may have queued.
func (n *node) getDiskQueueBytes() int {
	share := max(diskQueueBytes/len(n.listNeighbors())/minDiskQueueBytes, 1) * minDiskQueueBytes
	if n.self.HasRole(config.RoleSource) {
		// A busy disk serves the nodes in turn, and writes stall if the total table's flushes fall behind.
		share *= sourceDiskShareCount
	}
	return min(share, diskQueueBytes/2)
}

// newChunkFS returns the file system for chunks. Flushes have another, because they must keep up with the streams whatever the copy does.
func (n *node) newChunkFS() vfs.FS {
	neighbors := n.listNeighbors()
	if len(neighbors) == 1 {
		return priority.NewPacedFS(vfs.Default, n.getDiskQueueBytes(), nil)
	}
	index := slices.IndexFunc(neighbors, func(node config.Node) bool { return node.Name == n.self.Name })
	return priority.NewPacedFS(vfs.Default, chunkPieceBytes, priority.OpenDiskLock(filepath.Join(filepath.Dir(n.directory), "disk.lock"), index%chunkPieceCount))
}

// listNeighbors returns the nodes on this machine, this one included.
func (n *node) listNeighbors() []config.Node {
	return slices.DeleteFunc(slices.Clone(n.cluster.Nodes), func(node config.Node) bool {
		return node.Host != n.self.Host || getHostName(node.Address) != getHostName(n.self.Address)
	})
}

func getHostName(address string) string {
	host, _, _ := net.SplitHostPort(address)
	return host
}
