package localcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/system/fsutil"
)

const (
	pollInterval = 10 * time.Millisecond
	// stopTimeout is the time from SIGTERM to SIGKILL.
	stopTimeout  = 15 * time.Second
	logTailBytes = 2000
)

// getOutputPath returns the file with a process's stdout and stderr. A node rotates its LogFile, so its panics need another.
func (c *Cluster) getOutputPath(name string) string {
	if _, isServer := c.findServer(name); isServer {
		return c.FindNode(name).LogFile
	}
	return filepath.Join(c.GetLogDirectory(), name+".stderr.log")
}

// StartNode starts a node that is not running.
//
// The process inherits an exclusive lock on its output file, which the kernel
// releases at its exit. A recorded process id is signalled only while that lock
// is held, so an id that was reused by another process never is.
func (c *Cluster) StartNode(name string) error {
	if err := os.MkdirAll(c.GetLogDirectory(), 0o700); err != nil {
		return err
	}
	outputFile, err := os.OpenFile(c.getOutputPath(name), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer outputFile.Close()
	// IsRunning holds a shared lock for an instant, so a conflict is retried.
	for attempt := 0; syscall.Flock(int(outputFile.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) != nil; attempt++ {
		if attempt == 100 {
			return fmt.Errorf("node %s is running already", name)
		}
		time.Sleep(pollInterval)
	}
	command, err := c.newCommand(name)
	if err != nil {
		return err
	}
	command.Stdout, command.Stderr = outputFile, outputFile
	if _, isServer := c.findServer(name); c.options.IsTemporary && !isServer {
		command.Stderr = outputRelay(outputFile.Name())
	}
	command.Env = append(os.Environ(), c.options.Environment...)
	if err := command.Start(); err != nil {
		return fmt.Errorf("start node %s: %w", name, err)
	}
	c.setPriority(name, command.Process.Pid)
	return c.recordProcess(name, command.Process.Pid, watchChild(command))
}

// findChild returns nil for a node that another process has started, or that was killed.
func (c *Cluster) findChild(name string) *child {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.children[name]
}

// findDirectoryOwner returns the process that runs on the node's data directory, however it was started.
func findDirectoryOwner(node Node) (pid int, isLocked bool) {
	return fsutil.FindLockOwner(filepath.Join(node.DataDirectory, config.LockFileName))
}

// IsRunning reports whether the node's process still exists: the one that was last started, or the one that Open found.
func (c *Cluster) IsRunning(name string) bool {
	if started := c.findChild(name); started != nil {
		return !started.hasExited()
	}
	node := c.FindNode(name)
	if pid, _ := findDirectoryOwner(node); pid > 0 && pid == node.PID {
		return true
	}
	outputFile, err := os.Open(c.getOutputPath(name))
	if err != nil {
		return false
	}
	defer outputFile.Close()
	return node.PID > 0 && errors.Is(syscall.Flock(int(outputFile.Fd()), syscall.LOCK_SH|syscall.LOCK_NB), syscall.EWOULDBLOCK)
}

// SignalNode sends a signal to a node. It is an error if the node is not running.
func (c *Cluster) SignalNode(name string, signal syscall.Signal) error {
	pid := c.FindNode(name).PID
	if pid <= 0 || !c.IsRunning(name) {
		return fmt.Errorf("node %s is not running", name)
	}
	if _, isServer := c.findServer(name); isServer {
		return signalServer(pid, signal)
	}
	return syscall.Kill(pid, signal)
}

// KillNodes sends SIGKILL to all of the nodes, and then waits for their exit.
func (c *Cluster) KillNodes(names ...string) error {
	var err error
	for _, name := range names {
		err = errors.Join(err, c.SignalNode(name, syscall.SIGKILL))
	}
	for _, name := range names {
		c.waitForExit(context.Background(), name)
		err = errors.Join(err, c.recordProcess(name, 0, nil))
	}
	return err
}

func (c *Cluster) waitForExit(ctx context.Context, name string) {
	for c.IsRunning(name) && ctx.Err() == nil {
		time.Sleep(pollInterval)
	}
}

// StopNode sends SIGTERM to a node, and SIGKILL if it remains after stopTimeout or the end of ctx.
func (c *Cluster) StopNode(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, stopTimeout)
	defer cancel()
	// These fail for a node that has exited, which is the goal.
	_ = c.SignalNode(name, syscall.SIGTERM)
	_ = c.SignalNode(name, syscall.SIGCONT)
	c.waitForExit(ctx, name)
	if err := c.KillNodes(name); c.IsRunning(name) {
		return err
	}
	return nil
}

// Stop stops every node at once. Their ports stay reserved for a restart, until the Cluster is garbage collected.
func (c *Cluster) Stop(ctx context.Context) error {
	nodes := c.ListNodes()
	errs := make([]error, len(nodes))
	var stops sync.WaitGroup
	for index, node := range nodes {
		stops.Go(func() { errs[index] = c.StopNode(ctx, node.Name) })
	}
	stops.Wait()
	return errors.Join(errs...)
}

// UpgradeNode makes a node use Executable instead of OldExecutable from its next start.
func (c *Cluster) UpgradeNode(name string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.upgradedNodes = append(c.upgradedNodes, name)
}

func (c *Cluster) getExecutable(name string) string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.options.OldExecutable == "" || slices.Contains(c.upgradedNodes, name) {
		return c.options.Executable
	}
	return c.options.OldExecutable
}

// RunCommand runs Executable with arguments against the cluster. An error has its output.
func (c *Cluster) RunCommand(ctx context.Context, arguments ...string) error {
	command := exec.CommandContext(ctx, c.options.Executable, append(arguments, "--config", c.Config.Path)...)
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", strings.Join(arguments, " "), err, output)
	}
	return nil
}

// ReadLogTail returns the end of a node's log and output or, if it has one, the start of its panic.
// For a node that has exited by itself, the end has the exit status or the signal.
func (c *Cluster) ReadLogTail(name string) string {
	text := ""
	for _, path := range slices.Compact([]string{c.FindNode(name).LogFile, c.getOutputPath(name)}) {
		// A node that fails before it opens its log has only output.
		data, err := os.ReadFile(path)
		if err != nil && !errors.Is(err, os.ErrNotExist) {
			return err.Error()
		}
		text += "\n" + strings.TrimSpace(string(data))
	}
	if started := c.findChild(name); started != nil && started.hasExited() {
		text += "\n" + started.state.String()
	}
	if start := max(strings.LastIndex(text, "\npanic: "), strings.LastIndex(text, "\nfatal error: ")); start >= 0 {
		return strings.TrimSpace(text[start:min(len(text), start+logTailBytes)])
	}
	return strings.TrimSpace(text[max(0, len(text)-logTailBytes):])
}

// FindLogLines returns the lines in the nodes' logs that contain text.
func (c *Cluster) FindLogLines(text string) (lines []string) {
	for _, node := range c.ListNodes() {
		data, _ := os.ReadFile(node.LogFile) // A node that never ran has no log.
		for line := range strings.Lines(string(data)) {
			if strings.Contains(line, text) {
				lines = append(lines, strings.TrimSpace(line))
			}
		}
	}
	return lines
}
