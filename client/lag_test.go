package client_test

import (
	"sync"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/client"
	"github.com/tablesplit/tablesplit/internal/cluster/routing"
	"github.com/tablesplit/tablesplit/internal/harness/clienttest"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

func TestSearchDoesNotUnderstateTheLag(t *testing.T) {
	const idleTime = 1100 * time.Millisecond
	lagging := routing.Lags{"search/0": idleTime}
	for name, test := range map[string]struct {
		lags        routing.Lags
		searchCount int
		catchesUp   bool
	}{
		"concurrent searches":               {lags: lagging, searchCount: 32},
		"failed request for the lags":       {searchCount: 1},
		"index catches up after its answer": {lags: lagging, searchCount: 1, catchesUp: true},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := clienttest.Start(t, schema.Default(), 2)
			connection := cluster.Connect(t, 0)
			if _, err := connection.Search(t.Context(), client.Query{}); err != nil {
				t.Fatal(err)
			}
			cluster.SetLags(test.lags)
			if test.catchesUp {
				cluster.SetHook(func(call *clienttest.Call) ([]byte, error) {
					defer cluster.SetLags(routing.Lags{})
					return call.Serve()
				})
			}
			time.Sleep(idleTime)
			var searches sync.WaitGroup
			for range test.searchCount {
				searches.Go(func() {
					if result, err := connection.Search(t.Context(), client.Query{}); err != nil || result.Lag < idleTime {
						t.Errorf("got Lag %v and error %v, expected at least %v", result.Lag, err, idleTime)
					}
				})
			}
			searches.Wait()
		})
	}
}
