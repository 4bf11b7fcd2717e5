package node

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/cluster/rpc"
	"github.com/tablesplit/tablesplit/internal/system/admission"
	"github.com/tablesplit/tablesplit/internal/system/process/priority"
)

const methodPollAdmission = "node.poll_admission"

// journal/priority.md, journal/admission.md and journal/core-budget.md have the measurements behind these values.
const (
	// The nice values of nodes that share a machine with the total table, which takes every write while the copy runs.
	sinkNiceValue, splitterNiceValue = 5, 8
	// GOMAXPROCS does not fall below these counts, so that a burst finds idle processors.
	minSourceProcessorCount, minProcessorCount = 4, 2
	// The total table's leader must work off the backlog of a slow sync within milliseconds, so it gets more headroom.
	maxSourceUtilization, maxUtilization = 0.7, 0.88
	// A proxy's cost per statement falls as its processors get busier. See journal/proxy-speed.md.
	maxProxyUtilization = 0.8
	// diskWaitProcessorCount is about the lookups that wait for the disk at a time.
	diskWaitProcessorCount = 4
	// A node may use bulkShareCount times its even share of a machine's cores for background work.
	bulkShareCount = 3
	// While a machine serves the application, the bulk work of all its nodes gets 1/bulkCoreDivisor of its cores.
	bulkCoreDivisor, minBulkCoreCount = 3, 2
	// The round trips to remotePeerCount machines tell this machine's network queue from another's.
	remotePeerCount = 2
	// A disk writes diskQueueBytes in about 2 ms.
	diskQueueBytes       = 2 << 20
	minDiskQueueBytes    = 128 << 10
	sourceDiskShareCount = 4
	// The nodes of a machine together have up to chunkPieceCount pieces of chunks in the disk's queue.
	chunkPieceCount, chunkPieceBytes = 4, 256 << 10
	// Scans read ahead into this fraction of the budget.
	readaheadDivisor, maxReadaheadBytes = 32, 32 << 20
)

// configureScheduling favors the nodes that the application's writes wait for.
func (n *node) configureScheduling() {
	// A proxy carries the application's statements, and never waits for a disk.
	if isProxyOnly(n.self) {
		priority.FavorProcess()
		processors := priority.ProcessorOptions{MinCount: minProcessorCount, MaxUtilization: maxProxyUtilization}
		n.startLoop(func(ctx context.Context) { priority.AdjustProcessors(ctx, processors) })
		return
	}
	neighbors := n.listNeighbors()
	processors := priority.ProcessorOptions{MinCount: minProcessorCount, MaxUtilization: maxUtilization}
	// A machine with fewer cores than nodes is soon saturated. A demoted node would then lose its leaderships.
	favorsSource := len(neighbors) <= admission.GetCoreCount() && slices.ContainsFunc(neighbors, isSource)
	switch {
	case isSource(*n.self):
		priority.FavorProcess()
		processors = priority.ProcessorOptions{MinCount: minSourceProcessorCount, MaxUtilization: maxSourceUtilization}
	case !favorsSource || n.self.HasRole(config.RoleController) || n.self.HasRole(config.RoleGateway):
	case n.self.HasRole(config.RoleShard) || n.self.HasRole(config.RoleSearch):
		priority.DemoteProcess(sinkNiceValue)
	default:
		priority.DemoteProcess(splitterNiceValue)
	}
	// A goroutine that reads from the disk holds its processor without using a core. So a node that has its machine
	// to itself gets more processors than cores, unless those would exhaust a CPU quota.
	if n.hasMachineToItself() {
		if coreCount := admission.GetCoreCount(); coreCount == runtime.NumCPU() && os.Getenv("GOMAXPROCS") == "" {
			runtime.GOMAXPROCS(coreCount + diskWaitProcessorCount)
		}
		return
	}
	n.startLoop(func(ctx context.Context) { priority.AdjustProcessors(ctx, processors) })
}

// startAdmission makes the process's background work yield to the application.
func (n *node) startAdmission() error {
	coreCount := admission.GetCoreCount()
	slotCount := min(bulkShareCount*coreCount/len(n.listNeighbors()), coreCount)
	if hasRowStore(n.self) || n.self.HasRole(config.RoleSearch) {
		// A verify reads all replicas at once, and would otherwise take every core in bursts.
		// A single slot would make one slow core the limit of every task.
		slotCount = max(slotCount/2, min(slotCount, coreCount/2, 2))
	}
	controller := admission.NewController(admission.Options{
		SlotCount: slotCount, CoreBudget: n.openCoreBudget(), OnSlotUse: priority.AddBulkWork,
		Peers: listAdmissionPeers(n.cluster.Nodes, *n.self, n.pollAdmission), StealMeter: admission.OpenStealMeter(),
	})
	n.server.HandleAsync(methodPollAdmission, rpc.RightNode, func(request rpc.Request, reply func([]byte, error)) {
		reply(controller.ServePoll(request.Body), nil)
	})
	n.startLoop(controller.Run)
	admission.Install(controller)
	n.addCloser(func() { admission.Install(nil) })
	return n.metrics.Register(controller)
}

