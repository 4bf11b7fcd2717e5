package test

import (
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/tablesplit/tablesplit/internal/cli/localcluster"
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
		layouts := map[string]bool{name: false}
		if loadWorkload(t, name).SQLClients != nil {
			layouts = map[string]bool{name + "-schemas": false, name + "-databases": true}
		}
		for testName, hasShardDatabases := range layouts {
			t.Run(testName, func(t *testing.T) {
				runInParallel(t)
				requireValidRun(t, loadWorkload(t, name), localcluster.Options{HasShardDatabases: hasShardDatabases})
			})
		}
	}
}
