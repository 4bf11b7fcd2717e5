package replication_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tablesplit/tablesplit/internal/cluster/replication"
	"github.com/tablesplit/tablesplit/internal/cluster/replication/replicationtest"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

func listFiles(t *testing.T, node *testNode, directory, suffix string) []string {
	t.Helper()
	names, err := node.FS.List(directory)
	if err != nil {
		t.Fatal(err)
	}
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, suffix) })
	slices.Sort(names)
	return names
}

// corruptFile changes the first occurrence of content in the files of directory.
func corruptFile(t *testing.T, node *testNode, directory, content string) {
	t.Helper()
	for _, name := range listFiles(t, node, directory, "") {
		file, err := node.FS.OpenReadWrite(directory+"/"+name, vfs.WriteCategoryUnspecified)
		if err != nil {
			t.Fatal(err)
		}
		data, err := io.ReadAll(file)
		offset := bytes.Index(data, []byte(content))
		if err == nil && offset >= 0 {
			_, err = file.WriteAt([]byte{^data[offset]}, int64(offset))
		}
		if err := errors.Join(err, file.Close()); err != nil {
			t.Fatal(err)
		}
		if offset >= 0 {
			return
		}
	}
	t.Fatalf("no file in %s contains %q", directory, content)
}

// startFailingCluster passes n0's file operations through inject, and returns n0's fatal errors.
func startFailingCluster(t *testing.T, inject func(errorfs.Op) error) (testCluster, <-chan error) {
	t.Helper()
	fatalErrors := make(chan error, 2)
	return startCluster(t, replicationtest.Options{Configure: func(node *testNode, options *replication.Options) {
		if node.Name == "n0" {
			options.FS = errorfs.Wrap(options.FS, errorfs.InjectorFunc(inject))
			options.OnFatal = func(err error) { fatalErrors <- err }
			options.SlowSyncTimeout = 0
		}
	}}), fatalErrors
}

func TestFullDiskStopsTheNodeAndLosesNothing(t *testing.T) {
	t.Parallel()
	for _, directory := range []string{"wal", "attachments"} {
		t.Run(directory, func(t *testing.T) {
			t.Parallel()
			var isFull atomic.Bool
			c, fatalErrors := startFailingCluster(t, func(op errorfs.Op) error {
				if isFull.Load() && op.Kind == errorfs.OpFileWriteAt && strings.Contains(op.Path, directory) {
					return syscall.ENOSPC
				}
				return nil
			})
			c.write(testGroup, "before", "1")
			isFull.Store(true)
			if _, err := c.Nodes[0].Group(testGroup).ProposeAttachment(t.Context(), []byte("a"), []byte("data")); err == nil {
				t.Fatal("a node with a full disk acknowledged a write")
			}
			if err := <-fatalErrors; !errors.Is(err, syscall.ENOSPC) || !strings.Contains(err.Error(), directory) {
				t.Fatalf("got %v, expected ENOSPC in %s", err, directory)
			}
			c.write(testGroup, "after", "2")
			isFull.Store(false)
			c.Nodes[0].Stop()
			c.Nodes[0].Start()
			c.requireValue(c.Nodes[0], "before", "1")
			c.requireValue(c.Nodes[0], "after", "2")
		})
	}
}

func TestLeaderWithAStalledDiskHandsOver(t *testing.T) {
	t.Parallel()
	var isStalled atomic.Bool
	c, _ := startFailingCluster(t, func(errorfs.Op) error {
		for isStalled.Load() {
			time.Sleep(time.Millisecond)
		}
		return nil
	})
	isStalled.Store(true)
	defer isStalled.Store(false)
	c.Nodes[0].Group(testGroup).ProposeAsync([]byte("k=v"), func([]byte, error) {})
	c.WaitUntil("n0 hands over", func() bool { return !c.Nodes[0].Group(testGroup).IsLeader() })
	c.requireValue(c.Nodes[1], "k", "v")
}

func TestCorruptLogIsRefusedAtStart(t *testing.T) {
	t.Parallel()
	c := startCluster(t, replicationtest.Options{})
	c.write(testGroup, "k", "damaged")
	c.write(testGroup, "later", "1")
	c.Nodes[0].Stop()
	corruptFile(t, c.Nodes[0], "/raft/wal", "damaged")
	if err := c.Nodes[0].TryStart(); !failure.Is(err, failure.Corrupt) || !strings.Contains(err.Error(), ".wal") {
		t.Fatalf("got %v, expected Corrupt with a file name", err)
	}
	c.Nodes[0].Wipe()
	c.Nodes[0].Start()
	c.requireValue(c.Nodes[0], "k", "damaged")
}

