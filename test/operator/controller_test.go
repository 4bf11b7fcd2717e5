package operator

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/tablesplit/tablesplit/internal/cli/localcluster"
	"github.com/tablesplit/tablesplit/internal/cluster/config"
)

// restartWith stops the cluster, calls edit with each controller's data directory, and starts the cluster.
func (s *session) restartWith(edit func(directory string) error) {
	s.Helper()
	err := s.cluster.Stop(s.Context())
	for _, node := range s.cluster.Config.ListNodes(config.RoleController) {
		err = errors.Join(err, edit(s.cluster.FindNode(node.Name).DataDirectory))
	}
	if err = errors.Join(err, s.cluster.Start(s.Context())); err != nil {
		s.Fatal(err)
	}
}

// A controller that has lost commands, as after a forced recovery, issues lease terms below those that the sinks have seen.
func TestStreamsContinueAfterTheControllerLosesCommands(t *testing.T) {
	s := startSession(t, localcluster.Options{
		GenerateOptions: config.GenerateOptions{Shards: 4}, NodeCounts: map[config.Role]int{config.RoleShard: 3, config.RoleSplitter: 2},
	})
	for _, commandLine := range []string{"start", "wait --until copied", "verify", "cutover --shards 0-1"} {
		s.run(0, "", commandLine)
	}
	s.restartWith(func(directory string) error { return os.CopyFS(directory+".backup", os.DirFS(directory)) })

	// Each command raises the next term, so that one renewal of each lease does not reach it.
	for limit := range 10 {
		s.run(0, "", fmt.Sprint("throttle --rows-per-second ", 1000+limit))
	}
	for _, name := range []string{"splitter-0", "splitter-1"} {
		s.run(0, "is drained", "cluster drain "+name)
		for _, log := range s.getStatus().Logs {
			if log.ReaderNode == name {
				t.Fatalf("%s is drained, but still has the reader of log %s", name, log.Name)
			}
		}
		s.run(0, "", "cluster drain --cancel "+name)
	}
	// A sink learns a term from a batch, so the rows must be sent by the new readers.
	s.waitUntil("every reader runs in its lease's term", func() bool { return s.getStatus().IsStreaming })
	s.run(0, "", "import "+s.writeRows(100))
	s.run(0, "", "wait --until caught-up")
	s.restartWith(func(directory string) error {
		return errors.Join(os.RemoveAll(directory), os.Rename(directory+".backup", directory))
	})

	s.run(0, "", "import "+s.writeRows(200))
	s.run(0, "", "wait --until caught-up --timeout 90s")
	s.run(0, "renew lease", "audit")
	s.run(0, "200 rows", "verify")
}

// writeRows returns the path of a CSV file with rowCount rows, whose contents depend on rowCount.
func (s *session) writeRows(rowCount int) string {
	text := "shipment_id,account_id,status\n"
	for id := range rowCount {
		text += fmt.Sprintf("%d,%d,round%d\n", id, id, rowCount)
	}
	path := filepath.Join(s.TempDir(), "rows.csv")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		s.Fatal(err)
	}
	return path
}
