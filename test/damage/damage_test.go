package damage

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/tablesplit/tablesplit/internal/cluster/routing"
	"github.com/tablesplit/tablesplit/internal/server/admin"
)

var (
	seedCount = flag.Int("seeds", 4, "the number of seeds; 108 cover each operation on each kind of file")
	firstSeed = flag.Int("first-seed", 0, "the first seed")
)

// fileKinds is every kind of file and directory of a node. The receipts are in the live layer.
// The spool is an unlinked file, which internal/split/stream damages.
var fileKinds = []string{
	"rows/base/MANIFEST-*", "index/*/*.segment", "raft/wal/*.wal", "rows/base",
	"rows/live/MANIFEST-*", "rows/live/*.sst", "rows/live/*.blob", "rows/base/*.sst", "rows/*/OPTIONS-*",
	"rows/*/marker.manifest.*", "rows/*/marker.format-version.*", "rows/progress", "rows/log-*/*.segment",
	"raft/attachments/*", "index/*/manifest", "controller/state.json", "identity.json",
	"rows/live", "rows/log-*", "rows", "raft/wal", "raft/attachments", "raft", "index/*", "index", "controller", ".",
}

// operation damages the file or directory at path, and returns a description. backups has its earlier versions.
type operation func(t *testing.T, random *rand.Rand, path string, backups []string) string

// The counts of operations and fileKinds are coprime, so consecutive seeds visit every pair.
var operations = []operation{flipBit, truncateFile, deletePath, rollBackPath}

// chooseFile returns a file with contents at or below path, and its size. If there is none, it returns path and 0.
func chooseFile(t *testing.T, random *rand.Rand, path string) (chosen string, size int64) {
	chosen, fileCount := path, 0
	requireNoError(t, filepath.Walk(path, func(path string, info os.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() && info.Size() > 0 {
			if fileCount++; random.IntN(fileCount) == 0 {
				chosen, size = path, info.Size()
			}
		}
		return err
	}))
	return chosen, size
}

// chooseOffset favors headers and footers.
func chooseOffset(random *rand.Rand, size int64) int64 {
	margin := random.Int64N(min(size, 32))
	return []int64{margin, size - 1 - margin, random.Int64N(size), random.Int64N(size)}[random.IntN(4)]
}

// editFile changes a file in place, so that a running node sees the change. An empty file gets a byte instead.
func editFile(t *testing.T, random *rand.Rand, path string, edit func(file *os.File, offset int64) error) string {
	path, size := chooseFile(t, random, path)
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	requireNoError(t, err)
	defer file.Close()
	if size == 0 {
		must(file.Write([]byte{1}))
		return path + ", which was empty"
	}
	offset := chooseOffset(random, size)
	requireNoError(t, edit(file, offset))
	return fmt.Sprintf("%s at offset %d of %d", path, offset, size)
}

func flipBit(t *testing.T, random *rand.Rand, path string, _ []string) string {
	return "flipped a bit of " + editFile(t, random, path, func(file *os.File, offset int64) error {
		var data [1]byte
		must(file.ReadAt(data[:], offset))
		_, err := file.WriteAt([]byte{data[0] ^ 1<<random.IntN(8)}, offset)
		return err
	})
}

func truncateFile(t *testing.T, random *rand.Rand, path string, _ []string) string {
	return "truncated " + editFile(t, random, path, (*os.File).Truncate)
}

func deletePath(t *testing.T, _ *rand.Rand, path string, _ []string) string {
	requireNoError(t, os.RemoveAll(path))
	return "deleted " + path
}

// rollBackPath restores an earlier version that differs. Without one, the earlier state is that path does not exist.
func rollBackPath(t *testing.T, random *rand.Rand, path string, backups []string) string {
	current, _ := os.ReadFile(path)
	for _, index := range random.Perm(len(backups)) {
		if info, err := os.Stat(backups[index]); err != nil {
			continue
		} else if info.IsDir() {
			replaceDirectory(t, path, backups[index])
		} else if earlier := must(os.ReadFile(backups[index])); bytes.Equal(earlier, current) {
			continue
		} else {
			requireNoError(t, os.WriteFile(path, earlier, 0o600))
		}
		return fmt.Sprintf("rolled back %s to backup %d", path, index)
	}
	return deletePath(t, random, path, nil)
}

func TestDamagedNodeAnswersCorrectlyAndRecoversByItself(t *testing.T) {
	t.Parallel()
	f := createFixture(t)
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { f.runSeed(t, seed) })
	}
}

