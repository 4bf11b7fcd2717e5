package routing

import (
	"context"
	"encoding/json"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/cluster/rpc"
	"github.com/tablesplit/tablesplit/internal/protocol/clusterversion"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

func TestRefreshesOfShortCallsAskTheNodesInTurn(t *testing.T) {
	router, askedAddresses := newTestRouter(t), make(chan string, 16)
	for range 2 {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = listener.Close() })
		router.seeds = append(router.seeds, listener.Addr().String())
		go func() {
			if connection, err := listener.Accept(); err == nil {
				askedAddresses <- listener.Addr().String()
				_ = connection.Close()
			}
		}()
	}
	for range router.seeds {
		router.lastRefresh.Store(0)
		ctx, cancel := context.WithCancel(t.Context())
		_, _ = router.Retry(ctx, TotalGroup, func(string) error {
			if router.lastRefresh.Load() != 0 {
				cancel()
			}
			return failure.New(failure.Unavailable, "down")
		})
		cancel()
		select {
		case <-askedAddresses:
		case <-time.After(20 * time.Second):
			t.Fatal("a refresh asked the same node again")
		}
	}
}

func TestRouterFromBeforeAnUpgradeLearnsTheClusterVersion(t *testing.T) {
	var version atomic.Uint64
	version.Store(uint64(clusterversion.Oldest))
	server := rpc.NewServer(rpc.ServerOptions{Authenticate: func(string) (rpc.Identity, bool) { return rpc.Identity{Right: rpc.RightRead}, true }})
	server.Handle(MethodRoutes, rpc.RightRead, func(context.Context, rpc.Request) ([]byte, error) {
		current := version.Load()
		return json.Marshal(Routes{Revision: current, ClusterVersion: clusterversion.Version(current)})
	})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go func() { _ = server.Serve(listener) }()
	defer server.Close()
	router, err := Connect(t.Context(), newTestRouter(t).Pool(), []string{listener.Addr().String()})
	if err != nil {
		t.Fatal(err)
	}
	version.Store(uint64(clusterversion.Newest))
	for deadline := time.Now().Add(time.Minute); !router.IsVersionActive(clusterversion.Newest); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("the routes have cluster version %d, expected %d", router.Routes().ClusterVersion, clusterversion.Newest)
		}
	}
}
