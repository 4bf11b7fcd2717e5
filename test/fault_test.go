package test

import (
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
)

var shortWorkloads = []string{
	"late-chunk", "lost-disks", "power-loss", "random",
	"random-commands", "random-full-disk", "random-recover", "random-sql", "random-upgrade",
}

// runInParallel lets the long set use -parallel. The short set does so only with two cores per cluster.
func runInParallel(t *testing.T) {
	if isLong || runtime.GOMAXPROCS(0) >= 2*len(shortWorkloads) {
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
		if !isLong && !slices.Contains(shortWorkloads, name) {
			continue
		}
		t.Run(name, func(t *testing.T) {
			runInParallel(t)
			requireValidRun(t, loadWorkload(t, name))
		})
	}
}
