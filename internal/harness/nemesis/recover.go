package nemesis

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/cluster/routing"
	"github.com/tablesplit/tablesplit/internal/harness/history"
	"github.com/tablesplit/tablesplit/internal/harness/workload"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const replicaCount = 3

var sideByRole = map[config.Role]history.Copy{config.RoleSource: history.Total, config.RoleShard: history.Shards}

// Operator has the parts of a forced recovery that use the cluster's API.
type Operator interface {
	// ConfirmReplica returns once node has applied every write that side acknowledged before the call.
	ConfirmReplica(ctx context.Context, side history.Copy, node string) error
	// FinishRecovery does what `cluster recover` tells the operator to do, and returns once the sinks are correct.
	FinishRecovery(ctx context.Context) error
}

// recoverFromSurvivor leaves survivor behind for the fault's duration, destroys the disks of its two peers, and forces
// their groups to continue from it. No other fault overlaps that part, because the survivor could lose more than the
// announced writes. Others can begin after onForced, but none takes a disk until every copy is whole again.
func (n *Nemesis) recoverFromSurvivor(
	ctx context.Context, fault workload.Fault, survivor string, onForced func(),
) error {
	role := roleByTarget[fault.Target]
	peers := slices.DeleteFunc(n.listMembers(fault.Target), func(name string) bool { return name == survivor })
	if len(peers) != replicaCount-1 {
		return fmt.Errorf("it needs the built-in store with exactly %d nodes of role %s", replicaCount, role)
	}
	n.exclusion.Lock()
	allowOtherFaults := sync.OnceFunc(n.exclusion.Unlock)
	defer allowOtherFaults()
	n.processes.diskMutex.Lock()
	defer n.processes.diskMutex.Unlock()
	ctx, cancel := context.WithTimeout(ctx, n.options.Spec.StepTimeout+fault.Duration)
	defer cancel()

	if err := n.options.Cluster.WaitUntilReady(ctx, survivor); err != nil {
		return err
	}
	loss := history.Loss{Side: sideByRole[role], From: n.options.GetElapsed()}
	if loss.Side != history.Owner {
		if err := n.options.Operator.ConfirmReplica(ctx, loss.Side, survivor); err != nil {
			return err
		}
		defer func() {
			loss.Repaired = n.options.GetElapsed()
			n.mutex.Lock()
			defer n.mutex.Unlock()
			n.losses = append(n.losses, loss)
		}()
	}
	restartSurvivor, err := n.processes.killNodes([]string{survivor})
	wait.Sleep(ctx, fault.Duration)
	restartPeers, wipeErr := n.processes.wipeNodesLocked(peers)
	err = errors.Join(err, wipeErr, restartSurvivor())
	if err == nil {
		// Without the flag the command only prints its plan. Meanwhile the clients receive the peers' last responses.
		_ = n.options.Cluster.RunCommand(ctx, "cluster", "recover", n.listGroups(role)[0])
		loss.Until = n.options.GetElapsed()
		err = n.forceGroups(ctx, role)
	}
	if err = errors.Join(err, restartPeers()); err != nil {
		return err
	}
	n.options.Logf("recovered from %s, which missed %.3fs to %.3fs", survivor, loss.From.Seconds(), loss.Until.Seconds())
	allowOtherFaults()
	onForced()
	if err := n.options.Operator.FinishRecovery(ctx); err != nil {
		return err
	}
	return n.options.Cluster.WaitUntilReady(ctx, peers...)
}

func (n *Nemesis) listGroups(role config.Role) (names []string) {
	for group := range n.options.Cluster.Config.GetInitialGroups() {
		if config.GetGroupRole(group) == role {
			names = append(names, routing.FormatGroup(group))
		}
	}
	return names
}

// forceGroups repeats each command until the survivor has started.
func (n *Nemesis) forceGroups(ctx context.Context, role config.Role) error {
	for _, group := range n.listGroups(role) {
		for {
			err := n.options.Cluster.RunCommand(ctx, "cluster", "recover", group, "--accept-data-loss")
			if err == nil {
				break
			}
			if !wait.Sleep(ctx, retryDelay) {
				return err
			}
		}
	}
	return nil
}

// ListLosses returns the forced recoveries of write sides, in order. Call it after Finish.
func (n *Nemesis) ListLosses() []history.Loss { return n.losses }
