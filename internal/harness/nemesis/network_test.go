package nemesis

import (
	"bytes"
	"context"
	"net"
	"os"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/cluster/rpc"
	"github.com/tablesplit/tablesplit/internal/harness/workload"
)

// blockedDuration is how long a blocked message is awaited. A slow machine can only hide a failure, not cause one.
const blockedDuration = 100 * time.Millisecond

func listenOnLoopback(t *testing.T) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	return listener
}

func TestCutsHoldTrafficUntilRestored(t *testing.T) {
	for _, test := range []struct {
		direction              workload.Direction
		caller, method         string
		isReceived, isReturned bool
	}{
		{workload.DirectionBoth, "client", "echo", false, false},
		{workload.DirectionInbound, "peer", "echo", false, false},
		{workload.DirectionOutbound, "peer", "echo", true, false},
		{workload.DirectionPeers, "peer", "echo", false, false},
		{workload.DirectionPeers, "client", "echo", true, true},
		{workload.DirectionChunks, "peer", "echo", true, true},
		{workload.DirectionChunks, "peer", "store.chunk", false, false},
	} {
		t.Run(string(test.direction)+"-"+test.caller+"-"+test.method, func(t *testing.T) {
			received, returned := make(chan struct{}, 1), make(chan struct{}, 1)
			server := rpc.NewServer(rpc.ServerOptions{Authenticate: func(string) (rpc.Identity, bool) { return rpc.Identity{Right: rpc.RightNode}, true }})
			server.Handle("warm-up", rpc.RightRead, func(context.Context, rpc.Request) ([]byte, error) { return nil, nil })
			server.Handle(test.method, rpc.RightRead, func(_ context.Context, request rpc.Request) ([]byte, error) {
				received <- struct{}{}
				return request.Body, nil
			})
			listener := listenOnLoopback(t)
			go func() { _ = server.Serve(listener) }()
			defer server.Close()
			network, err := NewNetwork([]config.Node{
				{Name: "target", Address: "127.0.0.1:0", Listen: listener.Addr().String()}, {Name: "peer", Address: "127.0.0.1:0"},
			}, 10)
			if err != nil {
				t.Fatal(err)
			}
			defer network.Close()
			pool, address := rpc.NewPool(rpc.PoolOptions{Caller: test.caller}), network.listeners[0].Addr().String()
			defer pool.Close()
			if _, err := pool.Call(t.Context(), address, 0, "warm-up", make([]byte, 100<<10)); err != nil {
				t.Fatal(err)
			}

			restore := network.Cut([]string{"target"}, test.direction)
			body := bytes.Repeat([]byte("x"), 50<<10)
			go func() {
				if reply, err := pool.Call(t.Context(), address, 0, test.method, body); err != nil || !bytes.Equal(reply, body) {
					t.Errorf("the reply has %d bytes, and the error is %v", len(reply), err)
				}
				returned <- struct{}{}
			}()
			if test.isReceived {
				<-received
			}
			if test.isReturned {
				<-returned
				return
			}
			select {
			case <-received:
				t.Fatal("the request crossed the cut link")
			case <-returned:
				t.Fatal("the call returned while the link was cut")
			case <-time.After(blockedDuration):
			}
			restore()
			<-returned
		})
	}
}

func TestAbandonedConnectionsKeepNoDescriptorsDuringACut(t *testing.T) {
	const dialCount = 40
	countDescriptors := func() int {
		entries, err := os.ReadDir("/dev/fd")
		if err != nil {
			t.Fatal(err)
		}
		return len(entries)
	}
	for _, direction := range []workload.Direction{workload.DirectionBoth, workload.DirectionOutbound} {
		server := rpc.NewServer(rpc.ServerOptions{
			Authenticate: func(string) (rpc.Identity, bool) { return rpc.Identity{}, true },
		})
		listener := listenOnLoopback(t)
		go func() { _ = server.Serve(listener) }()
		defer server.Close()
		target := config.Node{Name: "target", Address: "127.0.0.1:0", Listen: listener.Addr().String()}
		network, err := NewNetwork([]config.Node{target}, dialCount)
		if err != nil {
			t.Fatal(err)
		}
		defer network.Close()
		network.Cut([]string{"target"}, direction)
		before := countDescriptors()
		for range dialCount {
			pool := rpc.NewPool(rpc.PoolOptions{Caller: "client"})
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
			if pool.Connect(ctx, network.listeners[0].Addr().String()) == nil {
				t.Errorf("a handshake crossed a link that is cut in direction %s", direction)
			}
			cancel()
			pool.Close()
		}
		for deadline := time.Now().Add(20 * time.Second); countDescriptors() > before; time.Sleep(blockedDuration) {
			if time.Now().After(deadline) {
				t.Fatalf("direction %s: %d dials keep %d descriptors", direction, dialCount, countDescriptors()-before)
			}
		}
	}
}
