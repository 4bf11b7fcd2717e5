package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tablesplit/tablesplit/internal/cluster/routing"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

// descriptionStagger is the delay after which the next table is asked for its description too.
const descriptionStagger = time.Second

// fetchTableDescription returns the first answer of the total table and the shards, because any can be absent.
func fetchTableDescription(ctx context.Context, router *routing.Router) (description change.TableDescription, err error) {
	ctx, cancel := context.WithTimeout(ctx, transferTimeout)
	defer cancel()
	var calls sync.WaitGroup
	var firstBody atomic.Pointer[[]byte]
	fetchFrom := func(group uint32) error {
		body, err := router.Call(ctx, group, change.MethodDescribeTable, nil)
		if err == nil && firstBody.CompareAndSwap(nil, &body) {
			cancel()
		}
		return err
	}
	calls.Go(func() { err = fetchFrom(routing.TotalGroup) })
	for shard := 0; shard < router.Routes().ShardCount && wait.Sleep(ctx, descriptionStagger); shard++ {
		calls.Go(func() { _ = fetchFrom(routing.ShardGroup(shard)) })
	}
	calls.Wait()
	if firstBody.Load() == nil {
		return description, fmt.Errorf("read the table's column types: %w", err)
	}
	err = json.Unmarshal(*firstBody.Load(), &description)
	return description, err
}
