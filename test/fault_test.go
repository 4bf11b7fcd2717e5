package test

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tablesplit/tablesplit/internal/workload"
)

var shortWorkloads = []string{"late-chunk", "lost-disks", "power-loss", "random"}

// runInParallel lets the long set use -parallel. The short set runs one cluster at a time, to fit two cores.
func runInParallel(t *testing.T) {
	if *isLong {
		t.Parallel()
	}
}

func TestFaultWorkloads(t *testing.T) {
	paths, err := filepath.Glob(filepath.Join("..", "workloads", "faults", "*.yaml"))
	if err != nil || len(paths) == 0 {
		t.Fatalf("found %d workloads: %v", len(paths), err)
	}
	for _, path := range paths {
		name := strings.TrimSuffix(filepath.Base(path), ".yaml")
		if name == "handoff-phases" {
			continue // the template of TestHandoffPhases
		}
		t.Run(name, func(t *testing.T) {
			spec := loadWorkload(t, name)
			if !slices.Contains(shortWorkloads, name) {
				requireLongSet(t)
			}
			runInParallel(t)
			requireValidRun(t, spec)
		})
	}
}

// TestHandoffPhases kills, pauses and cuts off each party at each phase of a cutover and of a rollback.
func TestHandoffPhases(t *testing.T) {
	requireLongSet(t)
	parties := []workload.Target{
		workload.TargetSourceLeader, workload.TargetShardNode, workload.TargetSearchNode,
		workload.TargetReader, workload.TargetCopier, workload.TargetController,
	}
	oldOwners := map[workload.StepName]workload.Target{workload.StepCutover: workload.TargetSourceLeader, workload.StepRollback: workload.TargetShardNode}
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
					report := requireValidRun(t, spec)
					if party != oldOwners[step] && report.MaxWriteStallSeconds > 2 {
						t.Errorf("a write took %.3fs: the bound is 2s, during these faults too", report.MaxWriteStallSeconds)
					}
				})
			}
		}
	}
}