// openCoreBudget returns nil for a node that has its machine to itself, where its slots are the bound.
func (n *node) openCoreBudget() *admission.CoreBudget {
	if n.hasMachineToItself() {
		return nil
	}
	coreCount := max(admission.GetCoreCount()/bulkCoreDivisor, minBulkCoreCount)
	return admission.OpenCoreBudget(filepath.Join(filepath.Dir(n.directory), "cores.lock"), coreCount)
}

func (n *node) pollAdmission(ctx context.Context, name string, request []byte) ([]byte, error) {
	return n.pool.Call(ctx, n.controller.ResolveAddress(name), 0, methodPollAdmission, request)
}

// listAdmissionPeers returns the row stores whose requests self can delay, and row stores on other machines until
// remotePeerCount of the peers are remote. A shard's replicas need not poll each other, since each leads other shards.
func listAdmissionPeers(
	nodes []config.Node, self config.Node, poll func(ctx context.Context, name string, request []byte) ([]byte, error),
) (peers []admission.Peer) {
	// Each node starts after itself, so that the polls spread over the cluster.
	index := slices.IndexFunc(nodes, func(node config.Node) bool { return node.Name == self.Name })
	others, remoteCount := slices.Concat(nodes[index+1:], nodes[:index]), 0
	for _, addsAffected := range []bool{true, false} {
		for _, other := range others {
			isRemote := !sharesMachine(self, other)
			isAffected := !isRemote || isSource(self) && isSource(other)
			if !hasRowStore(&other) || isAffected != addsAffected ||
				!isAffected && (isSource(other) || remoteCount >= remotePeerCount) {
				continue
			}
			if isRemote {
				remoteCount++
			}
			peers = append(peers, admission.Peer{
				IsAffected: isAffected, IsRemote: isRemote,
				Call: func(ctx context.Context, request []byte) ([]byte, error) {
					return poll(ctx, other.Name, request)
				},
			})
		}
	}
	return peers
}

func isSource(node config.Node) bool { return node.HasRole(config.RoleSource) }

// getDiskQueueBytes returns the node's share of the background writes that its machine's disk may have queued.
func (n *node) getDiskQueueBytes() int {
	share := max(diskQueueBytes/len(n.listNeighbors())/minDiskQueueBytes, 1) * minDiskQueueBytes
	if isSource(*n.self) {
		// A busy disk serves the nodes in turn, and writes stall if the total table's flushes fall behind.
		share *= sourceDiskShareCount
	}
	return min(share, diskQueueBytes/2)
}

// newEngineFS returns the file system of the row store and the index.
func (n *node) newEngineFS() vfs.FS {
	paced := admission.NewPacedFS(vfs.Default, n.getDiskQueueBytes(), nil)
	return admission.NewReadaheadFS(paced, int(min(n.memory.total/readaheadDivisor, maxReadaheadBytes)))
}

// newChunkFS returns the file system for chunks. Flushes have another, because they must keep up with the streams.
func (n *node) newChunkFS() vfs.FS {
	neighbors := n.listNeighbors()
	if len(neighbors) == 1 {
		return admission.NewPacedFS(vfs.Default, n.getDiskQueueBytes(), nil)
	}
	index := slices.IndexFunc(neighbors, func(node config.Node) bool { return node.Name == n.self.Name })
	lock := admission.OpenDiskLock(filepath.Join(filepath.Dir(n.directory), "disk.lock"), index%chunkPieceCount)
	return admission.NewPacedFS(vfs.Default, chunkPieceBytes, lock)
}

// listNeighbors returns the nodes on this machine, this one included.
func (n *node) listNeighbors() []config.Node {
	return slices.DeleteFunc(slices.Clone(n.cluster.Nodes), func(node config.Node) bool {
		return !sharesMachine(*n.self, node)
	})
}

// hasMachineToItself ignores the neighbors that handle no rows, such as a controller.
func (n *node) hasMachineToItself() bool {
	return !slices.ContainsFunc(n.listNeighbors(), func(node config.Node) bool {
		return node.Name != n.self.Name && node.CountMemoryShares() > 0
	})
}

func sharesMachine(a, b config.Node) bool {
	return a.Host == b.Host && getHostName(a.Address) == getHostName(b.Address)
}

func getHostName(address string) string {
	host, _, _ := net.SplitHostPort(address)
	return host
}
