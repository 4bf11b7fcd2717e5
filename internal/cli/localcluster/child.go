package localcluster

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"
)

// child is a node that this process has started.
type child struct {
	// exited is closed once the process has been reaped, after which state is valid.
	exited chan struct{}
	state  *os.ProcessState
}

func watchChild(command *exec.Cmd) *child {
	c := &child{exited: make(chan struct{})}
	go func() {
		_ = command.Wait() // The state has the outcome.
		c.state = command.ProcessState
		close(c.exited)
	}()
	return c
}

func (c *child) hasExited() bool {
	select {
	case <-c.exited:
		return true
	default:
		return false
	}
}

// outputRelay appends to the file at its path. As a node's stderr it makes this process do the writing, so that the
// last message of a node under SetDiskFull is kept.
type outputRelay string

// Write reports no error, because the pipe would then close, and the node would die of SIGPIPE.
func (path outputRelay) Write(data []byte) (int, error) {
	if file, err := os.OpenFile(string(path), os.O_WRONLY|os.O_APPEND, 0); err == nil {
		_, _ = file.Write(data)
		_ = file.Close()
	}
	return len(data), nil
}

// WaitUntilPaused returns once a node that got SIGSTOP has no running thread. Each first finishes its system call,
// which can take seconds on a busy disk. Without /proc it returns at once.
func (c *Cluster) WaitUntilPaused(name string) {
	pattern := fmt.Sprintf("/proc/%d/task/*/stat", c.FindNode(name).PID)
	for c.IsRunning(name) {
		if paths, _ := filepath.Glob(pattern); !slices.ContainsFunc(paths, isThreadActive) {
			return
		}
		time.Sleep(pollInterval)
	}
}

func isThreadActive(statPath string) bool {
	// The state follows the command name, which is in parentheses. A thread that has exited has no file.
	text, _ := os.ReadFile(statPath)
	fields := bytes.Fields(text[bytes.LastIndexByte(text, ')')+1:])
	return len(fields) > 0 && bytes.ContainsAny(fields[0], "RSD")
}