// runSeed damages one file of one node: while the cluster is down, while only that node is, or while it runs.
func (f *fixture) runSeed(t *testing.T, seed int) {
	s, random := f.restoreData(t), rand.New(rand.NewPCG(uint64(seed), 0))
	kind, node := fileKinds[seed%len(fileKinds)], nodeNames[random.IntN(2)]
	damageFile := func(moment string) {
		paths := slices.DeleteFunc(must(filepath.Glob(s.getPath(node, kind))), func(path string) bool {
			entries, err := os.ReadDir(path)
			return err == nil && len(entries) == 0
		})
		if len(paths) == 0 {
			t.Fatalf("%s has no file that matches %s", node, kind)
		}
		// The newest file of a kind is the most likely to be in use.
		path := paths[min(random.IntN(2*len(paths)), len(paths)-1)]
		var backups []string
		for _, backup := range f.backups {
			backups = append(backups, filepath.Join(backup, node, must(filepath.Rel(s.getPath(node, ""), path))))
		}
		t.Log(moment, operations[seed%len(operations)](t, random, path, backups))
	}
	isDirectory := must(os.Stat(must(filepath.Glob(s.getPath(node, kind)))[0])).IsDir()
	reader := s.newProbe(f.routes, node)
	switch moment := random.IntN(3); {
	// The attachments are deleted once every node runs.
	case moment == 0 || strings.HasPrefix(kind, "raft/attachments"):
		damageFile("with the cluster down,")
		for _, name := range nodeNames {
			requireNoError(t, s.cluster.StartNode(name))
		}
	case moment == 1 || isDirectory:
		s.startCluster()
		reader.requireAllAnswers()
		s.terminateNode(node)
		damageFile("with the node down,")
		s.changeRows(100, 104, 4)
		requireNoError(t, s.cluster.StartNode(node))
	default:
		s.startCluster()
		// The pause keeps the node from deleting the chosen file.
		requireNoError(t, s.cluster.SignalNode(node, syscall.SIGSTOP))
		damageFile("with the node running,")
		requireNoError(t, s.cluster.SignalNode(node, syscall.SIGCONT))
		reader.requireAllAnswers()
		s.startCluster()
		requireNoError(t, s.cluster.KillNodes(node))
		requireNoError(t, s.cluster.StartNode(node))
	}
	reader.requireAllAnswers()
	s.requireRecovery(reader)
}

// requireRecovery checks that the node takes new writes, and that all replicas are then equal.
func (s *session) requireRecovery(reader *probe) {
	pid := s.cluster.FindNode(reader.node).PID
	s.startCluster()
	s.changeRows(110, 114, 5)
	for id, expected := range s.expected.receipts {
		if version := s.insertOnce(id); version != expected {
			s.Fatalf("the repeated insert of row %d returned version %s, expected %s", id, version, expected)
		}
	}
	s.requireVerify()
	reader.requireAllAnswers()
	waitUntil(s.T, "the damaged copy is deleted", func() bool { return !s.hasFile(reader.node, "quarantine") })
	if s.cluster.FindNode(reader.node).PID != pid {
		s.Fatalf("%s had exited", reader.node)
	}
	s.Log("rebuilt:", s.hasLogged(reader.node, "the storage is rebuilt"))
}

func (s *session) hasLogged(node, text string) bool {
	data, _ := os.ReadFile(s.cluster.FindNode(node).LogFile)
	return bytes.Contains(data, []byte(text))
}

// startWithTwoDamagedNodes damages the only nodes with the last writes. Rebuilding both from the third would lose those.
func (f *fixture) startWithTwoDamagedNodes(t *testing.T) *session {
	s := f.restoreData(t)
	for _, name := range nodeNames[:2] {
		requireNoError(t, os.Truncate(slices.Max(must(filepath.Glob(s.getPath(name, "rows/base/MANIFEST-*")))), 50))
	}
	for _, name := range nodeNames {
		requireNoError(t, s.cluster.StartNode(name))
	}
	for _, name := range nodeNames[:2] {
		waitUntil(t, name+" waits for its peer", func() bool { return s.hasLogged(name, "1 of 3 voters are intact") })
	}
	return s
}

func TestTwoDamagedNodesKeepTheirFiles(t *testing.T) {
	t.Parallel()
	f := createFixture(t)
	t.Run("until one file is restored", f.restoreOneOfTwoDamagedNodes)
	t.Run("until a forced recovery", func(t *testing.T) {
		s := f.startWithTwoDamagedNodes(t)
		for _, group := range s.cluster.Config.ListGroups() {
			command := exec.CommandContext(s.ctx, executable, "cluster", "recover", routing.FormatGroup(group),
				"--accept-data-loss", "--config", s.cluster.Config.Path)
			if output, err := command.CombinedOutput(); err != nil {
				t.Fatalf("%v: %v\n%s", command.Args, err, output)
			}
		}
		s.startCluster()
		requireNoError(t, s.admin.Wait(s.ctx, admin.UntilCopied))
		s.requireVerify()
	})
}

func (f *fixture) restoreOneOfTwoDamagedNodes(t *testing.T) {
	s := f.startWithTwoDamagedNodes(t)
	repaired := nodeNames[0]
	s.terminateNode(repaired)
	backup := filepath.Join(f.backups[len(f.backups)-1], repaired)
	manifest := slices.Max(must(filepath.Glob(filepath.Join(backup, "rows/base/MANIFEST-*"))))
	target := s.getPath(repaired, must(filepath.Rel(backup, manifest)))
	requireNoError(t, os.WriteFile(target, must(os.ReadFile(manifest)), 0o600))
	requireNoError(t, os.Remove(s.getPath(repaired, "DAMAGED")))
	s.requireRecovery(s.newProbe(f.routes, nodeNames[1]))
}
