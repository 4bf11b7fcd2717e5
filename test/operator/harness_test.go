// Package operator tests the command line as an operator uses it, on real processes.
package operator

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/client"
	"github.com/tablesplit/tablesplit/internal/cli/localcluster"
	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/server/admin"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const commandTimeout = 3 * time.Minute

var executable string

func TestMain(m *testing.M) {
	directory := must(os.MkdirTemp("", "tablesplit-operator"))
	executable = filepath.Join(directory, "tablesplit")
	status := 1
	if output, err := exec.Command("go", "build", "-o", executable, "../../cmd/tablesplit").CombinedOutput(); err != nil {
		fmt.Printf("build: %v\n%s", err, output)
	} else {
		status = m.Run()
	}
	_ = os.RemoveAll(directory)
	os.Exit(status)
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// session runs commands against one cluster.
type session struct {
	*testing.T
	cluster     *localcluster.Cluster
	environment []string
}

func startSession(t *testing.T, options localcluster.Options) *session {
	options.Directory, options.Executable, options.IsTemporary = t.TempDir(), executable, true
	cluster, err := localcluster.Up(t.Context(), options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = cluster.Stop(context.Background()) })
	return &session{T: t, cluster: cluster, environment: []string{"TABLESPLIT_CONFIG=" + cluster.Config.Path}}
}

// laggingSinkRefusal matches a precheck's refusal on a slow machine, which touches no write.
// It does not match a handoff that fenced a shard and then aborted, whatever reason that gives.
var laggingSinkRefusal = regexp.MustCompile(
	`cannot be moved now; shard \d+: (\S+ is more than \S+ behind|the reverse stream from \S+ to \S+ has not started)` +
		`|(?m)^tablesplit: the shards cannot be moved now; the reverse stream from \S+ to \S+ is not running`)

// run checks a command's exit status and that its output contains expected, and returns its stdout.
func (s *session) run(status int, expected, commandLine string) string {
	s.Helper()
	stdout, err := s.runProgram(executable, status, expected, commandLine)
	if err != nil {
		s.Fatal(err)
	}
	return stdout
}

// runProgram repeats a command that should succeed after a laggingSinkRefusal, until commandTimeout.
func (s *session) runProgram(program string, status int, expected, commandLine string) (string, error) {
	ctx, cancel := context.WithTimeout(s.Context(), commandTimeout)
	defer cancel()
	for {
		var stdout, stderr bytes.Buffer
		command := exec.CommandContext(ctx, program, strings.Fields(commandLine)...)
		command.Env, command.Stdout, command.Stderr = s.environment, &stdout, &stderr
		if command.Run() != nil && status == 0 && laggingSinkRefusal.Match(stderr.Bytes()) && wait.Sleep(ctx, time.Second) {
			s.Logf("repeating `%s` after: %s", commandLine, &stderr)
			continue
		}
		output, actual := stdout.String()+stderr.String(), command.ProcessState.ExitCode()
		if actual != status || !strings.Contains(output, expected) {
			return "", fmt.Errorf("`%s` exited with %d, expected %d and %q:\n%s", commandLine, actual, status, expected, output)
		}
		return stdout.String(), nil
	}
}

func TestSessionRepeatsARefusedHandoffButNotAnAbortedOne(t *testing.T) {
	const script = `if [ ! -e "$0.done" ]; then : >"$0.done"; echo "tablesplit: $FIRST_ERROR" >&2; exit 1; fi`
	const refused, aborted = "1 of 4 shards cannot be moved now; ", "1 of 4 shards did not complete the handoff; "
	const stoppedStream = "the shards cannot be moved now; the reverse stream from total to shard/2 is not running"
	for firstError, isRepeated := range map[string]bool{
		refused + "shard 2: shard/2 is more than 500ms behind total": true,
		aborted + "shard 2: the old owner aborted the fence":         false,
		aborted + "shard 2: shard/2 is more than 500ms behind total": false,
		stoppedStream:                         true,
		aborted + "shard 2: " + stoppedStream: false,
	} {
		path := filepath.Join(t.TempDir(), "cutover.sh")
		if err := os.WriteFile(path, []byte(script), 0o600); err != nil {
			t.Fatal(err)
		}
		s := &session{T: t, environment: []string{"FIRST_ERROR=" + firstError}}
		if _, err := s.runProgram("sh", 0, "", path); (err == nil) != isRepeated {
			t.Errorf("after %q the error is %v: expected isRepeated=%t", firstError, err, isRepeated)
		}
	}
}

func (s *session) getStatus() (status admin.Status) {
	s.Helper()
	if err := json.Unmarshal([]byte(s.run(0, "", "status --json")), &status); err != nil {
		s.Fatal(err)
	}
	return status
}

func (s *session) waitUntil(description string, isDone func() bool) {
	s.Helper()
	for deadline := time.Now().Add(commandTimeout); !isDone(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			s.Fatalf("timeout waiting until %s", description)
		}
	}
}

func (s *session) connect(cluster *config.Config) *client.Client {
	connection := must(client.Connect(s.Context(), client.Options{
		Addresses: cluster.ListAddresses(), Token: must(cluster.ReadAdminToken()), TLS: must(cluster.LoadClientTLS()), Timeout: commandTimeout,
	}))
	s.Cleanup(func() { connection.Close() })
	return connection
}

// startInserts inserts rows until the returned function is called. That function fails the test
// unless every insert succeeded and each copy then holds exactly those rows.
func (s *session) startInserts() (stopAndCheck func()) {
	connection, stop := s.connect(s.cluster.Config), make(chan struct{})
	var writer sync.WaitGroup
	var rowCount int
	var err error
	writer.Go(func() {
		for ; err == nil; rowCount++ {
			select {
			case <-stop:
				return
			case <-time.After(2 * time.Millisecond):
				_, err = connection.Insert(s.Context(), client.Row{"shipment_id": rowCount, "account_id": rowCount % 97, "status": "held"})
			}
		}
	})
	return func() {
		s.Helper()
		close(stop)
		if writer.Wait(); err != nil || rowCount == 0 {
			s.Fatal(errors.Join(fmt.Errorf("the writer ended after %d rows", rowCount), err))
		}
		s.run(0, "", "wait --until caught-up")
		for _, from := range []string{"total", "shards", "search"} {
			if count := strings.Count(s.run(0, "", "export --from "+from), "\n"); count != rowCount {
				s.Errorf("%s has %d rows, expected %d", from, count, rowCount)
			}
		}
	}
}
