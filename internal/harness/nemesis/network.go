package nemesis

import (
	"errors"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/cluster/rpc"
	"github.com/tablesplit/tablesplit/internal/harness/workload"
)

const forwardBufferBytes = 32 << 10

// Network is a TCP proxy in front of each node. A cut link holds its bytes, as
// TCP does while packets are lost, and delivers them when the link is restored.
type Network struct {
	isNode    map[string]bool
	listeners []net.Listener
	trigger   atomic.Pointer[trigger]
	running   sync.WaitGroup

	mutex       sync.Mutex
	changed     sync.Cond
	cuts        []*cut
	connections map[net.Conn]bool
	// handshakes are the connections that wait in holdHandshake.
	handshakes map[net.Conn]bool
	isClosed   bool
}

type cut struct {
	nodes     []string
	direction workload.Direction
}

// NewNetwork forwards each node's Address to its Listen address. Each connection takes two descriptors.
// Those beyond maxConnectionCount wait in the kernel, where they take none.
func NewNetwork(nodes []config.Node, maxConnectionCount int) (*Network, error) {
	network := &Network{isNode: map[string]bool{}, connections: map[net.Conn]bool{}, handshakes: map[net.Conn]bool{}}
	slots := make(chan struct{}, maxConnectionCount)
	network.changed.L = &network.mutex
	for _, node := range nodes {
		network.isNode[node.Name] = true
	}
	for _, node := range nodes {
		listener, err := net.Listen("tcp", node.Address)
		if err != nil {
			network.Close()
			return nil, err
		}
		network.listeners = append(network.listeners, listener)
		network.running.Go(func() {
			for {
				connection, err := listener.Accept()
				if errors.Is(err, net.ErrClosed) {
					return
				}
				if err == nil {
					slots <- struct{}{}
					network.running.Go(func() {
						network.serveConnection(connection, node)
						<-slots
					})
				}
			}
		})
	}
	return network, nil
}

// Close ends every connection.
func (n *Network) Close() {
	n.mutex.Lock()
	n.isClosed = true
	for _, listener := range n.listeners {
		_ = listener.Close()
	}
	for connection := range n.connections {
		_ = connection.Close()
	}
	n.changed.Broadcast()
	n.mutex.Unlock()
	n.running.Wait()
}

// Cut blocks the given traffic of nodes until restore is called.
func (n *Network) Cut(nodes []string, direction workload.Direction) (restore func()) {
	added := &cut{nodes: nodes, direction: direction}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.cuts = append(n.cuts, added)
	return func() {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		n.cuts = slices.DeleteFunc(n.cuts, func(other *cut) bool { return other == added })
		for connection := range n.handshakes {
			_ = connection.SetReadDeadline(time.Now()) // It fails only for a closed connection.
		}
		n.changed.Broadcast()
	}
}

// isCutLocked reports whether the link from sender to receiver is cut for the next bytes.
func (n *Network) isCutLocked(sender, receiver string, isChunk bool) bool {
	return sender != receiver && !n.isClosed && slices.ContainsFunc(n.cuts, func(c *cut) bool {
		isOutbound, isInbound := slices.Contains(c.nodes, sender), slices.Contains(c.nodes, receiver)
		switch c.direction {
		case workload.DirectionInbound:
			return isInbound
		case workload.DirectionOutbound:
			return isOutbound
		case workload.DirectionChunks:
			return isInbound && isChunk
		case workload.DirectionPeers:
			return (isInbound || isOutbound) && n.isNode[sender] && n.isNode[receiver]
		default:
			return isInbound || isOutbound
		}
	})
}

func (n *Network) waitForLink(sender, receiver string, isChunk bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for n.isCutLocked(sender, receiver, isChunk) {
		n.changed.Wait()
	}
}

// holdHandshake appends what a new connection sends to held, until its link is restored. It fails once the caller has
// given up. Every client dials a silent node again and again, so those connections must not keep their descriptors.
func (n *Network) holdHandshake(incoming net.Conn, held []byte, caller, node string) ([]byte, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.handshakes[incoming] = true
	defer delete(n.handshakes, incoming)
	for {
		if err := incoming.SetReadDeadline(time.Time{}); err != nil || !n.isCutLocked(caller, node, false) {
			return held, err
		}
		var buffer [512]byte
		n.mutex.Unlock()
		count, err := incoming.Read(buffer[:])
		n.mutex.Lock()
		if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
			return nil, err
		}
		held = append(held, buffer[:count]...)
	}
}

// trackConnection makes Close end connection, and returns the function that ends it earlier.
func (n *Network) trackConnection(connection net.Conn) func() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.connections[connection] = true; n.isClosed {
		_ = connection.Close()
	}
	return func() {
		_ = connection.Close()
		n.mutex.Lock()
		defer n.mutex.Unlock()
		delete(n.connections, connection)
	}
}

func (n *Network) serveConnection(incoming net.Conn, node config.Node) {
	defer n.trackConnection(incoming)()
	caller, preamble, err := rpc.ReadPreamble(incoming)
	if err == nil {
		preamble, err = n.holdHandshake(incoming, preamble, caller, node.Name)
	}
	if err != nil {
		return
	}
	outgoing, err := net.Dial("tcp", node.Listen)
	if err != nil {
		return
	}
	defer n.trackConnection(outgoing)()
	if _, err := outgoing.Write(preamble); err != nil {
		return
	}
	var inspectRequests, inspectReplies func([]byte)
	if n.isNode[caller] {
		inspector := &frameInspector{network: n, caller: caller, node: node.Name}
		inspectRequests, inspectReplies = rpc.NewFrameScanner(inspector.inspectRequest).Scan, rpc.NewFrameScanner(inspector.inspectReply).Scan
	}
	var replies sync.WaitGroup
	replies.Go(func() { n.forwardBytes(incoming, outgoing, node.Name, caller, inspectReplies) })
	n.forwardBytes(outgoing, incoming, caller, node.Name, inspectRequests)
	replies.Wait()
}

// forwardBytes copies one direction of a connection. Its end crosses the link like any other packet.
func (n *Network) forwardBytes(destination, source net.Conn, sender, receiver string, inspect func([]byte)) {
	defer destination.Close()
	buffer := make([]byte, forwardBufferBytes)
	for {
		count, err := source.Read(buffer)
		if err != nil {
			// The other direction may wait for its link, and would keep the descriptor until then.
			_ = source.Close()
		}
		if inspect != nil {
			inspect(buffer[:count])
		}
		n.waitForLink(sender, receiver, false)
		if _, writeErr := destination.Write(buffer[:count]); err != nil || writeErr != nil {
			return
		}
	}
}
