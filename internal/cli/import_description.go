package cli

import (
	"context"
	"encoding/json"
	"time"

	"github.com/tablesplit/tablesplit/internal/cluster/routing"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/clusterversion"
)

// descriptionTimeout limits the wait for one table's description.
const descriptionTimeout = 10 * time.Second

// fetchTableDescription asks the total table, and then a shard, because either can be absent. It returns the zero value
// if neither answers.
func (a *application) fetchTableDescription(ctx context.Context, router *routing.Router) (description change.TableDescription) {
	if router.Routes().ClusterVersion < clusterversion.V3 {
		return description
	}
	fetchFrom := func(group uint32) error {
		ctx, cancel := context.WithTimeout(ctx, descriptionTimeout)
		defer cancel()
		body, err := router.Call(ctx, group, change.MethodDescribeTable, nil)
		if err != nil {
			return err
		}
		return json.Unmarshal(body, &description)
	}
	if err := fetchFrom(routing.TotalGroup); err != nil && fetchFrom(routing.ShardGroup(0)) != nil {
		a.logf("note: arrays are accepted only as JSON, because the table's definition is unavailable: %v", err)
	}
	return description
}
