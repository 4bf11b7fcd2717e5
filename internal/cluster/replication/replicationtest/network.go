package replicationtest

import (
	"bytes"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tablesplit/tablesplit/internal/cluster/rpc"
)

type link struct{ from, to string }

// Cut holds back everything that node from sends to node to, until Heal.
func (c *Cluster) Cut(from, to *Node) { c.cutLinks.Store(link{from.Name, to.Name}, true) }

// Isolate cuts node off from all other nodes, in both directions. Clients still reach it.
func (c *Cluster) Isolate(node *Node) {
	for _, other := range c.Nodes {
		c.Cut(node, other)
		c.Cut(other, node)
	}
}

// Heal restores all links.
func (c *Cluster) Heal() { c.cutLinks.Clear() }

func (c *Cluster) isCut(direction link) bool {
	_, isCut := c.cutLinks.Load(direction)
	return isCut
}

// isLinkIntact reports whether the named node runs, and neither direction between it and n is cut.
func (n *Node) isLinkIntact(name string) bool {
	c := n.cluster
	isRunning := slices.ContainsFunc(c.Nodes, func(other *Node) bool { return other.Name == name && other.Host() != nil })
	return isRunning && !c.isCut(link{n.Name, name}) && !c.isCut(link{name, n.Name})
}

// acceptConnections keeps the node's port for the life of the cluster, and passes connections to its current server.
func (n *Node) acceptConnections(socket net.Listener) {
	for {
		conn, err := socket.Accept()
		if err != nil {
			return
		}
		go func() {
			caller, preamble, err := rpc.ReadPreamble(conn)
			current := n.listener.Load()
			if err != nil || current == nil {
				_ = conn.Close()
				return
			}
			wrapped := &linkConn{Conn: conn, node: n, caller: caller, reader: io.MultiReader(bytes.NewReader(preamble), conn)}
			select {
			case current.connections <- wrapped:
			case <-current.closed:
				_ = conn.Close()
			}
		}()
	}
}

type channelListener struct {
	connections chan net.Conn
	closed      chan struct{}
	closeOnce   sync.Once
}

func (l *channelListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.connections:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *channelListener) Close() error {
	l.closeOnce.Do(func() { close(l.closed) })
	return nil
}

func (l *channelListener) Addr() net.Addr { return &net.TCPAddr{} }

// linkConn is the server side of a connection. It stalls each direction while that is cut.
type linkConn struct {
	net.Conn
	node     *Node
	caller   string
	reader   io.Reader
	isClosed atomic.Bool
}

func (c *linkConn) waitForLink(direction link) error {
	for !c.isClosed.Load() {
		if !c.node.cluster.isCut(direction) {
			return nil
		}
		time.Sleep(5 * time.Millisecond)
	}
	return net.ErrClosed
}

func (c *linkConn) Read(data []byte) (int, error) {
	count, err := c.reader.Read(data)
	if linkErr := c.waitForLink(link{c.caller, c.node.Name}); linkErr != nil {
		return 0, linkErr
	}
	return count, err
}

func (c *linkConn) Write(data []byte) (int, error) {
	if err := c.waitForLink(link{c.node.Name, c.caller}); err != nil {
		return 0, err
	}
	return c.Conn.Write(data)
}

func (c *linkConn) Close() error {
	c.isClosed.Store(true)
	return c.Conn.Close()
}
