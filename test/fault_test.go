package test

import (
	"flag"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/workload"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "the first seed of TestRandomFaults")
	seedCount = flag.Uint64("seeds", 2, "the number of runs of TestRandomFaults")

	shortWorkloads = []string{"power-loss", "late-chunk", "lost-disks", "rebuild"}
	// templateWorkloads are run by their own tests.
	templateWorkloads = []string{"handoff-phases", "random"}
)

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
		if slices.Contains(templateWorkloads, name) {
			continue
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

// TestRandomFaults replaces the lost disks with power losses, of single nodes and of all, for every fourth seed.
func TestRandomFaults(t *testing.T) {
	var faultCount, operationCount, anomalyCount atomic.Int64
	t.Cleanup(func() {
		t.Logf("total: %d runs, %d faults, %d operations, %d anomalies", *seedCount, faultCount.Load(), operationCount.Load(), anomalyCount.Load())
	})
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprintf("seed-%d", seed), func(t *testing.T) {
			runInParallel(t)
			spec := loadWorkload(t, "random")
			if spec.Seed = seed; seed%4 == 0 {
				spec.RandomFaults.Actions = []workload.Action{workload.ActionPowerLoss, workload.ActionPowerLoss, workload.ActionKill, workload.ActionPause, workload.ActionPartition}
				spec.RandomFaults.Targets = append([]workload.Target{workload.TargetAll}, workload.SingleNodeTargets...)
			}
			report := requireValidRun(t, spec)
			faultCount.Add(int64(len(report.Faults)))
			operationCount.Add(int64(report.OperationCount))
			anomalyCount.Add(int64(report.AnomalyCount))
		})
	}
}

// TestHandoffPhases kills, pauses and cuts off each party at each phase of a cutover and of a rollback.
func TestHandoffPhases(t *testing.T) {
	parties := []workload.Target{
		workload.TargetSourceLeader, workload.TargetShardNode, workload.TargetSearchNode,
		workload.TargetReader, workload.TargetCopier, workload.TargetController,
	}
	oldOwners := map[workload.StepName]workload.Target{workload.StepCutover: workload.TargetSourceLeader, workload.StepRollback: workload.TargetShardNode}
	for _, step := range []workload.StepName{workload.StepCutover, workload.StepRollback} {
		for _, party := range parties {
			for _, action := range []workload.Action{workload.ActionKill, workload.ActionPause, workload.ActionPartition} {
				t.Run(fmt.Sprintf("%s-%s-%s", step, action, party), func(t *testing.T) {
					// The short set has the coordinator's crash in the middle of a rollback.
					if step != workload.StepRollback || party != workload.TargetCopier || action != workload.ActionKill {
						requireLongSet(t)
					}
					runInParallel(t)
					spec := loadWorkload(t, "handoff-phases")
					for index := range spec.Faults {
						fault := &spec.Faults[index]
						fault.During, fault.Action, fault.Target = step, action, party
					}
					if party != oldOwners[step] {
						spec.Expect.MaxWriteStall = 2 * time.Second
					}
					requireValidRun(t, spec)
				})
			}
		}
	}
}