func TestCorruptDataIsNotReplicated(t *testing.T) {
	t.Parallel()
	for directory, content := range map[string]string{"/raft/wal": "command", "/raft/attachments": "contents"} {
		t.Run(content, func(t *testing.T) {
			t.Parallel()
			c, fatalErrors := startFailingCluster(t, func(errorfs.Op) error { return nil })
			c.Nodes[2].Stop()
			if _, err := c.Nodes[0].Group(testGroup).ProposeAttachment(t.Context(), []byte("command"), []byte("contents")); err != nil {
				t.Fatal(err)
			}
			// The leader evicts the entry once it considers n2 down.
			time.Sleep(2 * time.Second)
			corruptFile(t, c.Nodes[0], directory, content)
			c.Nodes[2].Start()
			if err := <-fatalErrors; !failure.Is(err, failure.Corrupt) || !strings.Contains(err.Error(), directory) {
				t.Fatalf("got %v, expected Corrupt in %s", err, directory)
			}
			c.requireValue(c.Nodes[2], "command", replicationtest.FormatAttachment([]byte("contents")))
		})
	}
}

func TestStateBehindTheCompactedLogIsRefused(t *testing.T) {
	t.Parallel()
	c := startCluster(t, replicationtest.Options{Configure: useSmallLog})
	c.fillLog(testGroup, 200)
	c.WaitUntil("the log is compacted", func() bool { return getStatus(c.Nodes[0]).FirstIndex > 2 })
	c.write(testGroup, "k", "v")
	c.Nodes[0].Stop()
	if err := c.Nodes[0].FS.Remove("/map-7"); err != nil {
		t.Fatal(err)
	}
	if err := c.Nodes[0].TryStart(); !failure.Is(err, failure.Corrupt) {
		t.Fatalf("got %v, expected Corrupt", err)
	}
}

// unflushedMachine never flushes, so its log cannot be compacted.
type unflushedMachine struct{ *replicationtest.MapMachine }

func (unflushedMachine) RequestFlush() {}

func TestLogStaysBoundedWithIdleGroupsAndADeadFollower(t *testing.T) {
	t.Parallel()
	const idleGroup, unflushedGroup = 8, 9
	c := startCluster(t, replicationtest.Options{
		Groups: []uint32{testGroup, idleGroup, unflushedGroup}, Configure: useSmallLog,
		OpenStateMachine: func(node *testNode, group *replication.Group) (replication.StateMachine, error) {
			machine, err := replicationtest.OpenMapMachine(node, group)
			if group.ID() == unflushedGroup {
				machine = unflushedMachine{machine.(*replicationtest.MapMachine)}
			}
			return machine, err
		},
	})
	c.Nodes[2].Stop()
	c.write(idleGroup, "k", "idle")
	c.write(unflushedGroup, "k", "unflushed")
	c.fillLog(testGroup, 1000)
	for _, node := range c.Nodes[:2] {
		c.WaitUntil("the log shrinks to its retention", func() bool { return len(listFiles(t, node, "/raft/wal", ".wal")) <= 9 })
	}
	c.CutPower(nil, c.Nodes...)
	for _, node := range c.Nodes {
		node.Start()
	}
	for group, expected := range map[uint32]string{testGroup: "", idleGroup: "idle", unflushedGroup: "unflushed"} {
		c.requireConvergence(group, c.Nodes...)
		if value := c.Nodes[2].Group(group).StateMachine().(mapMachine).Get("k"); value != expected {
			t.Errorf("group %d has k=%q, expected %q", group, value, expected)
		}
	}
}

// gatedMachine blocks in Apply while isBlocked is set.
type gatedMachine struct {
	*replicationtest.MapMachine
	isBlocked *atomic.Bool
}

func (m gatedMachine) Apply(commands []replication.Command, lastIndex uint64) error {
	for m.isBlocked.Load() {
		time.Sleep(time.Millisecond)
	}
	return m.MapMachine.Apply(commands, lastIndex)
}

func TestBlockedApplyOverloadsOnlyItsOwnGroup(t *testing.T) {
	t.Parallel()
	const otherGroup = 8
	var isBlocked atomic.Bool
	c := startCluster(t, replicationtest.Options{
		NodeCount: 1, Groups: []uint32{testGroup, otherGroup},
		OpenStateMachine: func(node *testNode, group *replication.Group) (replication.StateMachine, error) {
			machine, err := replicationtest.OpenMapMachine(node, group)
			if group.ID() == testGroup {
				machine = gatedMachine{machine.(*replicationtest.MapMachine), &isBlocked}
			}
			return machine, err
		},
	})
	isBlocked.Store(true)
	defer isBlocked.Store(false)
	results := make(chan error, 100)
	acceptedCount := 0
	for ; len(results) == 0 && acceptedCount < cap(results); acceptedCount++ {
		c.Nodes[0].Group(testGroup).ProposeAsync(fmt.Append(nil, "k=", strings.Repeat("x", 1<<20)), func(_ []byte, err error) { results <- err })
	}
	if len(results) != 1 || !failure.Is(<-results, failure.Overloaded) {
		t.Fatalf("no Overloaded error after %d MiB", acceptedCount)
	}
	c.write(otherGroup, "k", "v")
	isBlocked.Store(false)
	for range acceptedCount - 1 {
		if err := <-results; err != nil {
			t.Fatal(err)
		}
	}
}
