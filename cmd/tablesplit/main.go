// Command tablesplit splits a busy table into hash shards while it keeps serving.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"syscall"
	"time"

	"github.com/tablesplit/tablesplit/internal/cli"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const (
	// minRestartInterval limits the rate of restarts whose cause persists.
	minRestartInterval = time.Second
	// delayVariable makes the new process do that waiting, because the goroutines of a failed store may panic.
	delayVariable = "TABLESPLIT_RESTART_DELAY"
)

// A restart needs the main thread, because exec keeps the parent-death signal only of the thread that calls it.
func init() { runtime.LockOSThread() }

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// A second signal ends the process at once.
	context.AfterFunc(ctx, stop)
	if delay, err := time.ParseDuration(os.Getenv(delayVariable)); err == nil && !wait.Sleep(ctx, delay) {
		return
	}
	start := time.Now()
	// The command runs on a goroutine of its own, which is not locked to a thread.
	statuses := make(chan int)
	go func() { statuses <- cli.Run(ctx, os.Args[1:], os.Stdin, os.Stdout, os.Stderr) }()
	status := <-statuses
	if status == cli.StatusRestart {
		status = restartProcess(ctx, minRestartInterval-time.Since(start))
	}
	os.Exit(status)
}

// restartProcess replaces the process, which keeps its id. It returns an exit status if it fails or ctx has ended.
func restartProcess(ctx context.Context, delay time.Duration) int {
	if signal.Reset(); ctx.Err() != nil {
		return 0
	}
	executable, err := os.Executable()
	if err = errors.Join(err, os.Setenv(delayVariable, delay.String())); err == nil {
		err = syscall.Exec(executable, os.Args, os.Environ())
	}
	fmt.Fprintf(os.Stderr, "tablesplit: restart %s: %v\n", executable, err)
	return 1
}
