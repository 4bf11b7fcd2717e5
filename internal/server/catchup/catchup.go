// Package catchup lets a read across shards wait for the total table (R26). The splitters know what they have decoded
// and applied, so a wait costs one request to each, and one statement in each database of shards.
package catchup

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tablesplit/tablesplit/internal/cluster/controller"
	"github.com/tablesplit/tablesplit/internal/cluster/rpc"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// Method takes shards whose readers the splitter runs, and returns FlushStreams' result for them.
const Method = "splitter.catch_up"

// requestTimeout ends the wait for a splitter that may have lost its leases.
const requestTimeout = 2 * time.Second

// FlushStreams returns once the splitters have given the total table every transaction that one of shards had committed
// before the call. The table has them while it is complete, and has passed the returned cursors. The caller repeats a
// call that fails.
func FlushStreams(ctx context.Context, client *controller.Client, shards []int) (cursors []change.Cursor, err error) {
	state, _ := client.GetState()
	shardsByNode := map[string][]int{}
	for _, shard := range shards {
		node := state.Leases[controller.GetReaderLease(change.LogID(shard))].Node
		if node == "" {
			return nil, failure.New(failure.Unavailable, "no splitter reads the log of shard %d", shard)
		}
		shardsByNode[node] = append(shardsByNode[node], shard)
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	var requests errgroup.Group
	var mutex sync.Mutex
	for node, shards := range shardsByNode {
		requests.Go(func() error {
			passed, err := rpc.CallJSON[[]change.Cursor](shards, func(body []byte) ([]byte, error) {
				return client.Router().Pool().Call(ctx, client.ResolveAddress(node), 0, Method, body)
			})
			if err != nil {
				return failure.New(failure.Unavailable, "the streams of %s are behind: %v", node, err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			cursors = slices.Concat(cursors, passed)
			return nil
		})
	}
	err = requests.Wait()
	return cursors, err
}
