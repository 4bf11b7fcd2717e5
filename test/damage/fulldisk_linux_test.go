package damage

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

// A file size limit of 0 fails every write as a full disk does, and needs no privileges.
func setFileSizeLimit(t *testing.T, pid int, byteCount uint64) {
	requireNoError(t, unix.Prlimit(pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: byteCount, Max: unix.RLIM_INFINITY}, nil))
}

// limitedNode is a node that was started on a full disk. It logs to a pipe, which the limit spares.
type limitedNode struct {
	process *os.Process

	mutex     sync.Mutex
	output    strings.Builder
	hasExited bool
}

func (n *limitedNode) Write(data []byte) (int, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.output.Write(data)
}

func (n *limitedNode) hasLogged(text string) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return strings.Contains(n.output.String(), text)
}

func (n *limitedNode) isStopped() bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.hasExited
}

func (s *session) startOnFullDisk(name string) *limitedNode {
	node := &limitedNode{}
	script := fmt.Sprintf(`ulimit -S -f 0 && exec "$0" node --config "$1" --name %s`, name)
	command := exec.CommandContext(s.ctx, "sh", "-c", script, executable, s.cluster.Config.Path)
	command.Stderr = node
	requireNoError(s.T, command.Start())
	node.process = command.Process
	go func() {
		_ = command.Wait()
		node.mutex.Lock()
		defer node.mutex.Unlock()
		node.hasExited = true
	}()
	s.Cleanup(func() { waitUntil(s.T, name+" is killed", node.isStopped) })
	waitUntil(s.T, name+" reports the full disk", func() bool { return node.hasLogged(syscall.EFBIG.Error()) })
	return node
}

func TestNodeOnAFullDisk(t *testing.T) {
	t.Parallel()
	f, name := createFixture(t), nodeNames[0]
	t.Run("exits after SIGTERM", func(t *testing.T) {
		node := f.restoreData(t).startOnFullDisk(name)
		requireNoError(t, node.process.Signal(syscall.SIGTERM))
		waitUntil(t, "the node exits", node.isStopped)
	})
	t.Run("deletes unlisted segments and starts once space is freed", func(t *testing.T) {
		s := f.restoreData(t)
		const unlistedName = "index/0/99999999.segment"
		requireNoError(t, os.WriteFile(s.getPath(name, unlistedName), []byte("part of a merge"), 0o600))
		node := s.startOnFullDisk(name)
		waitUntil(t, "the node deletes "+unlistedName, func() bool { return !s.hasFile(name, unlistedName) })
		setFileSizeLimit(t, node.process.Pid, unix.RLIM_INFINITY)
		for _, other := range nodeNames[1:] {
			requireNoError(t, s.cluster.StartNode(other))
		}
		reader := s.newProbe(f.routes, name)
		waitUntil(t, "the node answers", func() bool { return reader.checkSearches() == nil })
		if node.hasLogged("damaged") {
			t.Fatal("the node deleted a file that it needs")
		}
	})
	t.Run("continues once space is freed", func(t *testing.T) {
		s := f.restoreData(t)
		s.startCluster()
		pid := s.cluster.FindNode(name).PID
		setFileSizeLimit(t, pid, 0)
		s.changeRows(100, 110, 4)
		setFileSizeLimit(t, pid, unix.RLIM_INFINITY)
		reader := s.newProbe(f.routes, name)
		reader.requireAllAnswers()
		s.requireRecovery(reader)
	})
}
