package node

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tablesplit/tablesplit/internal/cluster/routing"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/clusterversion"
	"github.com/tablesplit/tablesplit/internal/split/verify"
	"github.com/tablesplit/tablesplit/internal/system/fsutil"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

// A release before cluster version 5 could lose writes in one replica without any error. So once no such release runs,
// a node checks each table that it kept from one. It serves meanwhile, because the check reads every row.
const (
	// replicaCheckMarker is in the data directory until each of the node's tables has passed. It outlasts a rebuild.
	replicaCheckMarker = "CHECK_REPLICAS"
	// A round that leaves tables is repeated after replicaCheckDelay. If the operator has to act first, the delay is
	// also unresolvedDelayFactor times the round's duration.
	replicaCheckDelay     = time.Second
	unresolvedDelayFactor = 4

	replicaCheckProblem = "is checking its replicas for writes that an earlier release has lost"
)

func (n *node) getReplicaCheckPath() string { return filepath.Join(n.directory, replicaCheckMarker) }

// markEarlierRows precedes anything that can raise the version of the data directory.
func (n *node) markEarlierRows() error {
	if n.version.IsActive(clusterversion.V5) || !fsutil.Exists(vfs.Default, filepath.Join(n.directory, "rows")) {
		return nil
	}
	return fsutil.ReplaceFile(n.getReplicaCheckPath(), nil, 0o600)
}

// getProblem returns what `status` shows after the node's name, or "".
func (n *node) getProblem() string {
	if problem := n.replicaProblem.Load(); problem != nil && n.version.IsActive(clusterversion.V5) {
		return *problem
	}
	return ""
}

func (c *confirmer) startReplicaCheck() {
	if fsutil.Exists(vfs.Default, c.getReplicaCheckPath()) {
		c.setReplicaProblem(replicaCheckProblem)
		c.startLoop(c.checkReplicas)
	}
}

// checkReplicas runs until every table has passed, or the operator has deleted replicaCheckMarker.
func (c *confirmer) checkReplicas(ctx context.Context) {
	if c.version.WaitUntilActive(ctx, clusterversion.V5) != nil {
		return
	}
	defer c.replicaProblem.Store(nil)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		for wait.Sleep(ctx, replicaCheckDelay) && fsutil.Exists(vfs.Default, c.getReplicaCheckPath()) {
		}
	}()
	pending := slices.DeleteFunc(slices.Clone(c.topology.Targets), func(target change.Target) bool { return target.Log == change.NoLog })
	for {
		start, problem, delay := time.Now(), replicaCheckProblem, replicaCheckDelay
		pending = slices.DeleteFunc(pending, func(target change.Target) bool {
			err := c.checkReplica(ctx, &target)
			if unresolved, isUnresolved := errors.AsType[unresolvedError](err); isUnresolved && problem == replicaCheckProblem {
				problem = unresolved.Error()
				c.setReplicaProblem(problem)
			} else if err != nil {
				c.logger.Debug("a replica has not passed its check yet", "group", target.Name, "error", err)
			}
			return err == nil
		})
		if len(pending) == 0 {
			break
		}
		if c.setReplicaProblem(problem); problem != replicaCheckProblem {
			delay += unresolvedDelayFactor * time.Since(start)
		}
		if !wait.Sleep(ctx, delay) {
			return
		}
	}
	c.logger.Info("the replicas have passed their check for lost writes")
	if err := fsutil.Remove(vfs.Default, c.getReplicaCheckPath()); err != nil {
		c.fail(err)
	}
}

func (c *confirmer) setReplicaProblem(problem string) {
	if previous := c.replicaProblem.Swap(&problem); problem != replicaCheckProblem && (previous == nil || *previous != problem) {
		c.logger.Error("the node " + problem)
	}
}

// unresolvedError is a verify.VerdictUnresolved, worded as a problem of the node.
type unresolvedError struct{ error }

// checkReplica returns nil if the node's replica of target is intact, or if it has none. It discards a damaged one.
func (c *confirmer) checkReplica(ctx context.Context, target *change.Target) error {
	id := routing.LogGroup(target.Log)
	group, err := c.host.Group(id)
	if err != nil {
		if slices.ContainsFunc(c.controller.Router().Replicas(id), func(replica routing.Replica) bool { return replica.Name == c.self.Name }) {
			return err
		}
		return nil
	}
	verdict, report, err := verify.CheckReplica(ctx, c.topology, target.Log, c.self.Name)
	switch {
	case err != nil || verdict == verify.VerdictIntact:
		return err
	case verdict == verify.VerdictUnresolved:
		return unresolvedError{fmt.Errorf("cannot repair %s by itself: %s. Follow \"Writes that an earlier release has lost\" in docs/damaged-storage.md",
			target.Name, report)}
	}
	reason := fmt.Sprintf("the replicas of %s differ: %s", target.Name, report)
	// The next round checks the new replica.
	return errors.Join(errors.New(reason), group.Discard(ctx, reason))
}
