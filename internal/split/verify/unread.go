package verify

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/split/rangejob"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

// PendingTargets maps the name of each target with an unread replica to the names of its replicas that were read.
// It does not name the unread ones, so that it covers their replacements too.
type PendingTargets map[string][]string

// includes reports whether view has yet to be read. Nil includes every replica.
func (p PendingTargets) includes(view *replicaView) bool {
	readNames, isPending := p[view.target.Name]
	return p == nil || isPending && !slices.Contains(readNames, view.replica.Name())
}

// preferReadReplicas makes each owner's reference a replica that was read. An unread one would be compared with none.
func (c *comparer) preferReadReplicas(pending PendingTargets) {
	for owner, replicas := range c.candidates {
		isRead := func(replica change.Replica) bool { return slices.Contains(pending[owner.String()], replica.Name()) }
		if index := slices.IndexFunc(replicas, isRead); index > 0 {
			replicas[0], replicas[index] = replicas[index], replicas[0]
		}
	}
}

// listPendingTargets takes the transient error of each unread view. It returns one if a target has no other replica.
func (c *comparer) listPendingTargets(views []*replicaView, unread map[*replicaView]error) (PendingTargets, error) {
	pending := PendingTargets{}
	for unreadView, err := range unread {
		var readNames []string
		if _, isOwner := c.candidates[unreadView.target.Log]; isOwner {
			readNames = append(readNames, c.getReference(unreadView.target.Log).Name())
		}
		for _, view := range views {
			if view.target == unreadView.target && unread[view] == nil {
				readNames = append(readNames, view.replica.Name())
			}
		}
		// The reference is also a view, for the shards that its store does not own.
		if len(readNames) == 0 || slices.Contains(readNames, unreadView.replica.Name()) {
			return nil, err
		}
		pending[unreadView.target.Name] = readNames
	}
	return pending, nil
}

// pendingRange is a range without differences on the replicas that could be read. It is not verified, and not in a
// Checkpoint, so the next coordinator reads it on every replica again.
type pendingRange struct {
	keyRange change.KeyRange
	targets  PendingTargets
	// replicaRowCount is the rows that were read from other replicas than the references.
	replicaRowCount int64
}

func (c *coordinator) takePendingRange() (pending pendingRange, isFound bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.pendingRanges) == 0 {
		return pending, false
	}
	pending, c.pendingRanges = c.pendingRanges[0], c.pendingRanges[1:]
	return pending, true
}

// completeRange reads the replicas that pending lacks. After an error it queues pending again.
func (c *coordinator) completeRange(ctx context.Context, execute executeFunc, pending pendingRange) error {
	ctx, cancel := rangejob.WithStallTimeout(ctx, c.Timeout+executeMargin)
	defer cancel()
	task := Task{
		Range: pending.keyRange, Timeout: c.Timeout, Generation: c.Topology.Generation, Pending: pending.targets,
	}
	result, err := execute(ctx, task)
	if err == nil && result.DifferenceCount > 0 {
		// Only all replicas together show which of them is wrong.
		task.Pending, pending.replicaRowCount = nil, 0
		result, err = execute(ctx, task)
	}
	if err == nil && len(result.Remaining) == 0 {
		result.ReplicaRowCount += pending.replicaRowCount
		c.recordResult(pending.keyRange, result)
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if pending.targets = task.Pending; err != nil {
		c.pendingRanges = append(c.pendingRanges, pending)
	}
	for _, part := range result.Remaining {
		pending.keyRange = part
		c.pendingRanges = append(c.pendingRanges, pending)
		pending.replicaRowCount = 0
	}
	return err
}

// completePendingRanges runs until ctx ends. It tries one range per probeInterval, and many once one succeeds.
func (v *Incremental) completePendingRanges(ctx context.Context) {
	c := v.coordinator
	for workerCount := 1; wait.Sleep(ctx, probeInterval); {
		var workers errgroup.Group
		for range workerCount {
			workers.Go(func() error {
				for !v.options.IsPaused() {
					pending, isFound := c.takePendingRange()
					if !isFound {
						break
					}
					if err := c.completeRange(ctx, v.execute, pending); err != nil || workerCount == 1 {
						return err
					}
				}
				return nil
			})
		}
		err := workers.Wait()
		if workerCount = 1; err == nil && c.hasPendingRanges() {
			workerCount = max(min(c.Pacer.GetParallelism(), c.getTaskLimit()), 2)
		}
		v.mutex.Lock()
		v.pendingErr = err
		v.mutex.Unlock()
	}
}

// hasPendingRanges includes the ranges that completeRange is reading.
func (c *coordinator) hasPendingRanges() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.ContainsFunc(c.compared, func(keyRange change.KeyRange) bool { return !c.verified.Covers(keyRange) })
}

// maySkipReplica reports whether err, from one replica, leaves the task to continue with the others.
func (t *Task) maySkipReplica(ctx context.Context, err error) bool {
	return t.SkipsUnreachable && ctx.Err() == nil && failure.IsTransient(err)
}
