// Package replicationtest runs replication hosts in one process, on loopback, and injects faults into them.
package replicationtest

import (
	"cmp"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tablesplit/tablesplit/internal/cluster/replication"
	"github.com/tablesplit/tablesplit/internal/cluster/rpc"
)

// Token is accepted by every node, with all rights.
const Token = "test"

const waitTimeout = 30 * time.Second

// Options configures a Cluster. Only OpenStateMachine is required.
type Options struct {
	// NodeCount defaults to 3. The nodes are named n0, n1 and so on.
	NodeCount int
	// Groups are placed on the first ReplicaCount (default 3) nodes, with preferred leaders in rotation.
	Groups       []uint32
	ReplicaCount int
	// InMemory gives each node a file system that can drop unsynced writes and be copied.
	InMemory bool
	// OpenStateMachine keeps its files in node.FS, under node.Directory.
	OpenStateMachine func(node *Node, group *replication.Group) (replication.StateMachine, error)
	// Configure runs before each start of a host, and OnStart after it, to register handlers on node.Server.
	Configure func(node *Node, options *replication.Options)
	OnStart   func(node *Node)
}

// Cluster is a set of nodes that stops with the test.
type Cluster struct {
	Nodes []*Node
	// Pool is for clients. Cuts do not affect it.
	Pool *rpc.Pool

	t             testing.TB
	options       Options
	initialGroups map[uint32][]string
	cutLinks      sync.Map
}

// Node is one host and its disk. Its faults are injected from one goroutine at a time.
type Node struct {
	Name, Address, Directory string
	// FS is the disk. It may be replaced while the node is stopped.
	FS vfs.FS
	// Server and Pool are replaced at each start.
	Server *rpc.Server
	Pool   *rpc.Pool

	cluster  *Cluster
	host     atomic.Pointer[replication.Host]
	listener atomic.Pointer[channelListener]
}

// Start starts all nodes. It does not wait for leaders.
func Start(t testing.TB, options Options) *Cluster {
	t.Helper()
	c := &Cluster{t: t, options: options, initialGroups: map[uint32][]string{}, Pool: rpc.NewPool(rpc.PoolOptions{Caller: "client", Token: Token, AssumesLiveServers: true})}
	t.Cleanup(c.Pool.Close)
	for i := range cmp.Or(options.NodeCount, 3) {
		socket, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = socket.Close() })
		node := &Node{Name: fmt.Sprintf("n%d", i), Address: socket.Addr().String(), cluster: c}
		node.Wipe()
		c.Nodes = append(c.Nodes, node)
		go node.acceptConnections(socket)
	}
	replicaCount := min(cmp.Or(options.ReplicaCount, 3), len(c.Nodes))
	for i, group := range options.Groups {
		for j := range replicaCount {
			c.initialGroups[group] = append(c.initialGroups[group], c.Nodes[(i+j)%replicaCount].Name)
		}
	}
	t.Cleanup(func() {
		for _, node := range c.Nodes {
			node.Stop()
		}
	})
	for _, node := range c.Nodes {
		node.Start()
	}
	return c
}

// ResolveAddress returns the address of the named node, or "".
func (c *Cluster) ResolveAddress(name string) string {
	for _, node := range c.Nodes {
		if node.Name == name {
			return node.Address
		}
	}
	return ""
}

// WaitUntil polls condition, and fails the test if it does not become true.
func (c *Cluster) WaitUntil(description string, condition func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(waitTimeout); !condition(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			for _, node := range c.Nodes {
				if host := node.Host(); host != nil {
					statuses := host.Status()
					c.t.Logf("%+v", statuses[:min(len(statuses), 4)])
				}
			}
			c.t.Fatalf("timed out after %v waiting until %s", waitTimeout, description)
		}
	}
}

// WaitForLeader returns the node that leads group, and its replica, once it has confirmed a read.
func (c *Cluster) WaitForLeader(group uint32) (leader *Node, replica *replication.Group) {
	c.t.Helper()
	c.WaitUntil(fmt.Sprintf("group %d has a leader", group), func() bool {
		for _, leader = range c.Nodes {
			if replica = leader.Group(group); replica != nil && replica.IsLeader() && replica.ConfirmRead(c.t.Context()) == nil {
				return true
			}
		}
		return false
	})
	return leader, replica
}

