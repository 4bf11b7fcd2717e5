//go:build long

package test

import (
	"fmt"
	"testing"

	"github.com/tablesplit/tablesplit/internal/cli/localcluster"
	"github.com/tablesplit/tablesplit/internal/harness/workload"
)

func init() { isLong = true }

// TestHandoffPhases kills, pauses and cuts off each party at each phase of a cutover and of a rollback.
func TestHandoffPhases(t *testing.T) {
	parties := []workload.Target{
		workload.TargetSourceLeader, workload.TargetShardNode, workload.TargetSearchNode,
		workload.TargetReader, workload.TargetCopier, workload.TargetController,
	}
	oldOwners := map[workload.StepName]workload.Target{
		workload.StepCutover: workload.TargetSourceLeader, workload.StepRollback: workload.TargetShardNode,
	}
	for _, step := range []workload.StepName{workload.StepCutover, workload.StepRollback} {
		for _, party := range parties {
			for _, action := range []workload.Action{workload.ActionKill, workload.ActionPause, workload.ActionPartition} {
				t.Run(fmt.Sprintf("%s-%s-%s", step, action, party), func(t *testing.T) {
					runInParallel(t)
					spec := loadWorkload(t, "handoff-phases")
					for index := range spec.Faults {
						fault := &spec.Faults[index]
						fault.During, fault.Action, fault.Target = step, action, party
					}
					report := requireValidRun(t, spec, localcluster.Options{})
					if party != oldOwners[step] && report.MaxWriteStallSeconds > 2 {
						t.Errorf("a write took %.3fs: the bound is 2s, during these faults too", report.MaxWriteStallSeconds)
					}
				})
			}
		}
	}
}
