package routing_test

import (
	"slices"
	"testing"

	"github.com/tablesplit/tablesplit/internal/cluster/routing"
	"github.com/tablesplit/tablesplit/internal/cluster/rpc"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

func TestAuthenticationFailureIsFinalOnlyOnMostReplicas(t *testing.T) {
	pool := rpc.NewPool(rpc.PoolOptions{})
	defer pool.Close()
	groups := map[uint32][]routing.Replica{routing.TotalGroup: {{Address: "a"}, {Address: "b"}, {Address: "c"}}}
	callGroup := func(refusingAddresses ...string) error {
		_, err := routing.NewRouter(pool, routing.Routes{Groups: groups}).Retry(t.Context(), routing.TotalGroup, func(address string) error {
			if slices.Contains(refusingAddresses, address) {
				return failure.New(failure.Unauthenticated, "the certificate of %s has expired", address)
			}
			return nil
		})
		return err
	}
	if err := callGroup("a"); err != nil {
		t.Errorf("Retry returned %v, expected the answer of another replica", err)
	}
	if err := callGroup("a", "b"); !failure.Is(err, failure.Unauthenticated) {
		t.Errorf("Retry returned %v, expected Unauthenticated", err)
	}
}