// WaitUntilHealthy waits until each group is led by its preferred node and all its members have caught up.
func (c *Cluster) WaitUntilHealthy() {
	c.t.Helper()
	c.WaitUntil("all groups are healthy", func() bool {
		healthyCount := 0
		for _, node := range c.Nodes {
			if host := node.Host(); host != nil {
				for _, status := range host.Status() {
					if status.Recovering {
						return false
					}
					if status.IsLeader() && status.Members[0].Node == status.Node && len(status.Lagging) == 0 {
						healthyCount++
					}
				}
			}
		}
		return healthyCount == len(c.options.Groups)
	})
}

// Host returns the running host, or nil.
func (n *Node) Host() *replication.Host { return n.host.Load() }

// Group returns the node's replica of a group, or nil.
func (n *Node) Group(id uint32) *replication.Group {
	if host := n.Host(); host != nil {
		group, _ := host.Group(id)
		return group
	}
	return nil
}

// Start starts a stopped node, and fails the test on an error.
func (n *Node) Start() {
	n.cluster.t.Helper()
	if err := n.TryStart(); err != nil {
		n.cluster.t.Fatalf("start node %s: %v", n.Name, err)
	}
}

// TryStart starts a stopped node.
func (n *Node) TryStart() error {
	c := n.cluster
	n.Server = rpc.NewServer(rpc.ServerOptions{Authenticate: func(token string) (rpc.Identity, bool) {
		return rpc.Identity{Name: "test", Right: rpc.RightNode}, token == Token
	}})
	n.Pool = rpc.NewPool(rpc.PoolOptions{Caller: n.Name, Token: Token})
	options := replication.Options{
		NodeName: n.Name, Directory: n.FS.PathJoin(n.Directory, "raft"), FS: n.FS, Server: n.Server, Pool: n.Pool,
		ResolveAddress: c.ResolveAddress, InitialGroups: c.initialGroups, IsLinkIntact: n.isLinkIntact,
		OpenStateMachine: func(group *replication.Group) (replication.StateMachine, error) {
			return c.options.OpenStateMachine(n, group)
		},
		// A starved thread must not look like a slow disk.
		SlowSyncTimeout: 5 * time.Second,
		OnFatal:         func(err error) { c.t.Errorf("node %s failed: %v", n.Name, err) },
		Logger:          slog.New(slog.NewTextHandler(c.t.Output(), nil)).With("node", n.Name),
	}
	if c.options.InMemory {
		// The in-memory file system copies a whole file at each sync.
		options.SegmentBytes = 256 << 10
	}
	if c.options.Configure != nil {
		c.options.Configure(n, &options)
	}
	host, err := replication.Open(options)
	if err != nil {
		n.Pool.Close()
		return err
	}
	n.host.Store(host)
	if c.options.OnStart != nil {
		c.options.OnStart(n)
	}
	listener, server := &channelListener{connections: make(chan net.Conn), closed: make(chan struct{})}, n.Server
	n.listener.Store(listener)
	go func() { _ = server.Serve(listener) }()
	return nil
}

// Stop closes the node without handing over its leaderships. It does nothing to a stopped node.
func (n *Node) Stop() {
	if host := n.host.Swap(nil); host != nil {
		n.listener.Store(nil)
		n.Pool.Close()
		if err := host.Close(); err != nil {
			n.cluster.t.Errorf("close node %s: %v", n.Name, err)
		}
		n.Server.Close()
	}
}

// Wipe stops the node and gives it an empty disk.
func (n *Node) Wipe() {
	n.Stop()
	if n.cluster.options.InMemory {
		n.FS, n.Directory = vfs.NewCrashableMem(), "/"
	} else {
		n.FS, n.Directory = vfs.Default, n.cluster.t.TempDir()
	}
}

// CopyDisk returns the synced contents of an in-memory disk.
func (n *Node) CopyDisk() vfs.FS { return n.FS.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{}) }

// CutPower stops nodes with in-memory disks at one moment, and drops their
// unsynced writes: all of them if random is nil, and otherwise a random half of the blocks.
func (c *Cluster) CutPower(random *rand.Rand, nodes ...*Node) {
	settings := vfs.CrashCloneCfg{RNG: random}
	if random != nil {
		settings.UnsyncedDataPercent = 50
	}
	for _, node := range nodes {
		if host := node.Host(); host != nil {
			// Nothing that is synced after the copy may be acknowledged.
			node.Pool.Close()
			host.Halt()
		}
	}
	for _, node := range nodes {
		disk := node.FS.(*vfs.MemFS).CrashClone(settings)
		node.Stop()
		node.FS = disk
	}
}
