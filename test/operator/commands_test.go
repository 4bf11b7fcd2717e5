package operator

import (
	"bufio"
	"crypto/rand"
	"io"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/tablesplit/tablesplit/client"
	"github.com/tablesplit/tablesplit/internal/cli/localcluster"
	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/cluster/routing"
	"github.com/tablesplit/tablesplit/internal/cluster/rpc"
	"github.com/tablesplit/tablesplit/internal/server/admin"
)

func TestUsageErrorsExitWithStatusTwo(t *testing.T) {
	s := &session{T: t, environment: []string{}}
	for commandLine, expected := range map[string]string{
		"frobnicate":                        "unknown command",
		"cluster":                           "needs a subcommand",
		"cluster frobnicate":                "unknown command",
		"cluster up":                        `"dir" not set`,
		"cluster up --dir x --shards 0":     "from 1 to 1024",
		"cluster init --dir x --hosts a,b":  "at least 3 hosts",
		"status":                            "TABLESPLIT_CONFIG",
		"status --json --frobnicate":        `"error": "unknown flag`,
		"wait --until tomorrow":             "copied or caught-up",
		"cutover --shards 9-5":              "ascending range",
		"cutover --shards=":                 "--shards has an empty value",
		"abort --config=":                   "--config has an empty value",
		"cluster up --dir x --schema=":      "--schema has an empty value",
		"wait --until copied --timeout -1s": "must not be negative",
		"throttle --rows-per-second -1":     "invalid argument",
	} {
		s.run(2, expected, commandLine)
	}
	s.run(1, "no such file", "status --config missing.yaml")
	s.run(0, "tablesplit version", "--version")
	s.run(0, "complete", "completion bash")
	s.run(0, "cutover", "__complete cut")
}

func TestRunbookUnderWrites(t *testing.T) {
	s := startSession(t, localcluster.Options{GenerateOptions: config.GenerateOptions{Shards: 8}})
	stopAndCheck := s.startInserts()
	expectPhase := func(expected admin.Phase) {
		t.Helper()
		if status := s.getStatus(); status.Phase != expected {
			t.Fatalf("the phase is %s, expected %s", status.Phase, expected)
		}
	}
	expectPhase(admin.PhaseIdle)
	s.run(0, "reachability", "check")
	s.run(1, "not started", "cutover")
	s.run(1, "no sink is named", "pause shard/8")
	s.run(0, "", "pause copy")
	s.run(0, "", "start")
	s.run(0, "", "start")
	s.run(1, "not copied after", "wait --until copied --timeout 300ms")
	expectPhase(admin.PhaseCopying)
	s.run(1, "verify", "cutover")
	s.run(0, "", "resume copy")
	s.run(0, "", "wait --until ready")
	s.run(0, "Rebuilt", "rebuild search")
	expectPhase(admin.PhaseCopied)
	s.run(1, "verify", "cutover")
	s.run(0, "0 differences", "verify")
	s.run(0, "Nothing was changed", "cutover --dry-run")
	expectPhase(admin.PhaseReady)

	s.run(0, "", "pause shard/3")
	s.run(1, "shard/3 is paused", "cutover")
	s.run(0, "shards 0,5-7", "cutover --shards 0,5-7")
	expectPhase(admin.PhasePartlyCutOver)
	s.run(0, "", "resume shard/3")
	s.run(0, "", "wait --until caught-up")
	s.run(1, "rollback", "abort")
	s.run(1, "write side", "rebuild shard/0")
	for _, target := range []string{"total", "search", "shard/1"} {
		s.run(0, "Rebuilt", "rebuild "+target)
	}
	s.run(1, "verify", "cutover")
	s.run(0, "0 differences", "verify")
	s.run(0, "shards 1-4", "cutover")
	expectPhase(admin.PhaseCutOver)
	s.run(0, "shards 0-7", "rollback")

	s.run(0, "", "abort")
	expectPhase(admin.PhaseIdle)
	s.run(1, "", "export --from shards")
	s.run(0, "", "start")
	s.run(0, "", "wait --until copied")
	s.run(0, "0 differences", "verify")
	s.run(0, "shards 0-7", "cutover")
	stopAndCheck()
	s.run(0, "admin        cutover        moved shards 0,5-7", "audit")

	if err := s.cluster.KillNodes("shard-1"); err != nil {
		t.Fatal(err)
	}
	s.run(1, "node shard-1", "check")
	s.waitUntil("status reports the node", func() bool { return strings.Contains(s.run(0, "", "status"), "node shard-1 is down") })
}

