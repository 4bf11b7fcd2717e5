package bench

import (
	"context"
	"net"
	"testing"

	"github.com/tablesplit/tablesplit/internal/cluster/rpc"
)

func TestMachineTLSNeedsTheSameToken(t *testing.T) {
	settings, err := deriveMachineTLS("first")
	if err != nil {
		t.Fatal(err)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := rpc.NewServer(rpc.ServerOptions{TLS: settings, Authenticate: func(string) (rpc.Identity, bool) { return rpc.Identity{Right: rpc.RightAdmin}, true }})
	defer server.Close()
	server.Handle("echo", rpc.RightAdmin, func(_ context.Context, request rpc.Request) ([]byte, error) { return request.Body, nil })
	go func() { _ = server.Serve(listener) }()

	for _, test := range []struct {
		trustedToken, presentedToken string
		isAccepted                   bool
	}{{"first", "first", true}, {"second", "first", false}, {"first", "second", false}} {
		trusted, _ := deriveMachineTLS(test.trustedToken)
		presented, _ := deriveMachineTLS(test.presentedToken)
		presented.RootCAs = trusted.RootCAs
		pool := rpc.NewPool(rpc.PoolOptions{TLS: presented})
		if _, err := pool.Call(t.Context(), listener.Addr().String(), 0, "echo", nil); (err == nil) != test.isAccepted {
			t.Errorf("%+v: the call returns %v", test, err)
		}
		pool.Close()
	}
}
