package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime/pprof"
	"time"

	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const (
	// profileVariable names a directory that gets a CPU profile, NODE-UNIXTIME.prof,
	// and a heap profile, NODE-UNIXTIME.heap, for each profileInterval.
	profileVariable = "TABLESPLIT_PROFILE_DIRECTORY"
	profileInterval = 5 * time.Second
)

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
