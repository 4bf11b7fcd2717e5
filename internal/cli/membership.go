package cli

import (
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/tablesplit/tablesplit/internal/cluster/replication"
	"github.com/tablesplit/tablesplit/internal/cluster/routing"
	"github.com/tablesplit/tablesplit/internal/server/admin"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

func (a *application) newClusterDrainCommand() *cobra.Command {
	var isCancelled, isDetached bool
	command := &cobra.Command{
		Use: "drain NODE", Short: "Move a node's replicas and leases to other nodes; the node may be dead", Args: cobra.ExactArgs(1),
		RunE: a.withAdmin(func(ctx context.Context, client *admin.Client, args []string) error {
			err := client.Drain(ctx, admin.DrainRequest{Node: args[0], IsDraining: !isCancelled})
			switch {
			case isCancelled:
				return a.printDone(err, "%s can hold replicas again.", args[0])
			case isDetached || err != nil:
				return a.printDone(err, "%s is draining. Follow it with `tablesplit status`.", args[0])
			default:
				return a.printDone(a.waitUntilDrained(ctx, client, args[0]), "%[1]s is drained. Stop it, and run `tablesplit cluster remove %[1]s`.", args[0])
			}
		}),
	}
	command.Flags().BoolVar(&isCancelled, "cancel", false, "let the node hold replicas again")
	command.Flags().BoolVar(&isDetached, "detach", false, "return once the drain has started")
	return command
}

func (a *application) waitUntilDrained(ctx context.Context, client *admin.Client, name string) error {
	progress := a.newProgressLine()
	defer progress.clear()
	for {
		status, err := client.GetStatus(ctx)
		if err != nil {
			return err
		}
		if i := slices.IndexFunc(status.Nodes, func(node admin.NodeStatus) bool { return node.Name == name }); i >= 0 {
			node := status.Nodes[i]
			if node.ReplicaCount == 0 && node.LeaseCount == 0 {
				return nil
			}
			if !node.IsDraining {
				return fmt.Errorf("the drain of %s was canceled", name)
			}
			progress.update(fmt.Sprintf("%d replicas and %d leases left on %s; each needs another live node with its role", node.ReplicaCount, node.LeaseCount, name))
		} else if len(status.Nodes) > 0 {
			return nil // the node was removed
		}
		if !wait.Sleep(ctx, statusInterval) {
			return ctx.Err()
		}
	}
}

func (a *application) newClusterRemoveCommand() *cobra.Command {
	return &cobra.Command{
		Use: "remove NODE", Short: "Forget a drained node", Args: cobra.ExactArgs(1),
		RunE: a.withAdmin(func(ctx context.Context, client *admin.Client, args []string) error {
			return a.printDone(client.Drain(ctx, admin.DrainRequest{Node: args[0], Remove: true}), "Removed %s. Delete it from the nodes in cluster.yaml.", args[0])
		}),
	}
}

func (a *application) newClusterRecoverCommand() *cobra.Command {
	var isConfirmed bool
	command := &cobra.Command{
		Use: "recover total|controller|shard/N|search/N", Args: cobra.ExactArgs(1),
		Short: "Continue a group that waits for a lost replica; this can lose acknowledged writes",
		RunE: a.withAdmin(func(ctx context.Context, client *admin.Client, args []string) error {
			router := client.Router()
			for group := range router.Routes().Groups {
				if routing.FormatGroup(group) != args[0] {
					continue
				}
				plan, err := a.planRecovery(ctx, router, group)
				if plan.HasLeader && routing.IsRowStoreGroup(group) {
					return a.acceptLoss(ctx, client, admin.AcceptLossRequest{Group: group, IsDryRun: !isConfirmed}, err)
				}
				if err != nil {
					return err
				}
				if a.logf("%s", plan); !isConfirmed {
					return errLossNotAccepted
				}
				return a.printDone(replication.ForceRecovery(ctx, router.Pool(), plan), "%s continues from node %s. Run `tablesplit verify`.", args[0], plan.Survivor.Node)
			}
			return newUsageError("no group is named %q", args[0])
		}),
	}
	command.Flags().BoolVar(&isConfirmed, "accept-data-loss", false, "carry out the plan instead of showing it")
	return command
}
