package cli

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/cluster/replication"
	"github.com/tablesplit/tablesplit/internal/cluster/routing"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/server/admin"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const survivorTimeout = 15 * time.Second

var errLossNotAccepted = errors.New("nothing was changed: to go on, repeat the command with --accept-data-loss")

// planRecovery asks every configured node with the role of group, because the routes are outdated without a controller.
func (a *application) planRecovery(ctx context.Context, router *routing.Router, group uint32) (replication.RecoveryPlan, error) {
	cluster, err := a.loadConfig()
	if err != nil {
		return replication.RecoveryPlan{}, err
	}
	var names, addresses, otherAddresses []string
	for _, replica := range router.Routes().Groups[group] {
		names, addresses = append(names, replica.Name), append(addresses, replica.Address)
	}
	for _, node := range cluster.ListNodes(config.GetGroupRole(group)) {
		if !slices.Contains(addresses, node.Address) {
			otherAddresses = append(otherAddresses, node.Address)
		}
	}
	plan, err := replication.PlanRecovery(ctx, router.Pool(), group, addresses, otherAddresses...)
	// The survivor may have been started only a moment ago.
	for deadline := time.Now().Add(survivorTimeout); failure.IsTransient(err) && time.Now().Before(deadline); {
		if err = wait.SleepOrFail(ctx, statusInterval); err == nil {
			plan, err = replication.PlanRecovery(ctx, router.Pool(), group, addresses, otherAddresses...)
		}
	}
	if errors.Is(err, replication.ErrNoReplica) && !cluster.IsExternal(group) {
		return replication.RecoveryPlan{
			Survivor: replication.GroupStatus{Group: group, Node: names[0]}, Address: addresses[0],
			EmptyMembers: names[:min(len(names), config.ReplicaCount)],
		}, nil
	}
	return plan, err
}

// acceptLoss is `cluster recover` for a table that has a leader. It returns refusal unless a shard awaits its comparison.
func (a *application) acceptLoss(ctx context.Context, client *admin.Client, request admin.AcceptLossRequest, refusal error) error {
	ctx, cancel := context.WithTimeout(ctx, survivorTimeout)
	defer cancel()
	shards, err := client.AcceptLoss(ctx, request)
	if err != nil || len(shards) == 0 {
		return errors.Join(refusal, err)
	}
	name := routing.FormatGroup(request.Group)
	a.logf("%s has restarted, and has not been compared with the other table of shards %v. "+
		"The write side of the latest epoch would continue, and every acknowledged write that it lacks would be lost.", name, shards)
	if request.IsDryRun {
		return errLossNotAccepted
	}
	return a.printDone(nil, "%s continues once it has been compared. Run `tablesplit verify`.", name)
}
