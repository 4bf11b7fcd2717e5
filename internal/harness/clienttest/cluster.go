// Package clienttest serves the row API from memory over real sockets, with a hook
// for faults, for tests of the client and of what is built on it.
package clienttest

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/client"
	"github.com/tablesplit/tablesplit/internal/cluster/routing"
	"github.com/tablesplit/tablesplit/internal/cluster/rpc"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/clusterversion"
	"github.com/tablesplit/tablesplit/internal/table/query"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// Call is a request that a node has received.
type Call struct {
	Node   string
	Group  uint32
	Method string
	Body   []byte
	// Send sends an item of a stream. A hook may wrap it.
	Send func([]byte) error
	// Serve handles the call normally.
	Serve func() ([]byte, error)
}

// Cluster is two nodes that both serve every group. All copies share one set of rows, so only ownership differs between them.
type Cluster struct {
	Schema    *schema.Schema
	Addresses []string

	mutex    sync.Mutex
	hook     func(*Call) ([]byte, error)
	lags     routing.Lags
	epochs   []uint32
	position uint64
	rows     map[string]change.Row
	receipts map[receiptKey]change.Receipt
}

// Authenticate accepts the tokens "read", "write" and "admin", each with that right.
func Authenticate(token string) (rpc.Identity, bool) {
	right, err := rpc.ParseRight(token)
	return rpc.Identity{Name: token, Right: right}, err == nil
}

// Start returns a cluster that serves until the test ends.
func Start(t testing.TB, table *schema.Schema, shardCount int) *Cluster {
	c := &Cluster{Schema: table, lags: routing.Lags{}, rows: map[string]change.Row{}, receipts: map[receiptKey]change.Receipt{}}
	var replicas []routing.Replica
	var listeners []net.Listener
	for index := range 2 {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		listeners, c.Addresses = append(listeners, listener), append(c.Addresses, listener.Addr().String())
		replicas = append(replicas, routing.Replica{Name: fmt.Sprint("node-", index), Address: listener.Addr().String()})
	}
	routes := routing.Routes{ShardCount: shardCount, SearchPartitionCount: 1, Groups: map[uint32][]routing.Replica{routing.TotalGroup: replicas, routing.SearchGroup(0): replicas}}
	routes.ClusterVersion = clusterversion.Newest
	routes.Schema, _ = json.Marshal(table.Definition()) // strings and integers always encode
	for shard := range shardCount {
		routes.Groups[routing.ShardGroup(shard)], c.epochs = replicas, append(c.epochs, change.InitialEpoch)
	}
	for index, listener := range listeners {
		server := rpc.NewServer(rpc.ServerOptions{Authenticate: Authenticate})
		server.Handle(routing.MethodRoutes, rpc.RightRead, func(context.Context, rpc.Request) ([]byte, error) { return json.Marshal(routes) })
		c.addHandler(server, replicas[index].Name, change.MethodWrite, rpc.RightWrite, c.serveWrite)
		c.addHandler(server, replicas[index].Name, change.MethodWriteBatch, rpc.RightWrite, c.serveWriteBatch)
		c.addHandler(server, replicas[index].Name, change.MethodRead, rpc.RightRead, c.serveRead)
		c.addHandler(server, replicas[index].Name, change.MethodExport, rpc.RightRead, c.serveExport)
		c.addHandler(server, replicas[index].Name, query.MethodQuery, rpc.RightRead, c.serveQuery)
		server.Handle(routing.MethodLags, rpc.RightRead, c.serveLags)
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(server.Close)
	}
	return c
}

func (c *Cluster) addHandler(server *rpc.Server, node, method string, right rpc.Right, serve func(*Call) ([]byte, error)) {
	server.HandleStream(method, right, func(_ context.Context, request rpc.Request, send func([]byte) error) ([]byte, error) {
		call := &Call{Node: node, Group: request.Group, Method: method, Body: request.Body, Send: send}
		call.Serve = func() ([]byte, error) { return serve(call) }
		c.mutex.Lock()
		hook := c.hook
		c.mutex.Unlock()
		if hook == nil {
			return call.Serve()
		}
		return hook(call)
	})
}

// Connect returns a client with the write right.
func (c *Cluster) Connect(t testing.TB, timeout time.Duration) *client.Client {
	connected, err := client.Connect(t.Context(), client.Options{Addresses: c.Addresses, Token: "write", Timeout: timeout})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(connected.Close)
	return connected
}

// SetHook makes hook handle every call, or restores normal service if it is nil.
func (c *Cluster) SetHook(hook func(*Call) ([]byte, error)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.hook = hook
}

// SetLags sets the lags that the nodes report. With nil, their request fails.
func (c *Cluster) SetLags(lags routing.Lags) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.lags = lags
}

func (c *Cluster) serveLags(context.Context, rpc.Request) ([]byte, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.lags == nil {
		return nil, errors.New("the lags are not set")
	}
	return json.Marshal(c.lags)
}

// HandOff moves the write side of shard to the other store.
func (c *Cluster) HandOff(shard int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.epochs[shard]++
}

// GetPosition returns the number of writes applied, whatever their outcome.
func (c *Cluster) GetPosition() uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.position
}

// ListRows returns the encoded values by encoded key.
func (c *Cluster) ListRows() map[string][]byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	values := map[string][]byte{}
	for key, row := range c.rows {
		values[key] = row.Value
	}
	return values
}