func TestResumeOfTheIndexCoversItsPartitions(t *testing.T) {
	s := startSession(t, localcluster.Options{GenerateOptions: config.GenerateOptions{Shards: 2}})
	s.run(0, "", "pause search/1")
	s.run(0, "", "pause search")
	s.run(1, "paused with the whole index", "resume search/1")
	s.run(0, "", "resume search")
	for _, sink := range s.getStatus().Sinks {
		if sink.IsPaused {
			t.Errorf("%s is still paused", sink.Name)
		}
	}
}

func TestAbortEndsAWait(t *testing.T) {
	s := startSession(t, localcluster.Options{GenerateOptions: config.GenerateOptions{Shards: 2}})
	for _, commandLine := range []string{"start", "wait --until caught-up", "pause search"} {
		s.run(0, "", commandLine)
	}
	connection := s.connect(s.cluster.Config)
	s.waitUntil("the paused index lags", func() bool {
		must(connection.Put(t.Context(), client.Row{"shipment_id": 1, "account_id": 1}))
		return s.getStatus().MaxLagSeconds > 1
	})
	command := exec.CommandContext(t.Context(), executable, "wait", "--until", "caught-up", "--timeout", commandTimeout.String())
	command.Env = s.environment
	progress := bufio.NewReader(must(command.StderrPipe()))
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	must(progress.ReadString('\n'))
	s.run(0, "", "abort")
	// On a slow machine, the abort can overtake the request of the wait.
	if output := must(io.ReadAll(progress)); command.Wait() == nil || !regexp.MustCompile("was aborted|not started").Match(output) {
		t.Fatalf("the wait ends with %s", output)
	}
}

func TestTokensRotateLive(t *testing.T) {
	s := startSession(t, localcluster.Options{GenerateOptions: config.GenerateOptions{Shards: 2, TLS: true}})
	s.run(0, "", "start")
	stopAndCheck := s.startInserts()
	cluster := s.cluster.Config
	reader := &session{T: t, environment: append([]string{"TABLESPLIT_TOKEN=" + s.createToken("reports --right read")}, s.environment...)}
	reader.run(0, "Phase", "status")
	reader.run(1, "needs the admin right", "abort")

	if err := os.WriteFile(cluster.ResolvePath(cluster.Credentials.NodeTokenFile), []byte(s.createToken("node-2 --right node")), 0o600); err != nil {
		t.Fatal(err)
	}
	s.waitForReload()
	s.run(0, "", "token revoke node")
	s.run(0, "", "token revoke reports")
	s.waitForReload()
	reader.run(1, "token is missing or unknown", "status")
	s.run(0, "", "wait --until copied")
	s.run(0, "0 differences", "verify")
	stopAndCheck()
}

func (s *session) createToken(arguments string) string {
	secret := strings.TrimSpace(s.run(0, "", "token create "+arguments))
	s.waitForReload()
	return secret
}

// waitForReload returns once every node accepts a token that was created after all earlier edits.
func (s *session) waitForReload() {
	cluster := s.cluster.Config
	secret := strings.TrimSpace(s.run(0, "", "token create --right read "+rand.Text()))
	pool := rpc.NewPool(rpc.PoolOptions{Token: secret, TLS: must(cluster.LoadClientTLS())})
	defer pool.Close()
	for _, node := range cluster.Nodes {
		s.waitUntil(node.Name+" has reloaded", func() bool {
			_, err := pool.Call(s.Context(), node.Address, 0, routing.MethodRoutes, nil)
			return err == nil
		})
	}
}
