package test

import (
	"context"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/tablesplit/tablesplit/client"
	"github.com/tablesplit/tablesplit/internal/cli/localcluster"
	"github.com/tablesplit/tablesplit/internal/harness/bench"
	"github.com/tablesplit/tablesplit/internal/harness/workload"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/server/admin"
)

const tinyWorkload = "{rows: 1000, shards: 4, clients: 4, writes_per_second: 200, reads_per_second: 50, searches_per_second: 5, baseline: 200ms, steps: [copy, verify, cutover]}"

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func startCluster(t *testing.T) (*localcluster.Cluster, localcluster.Options) {
	options := localcluster.Options{Executable: requireBinary(t, buildDefault), IsTemporary: true}
	options.Directory, options.Shards = t.TempDir(), 4
	t.Cleanup(func() { requireNoError(t, localcluster.Down(context.Background(), options.Directory)) })
	cluster, err := localcluster.Up(t.Context(), options)
	requireNoError(t, err)
	return cluster, options
}

func parseWorkload(t *testing.T, text string) *workload.Spec {
	spec, err := workload.Parse([]byte(text))
	requireNoError(t, err)
	return spec
}

func TestUpRestartsOnlyTheNodesThatAreDown(t *testing.T) {
	first, options := startCluster(t)
	before := first.ListNodes()
	requireNoError(t, first.KillNodes(before[0].Name))

	// The dead node's recorded process id now belongs to another process.
	unrelated := exec.Command("sleep", "600")
	requireNoError(t, unrelated.Start())
	recorded := slices.Clone(before)
	recorded[0].PID = unrelated.Process.Pid
	data, err := json.Marshal(recorded)
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(filepath.Join(options.Directory, localcluster.NodesFileName), data, 0o644))
	attached, err := localcluster.Open(options)
	requireNoError(t, err)
	signalErr := attached.SignalNode(before[0].Name, syscall.SIGTERM)

	second, err := localcluster.Up(t.Context(), options)
	requireNoError(t, unrelated.Process.Kill())
	if waitErr := unrelated.Wait(); signalErr == nil || !strings.Contains(waitErr.Error(), "killed") {
		t.Errorf("the unrelated process was signalled: it ended with %v", waitErr)
	}
	requireNoError(t, err)
	after := second.ListNodes()
	if after[0].PID == recorded[0].PID || !second.IsRunning(after[0].Name) || !slices.EqualFunc(before[1:], after[1:], func(a, b localcluster.Node) bool { return a.PID == b.PID }) {
		t.Fatalf("the nodes were %+v and are %+v: expected a new process for the first one only", before, after)
	}
	options.Shards = 5
	if _, err := localcluster.Up(t.Context(), options); err == nil {
		t.Fatal("Up accepts another shard count for an existing cluster")
	}
}

func TestBenchUsesARunningClusterOnlyOnce(t *testing.T) {
	cluster, _ := startCluster(t)
	options := bench.Options{Spec: parseWorkload(t, tinyWorkload), ConfigPath: cluster.Config.Path, IgnoresTimeBounds: true}
	report, err := bench.Run(t.Context(), options)
	requireNoError(t, err)
	if !report.IsValid || report.ReadyRowsPerSecond <= 0 || !cluster.IsRunning(cluster.ListNodes()[0].Name) {
		t.Fatalf("expected a valid run that leaves the cluster running, and the report is %+v", report)
	}
	if _, err := bench.Run(t.Context(), options); err == nil || !strings.Contains(err.Error(), "cut-over") {
		t.Fatalf("a second run on the same cluster returns %v: expected a refusal that names its phase", err)
	}
}

func TestFaultThatNeverFiresInvalidatesTheRun(t *testing.T) {
	spec := parseWorkload(t, strings.TrimSuffix(tinyWorkload, "}")+", faults: [{during: cutover, after: 1h, action: kill, target: reader}]}")
	report := runWorkload(t, spec, localcluster.Options{Executable: requireBinary(t, buildDefault)})
	logs, _ := filepath.Glob(filepath.Join(report.LogDirectory, "*.log"))
	requireNoError(t, os.RemoveAll(report.LogDirectory))
	if report.IsValid || len(report.Violations) != 1 || !strings.Contains(report.Violations[0], "never fired") || len(logs) == 0 {
		t.Fatalf("the violations are %q and %d node logs were kept", report.Violations, len(logs))
	}
}

func TestCutoverIsRefusedWhileOneShardIsBehind(t *testing.T) {
	cluster, _ := startCluster(t)
	ctx := t.Context()
	operator, err := admin.Connect(ctx, cluster.Config)
	requireNoError(t, err)
	defer operator.Close()
	writer, err := client.NewWithRouter(operator.Router(), client.MaxTimeout)
	requireNoError(t, err)
	requireNoError(t, operator.Start(ctx))
	requireNoError(t, operator.Wait(ctx, admin.UntilCopied))
	_, err = operator.Verify(ctx, admin.VerifyRequest{}, nil)
	requireNoError(t, err)
	requireEpoch := func(expected uint32) {
		t.Helper()
		for account := range int64(40) {
			result, err := writer.Put(ctx, client.Row{"shipment_id": int64(1), "account_id": account})
			if err != nil || result.Version.Epoch != expected {
				t.Fatalf("the write of account %d has version %v and error %v: expected epoch %d", account, result.Version, err, expected)
			}
		}
	}

	requireNoError(t, operator.Pause(ctx, "shard/2"))
	requireEpoch(1)
	if _, err := operator.Cutover(ctx, admin.HandoffRequest{}); !failure.Is(err, failure.Refused) {
		t.Fatalf("a cutover with a paused shard returns %v: expected a refusal", err)
	}
	requireEpoch(1)
}
