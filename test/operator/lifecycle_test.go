package operator

import (
	"context"
	"errors"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/cli/localcluster"
	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/server/admin"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

func startSmallSession(t *testing.T, splitterCount int, usesPostgreSQL bool) *session {
	options := localcluster.Options{
		GenerateOptions: config.GenerateOptions{Shards: 2}, StartsPostgreSQL: usesPostgreSQL, HasShardDatabases: true,
		NodeCounts: map[config.Role]int{config.RoleShard: 3, config.RoleSplitter: splitterCount},
	}
	if usesPostgreSQL {
		options.NodeCounts[config.RoleShard] = 1
		// The servers may run as another user.
		if err := os.Chmod(filepath.Dir(t.TempDir()), 0o711); err != nil {
			t.Fatal(err)
		}
	}
	return startSession(t, options)
}

func (s *session) runCommands(commandLines ...string) {
	s.Helper()
	for _, commandLine := range commandLines {
		s.run(0, "", commandLine)
	}
}

// abandonCommand starts a command, and kills its process as soon as the controller has recorded it.
func (s *session) abandonCommand(commandLine string) {
	s.Helper()
	connection, arguments := must(admin.Connect(s.Context(), s.cluster.Config)), strings.Fields(commandLine)
	defer connection.Close()
	earlierCount := len(must(connection.ListEvents(s.Context())))
	ctx, cancel := context.WithTimeout(s.Context(), commandTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, executable, arguments...)
	command.Env = s.environment
	s.requireNoError(command.Start())
	isRecorded := func(event admin.Event) bool { return event.Action == arguments[0] }
	for !slices.ContainsFunc(must(connection.ListEvents(ctx))[earlierCount:], isRecorded) {
		time.Sleep(time.Millisecond)
	}
	cancel()
	_ = command.Wait() // It was killed, or has just ended.
}

func (s *session) readStatusCode(path string) int {
	code, _ := s.sendRequest(must(s.cluster.Config.ReadAdminToken()), http.MethodGet, s.getGatewayURL()+path, "")
	return code
}

func TestAbortCompletesByItself(t *testing.T) {
	s := startSmallSession(t, 2, false)
	s.runCommands("import "+s.writeRows(100), "start", "wait --until copied")
	s.requireNoError(s.cluster.KillNodes("search-0", "search-1"))
	s.abandonCommand("abort")
	s.requireNoError(s.cluster.KillNodes("splitter-0", "splitter-1"))
	s.callGateway(http.MethodDelete, "/v1/rows/1/1", "")
	s.requireNoError(s.cluster.Start(t.Context()))

	s.waitUntil("the phase is idle", func() bool { return s.getStatus().Phase == admin.PhaseIdle })
	for _, from := range []string{"search", "shards"} {
		if code := s.readStatusCode("/v1/rows/1/1?from=" + from); code != http.StatusServiceUnavailable {
			t.Errorf("the read from %s after the abort returns %d, expected 503", from, code)
		}
	}
	s.runCommands("start", "wait --until copied")
	s.run(0, "99 rows", "verify")
}

func TestControllerThatLostTheStartRepeatsIt(t *testing.T) {
	s := startSmallSession(t, 1, false)
	s.restartWith(func(directory string) error { return os.CopyFS(directory+".backup", os.DirFS(directory)) })
	definition := schema.DefaultDefinition()
	definition.Columns[11].Search = []schema.SearchMode{schema.SearchMatch}
	s.runCommands("start", "migrate "+s.writeSchema(definition), "wait --until caught-up", "verify", "cutover")
	s.restartWith(func(directory string) error {
		return errors.Join(os.RemoveAll(directory), os.Rename(directory+".backup", directory))
	})
	s.runCommands("import " + s.writeRows(100))
	s.waitUntil("every stream runs", func() bool { return s.getStatus().IsStreaming })
	s.runCommands("wait --until caught-up")
	s.run(0, "100 rows", "verify")
}

func TestPausedAbortDoesNotTouchTheNextSplit(t *testing.T) {
	s := startSmallSession(t, 3, false)
	s.runCommands(
		"import "+s.writeRows(100),
		"cluster drain splitter-1",
		"cluster drain splitter-2",
		"start",
		"wait --until copied",
		"cluster drain --cancel splitter-1",
		"cluster drain --cancel splitter-2",
	)
	// The silent splitter and the index without a quorum keep splitter-0 inside the abort.
	s.requireNoError(s.cluster.KillNodes("search-0", "search-1"))
	s.requireNoError(s.cluster.SignalNode("splitter-2", syscall.SIGSTOP))
	s.abandonCommand("abort")
	s.requireNoError(s.cluster.SignalNode("splitter-0", syscall.SIGSTOP))
	s.requireNoError(s.cluster.SignalNode("splitter-2", syscall.SIGCONT))
	s.requireNoError(s.cluster.StartNode("search-0"))
	s.requireNoError(s.cluster.StartNode("search-1"))

	// The paused copy cannot hide a reset by a refill.
	s.runCommands("abort", "start", "wait --until copied", "verify", "cutover", "pause copy")
	s.requireNoError(s.cluster.SignalNode("splitter-0", syscall.SIGCONT))
	s.runCommands("import " + s.writeRows(200))
	s.waitUntil("every stream runs", func() bool { return s.getStatus().IsStreaming })
	s.run(0, "", "wait --until caught-up --timeout 60s")
	s.run(0, "200 rows", "verify")
}
