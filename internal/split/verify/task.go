package verify

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/split/rangejob"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

// maxConcurrentReads bounds the replicas that one task reads at a time. The longer the reads take together,
// the more rows change meanwhile and have to be read again by key.
const maxConcurrentReads = 64

// maxReplicaRetryCount is how often a task reads a replica again after a transient error, such as an election.
// Repeating the task would read its hundreds of other replicas again too.
const maxReplicaRetryCount = 4

// Task compares one range on every replica.
type Task struct {
	// Generation is the coordinator's change.Topology.Generation.
	Generation uint64          `json:"generation,omitempty"`
	Range      change.KeyRange `json:"range"`
	Repair     bool            `json:"repair"`
	// Timeout, unless 0, bounds each step of the task: a read of the reference, or of all other replicas.
	Timeout time.Duration `json:"timeout"`
	// SkipsUnreachable lets the task end without some replicas, if the others have no difference.
	SkipsUnreachable bool `json:"skips_unreachable,omitempty"`
	// Pending, unless nil, limits the task to the replicas that an earlier one left out.
	Pending PendingTargets `json:"pending,omitempty"`
}

// Result is the outcome of a Task.
type Result struct {
	Findings
	// HasTotalDifference means that the total table still differs from a shard that is the write side.
	HasTotalDifference bool `json:"has_total_difference,omitempty"`
	// Remaining, if not empty, is the task's range in parts, because it did not fit in memory.
	Remaining []change.KeyRange `json:"remaining,omitempty"`
	// Pending, if not empty, means that the task left out some replicas. The range is then not verified yet.
	Pending PendingTargets `json:"pending,omitempty"`
}

// RunTask runs a Task. It is idempotent.
func RunTask(ctx context.Context, topology *change.Topology, task Task) (Result, error) {
	if task.Timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = rangejob.WithStallTimeout(ctx, task.Timeout)
		defer cancel()
	}
	result, err := compareRange(ctx, topology.WithGeneration(task.Generation), task)
	if overflow, ok := errors.AsType[*overflowError](err); ok {
		return Result{Remaining: overflow.split(task.Range)}, nil
	}
	if foreign, ok := errors.AsType[*change.ForeignRowError](err); ok {
		// The row is in a write side, so the total table has not been compared in this range.
		return Result{Findings: describeForeignRow(foreign), HasTotalDifference: true}, nil
	}
	if err != nil && ctx.Err() != nil {
		err = fmt.Errorf("%w (%w)", err, context.Cause(ctx))
	}
	return result, err
}

