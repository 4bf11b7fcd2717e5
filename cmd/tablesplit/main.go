// Command tablesplit splits a busy table into hash shards while it keeps serving.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"syscall"

	"github.com/tablesplit/tablesplit/internal/cli"
)

// A restart needs the main thread, because exec keeps the parent-death signal only of the thread that calls it.
func init() { runtime.LockOSThread() }

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// A second signal ends the process at once.
	context.AfterFunc(ctx, stop)
	// The command runs on a goroutine of its own, which is not locked to a thread.
	statuses := make(chan int)
	go func() { statuses <- cli.Run(ctx, os.Args[1:], os.Stdin, os.Stdout, os.Stderr) }()
	status := <-statuses
	if status == cli.StatusRestart {
		status = restartProcess(ctx)
	}
	os.Exit(status)
}

// restartProcess replaces the process, which keeps its id. It returns an exit status if it fails or ctx has ended.
func restartProcess(ctx context.Context) int {
	if signal.Reset(); ctx.Err() != nil {
		return 0
	}
	executable, err := os.Executable()
	if err == nil {
		err = syscall.Exec(executable, os.Args, os.Environ())
	}
	fmt.Fprintf(os.Stderr, "tablesplit: restart %s: %v\n", executable, err)
	return 1
}
