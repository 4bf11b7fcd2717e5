package routing

import (
	"context"
	"net"
	"testing"
	"time"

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
