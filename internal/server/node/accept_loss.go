package node

import (
	"context"

	"github.com/tablesplit/tablesplit/internal/cluster/routing"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/server/admin"
	"github.com/tablesplit/tablesplit/internal/split/recovery"
)

// serveAcceptLoss serves admin.MethodAcceptLoss.
func (c *confirmer) serveAcceptLoss(ctx context.Context, principal string, request admin.AcceptLossRequest) ([]int, error) {
	log := change.TotalLog
	if routing.IsShardGroup(request.Group) {
		log = change.LogID(routing.GetShard(request.Group))
	}
	if !routing.IsRowStoreGroup(request.Group) || int(log) >= c.cluster.Shards {
		return nil, failure.New(failure.Invalid, "group %d is not a table", request.Group)
	}
	store := c.topology.GetStore(log)
	state, err := store.GetState(ctx)
	if err != nil {
		return nil, err
	}
	shards := recovery.ListUncomparedShards(state)
	if request.IsDryRun || len(shards) == 0 {
		return shards, nil
	}
	c.logger.Warn("the operator accepts a loss of writes", "table", log.String(), "shards", shards, "token", principal)
	return shards, recovery.AcceptLoss(ctx, store)
}
