package test

import (
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/tablesplit/tablesplit/client"
	"github.com/tablesplit/tablesplit/internal/cli/localcluster"
	"github.com/tablesplit/tablesplit/internal/harness/bench"
	"github.com/tablesplit/tablesplit/internal/harness/history"
	"github.com/tablesplit/tablesplit/internal/harness/workload"
)

// Tombstones are collected during this run, which must not uncover the generated rows below them.
const generatedWorkload = `{rows: 20000, generated_rows: true, row_bytes: {mean: 200, max: 512}, shards: 4, clients: 4,
	writes_per_second: 400, mix: {insert: 0.2, update: 0.5, delete: 0.3}, reads_per_second: 100, searches_per_second: 10,
	baseline: 200ms, cluster: {tombstone_age: 1s}, steps: [copy, verify, cutover, {wait: 3s}, rollback, verify],
	faults: [{during: wait, action: kill, target: source-leader, duration: 500ms}]}`

func TestSourceWithGeneratedRowsIsSplit(t *testing.T) {
	path := filepath.Join(t.TempDir(), "workload.yaml")
	requireNoError(t, os.WriteFile(path, []byte(generatedWorkload), 0o644))
	spec := parseWorkload(t, generatedWorkload)
	report := runWorkload(t, spec, localcluster.Options{
		Executable:  requireBinary(t, func() (string, error) { return buildBinary("generatedrows") }),
		Environment: []string{workload.GeneratedRowsVariable + "=" + path},
	})
	if !report.IsValid || report.ComparedRowCount < 8*int64(spec.Rows) {
		t.Fatalf("the run compared %d rows, with the violations %q", report.ComparedRowCount, report.Violations)
	}
}

func TestGeneratedRowsNeedTheBenchmarkBuild(t *testing.T) {
	cluster, _ := startCluster(t)
	spec := parseWorkload(t, generatedWorkload)
	_, err := bench.Run(t.Context(), bench.Options{Spec: spec, ConfigPath: cluster.Config.Path})
	if err == nil || !strings.Contains(err.Error(), "-tags generatedrows") {
		t.Fatalf("the error is %v: expected one that names the build tag", err)
	}
}

// A client outside the run deletes one row and alters another. The run has no operation on either.
func TestCheckerOnTheHostFindsWrongRows(t *testing.T) {
	cluster, _ := startCluster(t)
	address, checker := startClientMachine(t, cluster)
	spec := parseWorkload(t, `{rows: 5000, shards: 4, clients: 1, writes_per_second: 0, reads_per_second: 0,
		baseline: 100ms, steps: [{wait: 100ms}]}`)
	token, err := cluster.Config.ReadAdminToken()
	requireNoError(t, err)
	outsider, err := client.Connect(t.Context(), client.Options{Addresses: cluster.Config.ListAddresses(), Token: token})
	requireNoError(t, err)
	defer outsider.Close()
	keys := workload.NewKeySpace(spec)
	formatKey := func(key uint32) client.Row {
		return client.Row{"shipment_id": keys.GetShipmentID(key), "account_id": keys.GetAccountID(key)}
	}
	alterRows := sync.OnceFunc(func() {
		_, err := outsider.Delete(t.Context(), formatKey(7))
		requireNoError(t, err)
		patch := formatKey(4500)
		patch["carrier"] = "other"
		_, err = outsider.Update(t.Context(), patch)
		requireNoError(t, err)
	})
	report, err := bench.Run(t.Context(), bench.Options{
		Spec: spec, ConfigPath: cluster.Config.Path, CheckerPort: netip.MustParseAddrPort(address).Port(),
		IgnoresTimeBounds: true, Logf: func(string, ...any) { alterRows() }, // the first line follows the preload
	})
	requireNoError(t, err)
	counts := report.AnomalyCounts
	if len(counts) != 2 || counts[history.CorruptRow] != 3 || counts[history.LostWrite] != 6 {
		t.Fatalf("the anomalies are %v: expected one corrupt and two missing rows on each of three replicas", counts)
	}
	requireNoError(t, checker.Wait())
}