func compareRange(ctx context.Context, topology *change.Topology, task Task) (Result, error) {
	c, expected, err := readCurrentOwners(ctx, topology, task)
	if err != nil {
		return Result{}, err
	}
	rangejob.ReportProgress(ctx)
	findings := Findings{RowCount: expected.countRows(), ReplicaRowCount: expected.countRows()}
	var suspects []suspect
	var mutex sync.Mutex
	budget := newFingerprintBudget(maxReplicaFingerprints)
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentReads)
	views := slices.DeleteFunc(c.listReplicas(), func(view *replicaView) bool { return !task.Pending.includes(view) })
	unread := map[*replicaView]error{}
	var unreadErr error
	for _, replica := range views {
		group.Go(func() error {
			found, rowCount, err := c.compareReplica(groupContext, replica, expected, budget)
			for i := 0; i < maxReplicaRetryCount && failure.IsTransient(err) && wait.Sleep(groupContext, retryDelay); i++ {
				found, rowCount, err = c.compareReplica(groupContext, replica, expected, budget)
			}
			mutex.Lock()
			defer mutex.Unlock()
			if foreign, ok := errors.AsType[*change.ForeignRowError](err); ok {
				findings.add(describeForeignRow(foreign))
				return nil
			}
			if task.maySkipReplica(groupContext, err) {
				unread[replica], unreadErr = err, err
				return nil
			}
			suspects = append(suspects, found...)
			findings.ReplicaRowCount += int64(rowCount)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return Result{}, err
	}
	confirmed, err := c.confirm(ctx, suspects)
	if err != nil {
		return Result{}, err
	}
	if len(unread) > 0 {
		if len(confirmed) > 0 || findings.DifferenceCount > 0 {
			return Result{}, unreadErr
		}
		pending, err := c.listPendingTargets(views, unread)
		return Result{Findings: findings, Pending: pending}, err
	}
	if confirmed, err = c.blameReference(ctx, confirmed); err != nil {
		return Result{}, err
	}
	unrepaired, saved := confirmed, &savedRows{}
	if task.Repair {
		if unrepaired, err = c.repairWithRetries(ctx, confirmed, saved); err != nil {
			return Result{}, err
		}
	}
	if topology.HasReferences(task.Range) {
		references, err := compareReferences(ctx, topology, task.Repair)
		if err != nil {
			return Result{}, err
		}
		findings.add(references)
	}
	findings.add(saved.getFindings())
	findings.add(c.describeDifferences(confirmed, unrepaired))
	isInTotal := func(s suspect) bool { return s.view.target.Log == change.TotalLog && !c.isWriteSide(&s) }
	return Result{Findings: findings, HasTotalDifference: slices.ContainsFunc(unrepaired, isInTotal)}, nil
}

// readCurrentOwners finds the owners and reads their fingerprints, again if a handoff intervenes.
func readCurrentOwners(ctx context.Context, topology *change.Topology, task Task) (*comparer, reading, error) {
	for referenceIndex := 0; ; {
		owners, err := rangejob.FindOwners(ctx, topology)
		if err != nil {
			return nil, nil, err
		}
		c := newComparer(topology, task.Range, owners)
		c.referenceIndex = referenceIndex
		c.preferReadReplicas(task.Pending)
		shards := change.ListShards(len(owners), 0, 1)
		expected, err := c.readOwnerRange(ctx, shards, newFingerprintBudget(maxOwnerFingerprints))
		if referenceIndex == 0 && task.maySkipReplica(ctx, err) {
			referenceIndex++
		} else if !failure.Is(err, failure.WrongOwner) || wait.SleepOrFail(ctx, recheckDelay) != nil {
			return c, expected, err
		}
	}
}

// listReplicas returns every replica of every target, without the shards for which it is the reference.
func (c *comparer) listReplicas() []*replicaView {
	var views []*replicaView
	for i := range c.topology.Targets {
		target := &c.topology.Targets[i]
		replicas, isOwner := c.candidates[target.Log]
		if !isOwner {
			replicas = target.Sink.ListReplicas()
		}
		for index, replica := range replicas {
			shards := target.Shards
			if isOwner && index == c.referenceIndex%len(replicas) {
				shards = slices.DeleteFunc(slices.Clone(shards), func(shard int) bool { return c.owners[shard] == target.Log })
			}
			if len(shards) > 0 {
				views = append(views, c.newReplicaView(target, replica, shards))
			}
		}
	}
	// The longest reads start first.
	slices.SortStableFunc(views, func(a, b *replicaView) int { return len(b.shards) - len(a.shards) })
	return views
}

// checkCopied returns NotReady unless the target has copied keyRange for all its shards.
func checkCopied(ctx context.Context, target *change.Target, keyRange change.KeyRange) error {
	state, err := target.Sink.GetState(ctx)
	if err != nil {
		return fmt.Errorf("read the state of %s: %w", target.Name, err)
	}
	if len(target.Sink.ListReplicas()) == 0 {
		return failure.New(failure.NotReady, "%s has no replica to read", target.Name)
	}
	for i := range state.Shards {
		if shard := &state.Shards[i]; !shard.Copied.Covers(keyRange) {
			return failure.New(failure.NotReady, "%s has not finished copying shard %d", target.Name, shard.Shard)
		}
	}
	return nil
}
