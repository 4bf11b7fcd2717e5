package splitter

import (
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/tablesplit/tablesplit/internal/cluster/controller"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/split/backfill"
	"github.com/tablesplit/tablesplit/internal/split/recovery"
)

func (s *Service) newSupervisor() *recovery.Supervisor {
	voidVerify := func(ctx context.Context, name string) error {
		return s.voidVerify(ctx, name+" is affected by a recovery from lost commits")
	}
	return &recovery.Supervisor{Topology: s.Topology, VoidVerify: voidVerify, Logger: s.Logger}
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
