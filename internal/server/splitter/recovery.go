package splitter

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/tablesplit/tablesplit/internal/cluster/controller"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/split/backfill"
	"github.com/tablesplit/tablesplit/internal/split/lifecycle"
	"github.com/tablesplit/tablesplit/internal/split/recovery"
)

func (s *Service) newSupervisor() *recovery.Supervisor {
	voidVerify := func(ctx context.Context, name string) error {
		return s.voidVerify(ctx, name+" is affected by a recovery from lost commits")
	}
	return &recovery.Supervisor{Topology: s.Topology, VoidVerify: voidVerify, Logger: s.Logger}
}

// confirmEmptyTables does the supervisor's work outside a split, for built-in tables that wait for the external sinks.
// The database of a combined copy need not exist before the split starts, but its server must answer.
func (s *Service) confirmEmptyTables(ctx context.Context) {
	if s.Cluster.PostgreSQL != nil || !s.Cluster.HasExternalSink() {
		return
	}
	states := s.pollStates(ctx)
	if states[0] == nil || !states[0].HasUnconfirmedShard() {
		return
	}
	supervisor := s.newSupervisor()
	supervisor.Topology = &change.Topology{Total: s.Topology.Total, Shards: s.Topology.Shards}
	for i, target := range s.Topology.Targets {
		if states[i] != nil || !isDatabaseMissing(ctx, target.Sink) {
			supervisor.Topology.Targets = append(supervisor.Topology.Targets, target)
		}
	}
	supervisor.Settle(ctx)
}

// isWaitingForEmptySinks reports whether the controller knows no split, and the total table is blank and unconfirmed.
func (s *Service) isWaitingForEmptySinks(ctx context.Context) bool {
	if intent := s.getState(); intent.Revision == 0 || intent.IsStarted {
		return false
	}
	total := s.pollStates(ctx)[0]
	return total != nil && slices.ContainsFunc(total.Shards, func(shard change.ShardState) bool {
		return shard.Recovery.IsBlank && shard.Recovery.IsUnconfirmed
	})
}

// discardSinks is a rebuild outside a split, with which the operator gives up the last rows of erased tables.
func (s *Service) discardSinks(ctx context.Context, principal, name string, targets []change.Target) error {
	if slices.ContainsFunc(targets, func(target change.Target) bool { return target.Log != change.NoLog }) {
		return failure.New(failure.Refused, "the split is not started, so only the index or a combined copy can be emptied")
	}
	err := s.submit(ctx, controller.Command{StartGeneration: true}, principal, string(lifecycle.KindRebuild), name)
	if err != nil {
		return err
	}
	return forEachTarget(targets, func(target change.Target) error {
		state, err := change.PollState(ctx, target.Sink)
		if err != nil {
			return err
		}
		return target.Sink.Reset(ctx, &change.Reset{Discard: true, Generation: state.GetLifecycle().CommandGeneration + 1})
	})
}

// isDatabaseMissing reports whether the PostgreSQL server of sink answers that its database does not exist.
func isDatabaseMissing(ctx context.Context, sink change.Sink) bool {
	const invalidCatalogName = "3D000"
	ctx, cancel := context.WithTimeout(ctx, reissueInterval)
	defer cancel()
	_, err := change.PollState(ctx, sink)
	var serverError interface{ SQLState() string }
	return errors.As(err, &serverError) && serverError.SQLState() == invalidCatalogName
}

func (s *Service) voidVerify(ctx context.Context, reason string) error {
	return s.submit(ctx, controller.Command{StartGeneration: true}, s.NodeName, "void verify", reason)
}

// executeCopy voids the verify before it refills a verified range, whatever has emptied that (R13).
// It does so too before it repairs a PostgreSQL table, which keeps no change.Recovery to report lost commits.
func (s *Service) executeCopy(ctx context.Context, task backfill.Task) (backfill.Result, error) {
	repairsUnrecoverable := task.Kind == backfill.TaskReconcile &&
		slices.ContainsFunc(s.Topology.Targets, func(target change.Target) bool {
			_, isRecoverable := target.Sink.(change.Recoverable)
			return !isRecoverable && task.Targets[target.Name] != nil
		})
	if (task.Kind == backfill.TaskCopy || repairsUnrecoverable) && s.verification.dependsOnRange(task.Range) {
		names := strings.Join(slices.Sorted(maps.Keys(task.Targets)), ", ")
		if err := s.voidVerify(ctx, "rows are copied again to "+names); err != nil {
			return backfill.Result{}, err
		}
	}
	return s.tasks.executeCopy(ctx, task)
}

// addHaltedComparisons reports the shards that stay closed until the operator acts.
func (s *Service) addHaltedComparisons(o *observation) {
	total := o.stores[0]
	for _, shard := range o.stores[1 : 1+s.Cluster.Shards] {
		if total.err != nil || shard.err != nil {
			continue
		}
		if err := recovery.CheckComparison(total.state, shard.state); err != nil {
			o.storeProblems.add("a recovery needs the operator: %v", err)
		}
	}
}

// RaiseTotalChanges raises each shard's entry in changes to the last change that its reader has delivered to the total table.
func (s *Service) RaiseTotalChanges(changes map[int]change.Version) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for log, reader := range s.readers {
		if last := reader.GetLastChange(change.TotalLog); changes[int(log)].Less(last) {
			changes[int(log)] = last
		}
	}
}
