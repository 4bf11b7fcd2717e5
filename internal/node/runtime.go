package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime/debug"
	"runtime/metrics"
	"runtime/pprof"
	"time"

	"github.com/tablesplit/tablesplit/internal/config"
	"github.com/tablesplit/tablesplit/internal/wait"
)

const (
	// profileVariable names a directory that gets a CPU profile, NODE-UNIXTIME.prof,
	// and a heap profile, NODE-UNIXTIME.heap, for each profileInterval.
	profileVariable   = "TABLESPLIT_PROFILE_DIRECTORY"
	profileInterval   = 5 * time.Second
	heapLimitInterval = 500 * time.Millisecond
	// runtimeOverheadBytes stands for the stacks and metadata that count toward the limit too.
	runtimeOverheadBytes = 64 << 20
	gcPercent            = 400
)

// limitHeap holds the heap at its share of the budget, unless the live objects alone come close to that.
// The collector would then run without pause, and slow the node just when it has a backlog to work off.
// GOGC and GOMEMLIMIT take precedence.
func (n *node) limitHeap(ctx context.Context) {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for os.Getenv("GOMEMLIMIT") == "" {
		metrics.Read(live)
		debug.SetMemoryLimit(max(getHeapLimit(n.cluster, n.self), int64(live[0].Value.Uint64())*3/2+runtimeOverheadBytes))
		if !wait.Sleep(ctx, heapLimitInterval) {
			return
		}
	}
}

// getHeapLimit leaves room for what the storage engines allocate or map outside the Go heap.
func getHeapLimit(cluster *config.Config, self *config.Node) int64 {
	if hasRowStore(self) || self.HasRole(config.RoleSearch) {
		return int64(cluster.Memory) * 3 / 10
	}
	return int64(cluster.Memory) * 8 / 10
}

func hasRowStore(self *config.Node) bool {
	return self.HasRole(config.RoleSource) || self.HasRole(config.RoleShard)
}

// getRoleMemory returns the share of the node's budget for one of its row store, index and splitter.
func (n *node) getRoleMemory() int64 {
	shareCount := int64(0)
	for _, hasShare := range []bool{hasRowStore(n.self), n.self.HasRole(config.RoleSearch), n.self.HasRole(config.RoleSplitter)} {
		if hasShare {
			shareCount++
		}
	}
	return int64(n.cluster.Memory) / max(1, shareCount)
}

func (n *node) startProfiler() error {
	directory := os.Getenv(profileVariable)
	if directory == "" {
		return nil
	}
	n.startLoop(func(ctx context.Context) {
		for ctx.Err() == nil {
			prefix := filepath.Join(directory, fmt.Sprintf("%s-%d", n.self.Name, time.Now().Unix()))
			err := writeProfile(prefix+".prof", func(file io.Writer) error { return recordCPUProfile(ctx, file) })
			if err = errors.Join(err, writeProfile(prefix+".heap", pprof.WriteHeapProfile)); err != nil {
				n.logger.Warn("the profiler stops", "error", err)
				return
			}
		}
	})
	return nil
}

func writeProfile(path string, write func(io.Writer) error) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(write(file), file.Close())
}

func recordCPUProfile(ctx context.Context, file io.Writer) error {
	err := pprof.StartCPUProfile(file)
	if err == nil {
		wait.Sleep(ctx, profileInterval)
		pprof.StopCPUProfile()
	}
	return err
}
