package test

import (
	"bufio"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/tablesplit/tablesplit/client"
	"github.com/tablesplit/tablesplit/internal/cli/localcluster"
	"github.com/tablesplit/tablesplit/internal/harness/bench"
	"github.com/tablesplit/tablesplit/internal/harness/history"
	"github.com/tablesplit/tablesplit/internal/harness/workload"
)

// startClientMachine starts `bench --client-listen` and returns its address.
func startClientMachine(t *testing.T, cluster *localcluster.Cluster) (string, *exec.Cmd) {
	t.Helper()
	process := exec.CommandContext(t.Context(), requireBinary(t, buildDefault), "bench", "--config", cluster.Config.Path, "--client-listen", "127.0.0.1:0")
	stderr, err := process.StderrPipe()
	requireNoError(t, err)
	requireNoError(t, process.Start())
	t.Cleanup(func() { _ = process.Wait() })
	line, err := bufio.NewReader(stderr).ReadString('\n')
	requireNoError(t, err)
	words := strings.Fields(line)
	return words[len(words)-1], process
}

func TestClientMachinesShareOneRun(t *testing.T) {
	cluster, _ := startCluster(t)
	firstAddress, first := startClientMachine(t, cluster)
	secondAddress, second := startClientMachine(t, cluster)
	spec := parseWorkload(t, `{rows: 2000, shards: 4, clients: 7, writes_per_second: 300, reads_per_second: 60, searches_per_second: 15, baseline: 200ms,
		steps: [copy, verify, cutover, {wait: 500ms}, rollback, {wait: 500ms}, cutover]}`)
	report, err := bench.Run(t.Context(), bench.Options{Spec: spec, ConfigPath: cluster.Config.Path, ClientMachines: []string{firstAddress, secondAddress}, IgnoresTimeBounds: true})
	requireNoError(t, err)
	if !report.IsValid || report.ComparedRowCount < 9*int64(spec.Rows) || len(report.ClientMachines) != 2 {
		t.Fatalf("expected a valid run that compares nine replicas, and the report is %+v", report)
	}
	for _, machine := range report.ClientMachines {
		if share := float64(machine.OperationCount) / float64(report.OperationCount); share < 0.15 || share > 0.55 {
			t.Errorf("%s recorded %d of %d operations: expected about a third", machine.Address, machine.OperationCount, report.OperationCount)
		}
	}
	requireNoError(t, first.Wait())
	requireNoError(t, second.Wait())
}

// A client outside the run deletes the odd keys, which only the other machine reads and writes.
func TestMergedHistoryReportsAnotherMachinesAnomaly(t *testing.T) {
	cluster, _ := startCluster(t)
	address, _ := startClientMachine(t, cluster)
	spec := parseWorkload(t, `{rows: 20, shards: 4, clients: 4, writes_per_second: 0, reads_per_second: 200, row_selection: {recent_share: 0}, baseline: 200ms, steps: [{wait: 1s}]}`)
	token, err := cluster.Config.ReadAdminToken()
	requireNoError(t, err)
	outsider, err := client.Connect(t.Context(), client.Options{Addresses: cluster.Config.ListAddresses(), Token: token})
	requireNoError(t, err)
	defer outsider.Close()
	keys := workload.NewKeySpace(spec)
	deleteOddKeys := sync.OnceFunc(func() {
		for key := uint32(1); int(key) < spec.Rows; key += 2 {
			_, err := outsider.Delete(t.Context(), client.Row{"shipment_id": keys.GetShipmentID(key), "account_id": keys.GetAccountID(key)})
			requireNoError(t, err)
		}
	})
	report, err := bench.Run(t.Context(), bench.Options{
		Spec: spec, ConfigPath: cluster.Config.Path, ClientMachines: []string{address}, IgnoresTimeBounds: true,
		Logf: func(string, ...any) { deleteOddKeys() }, // the first line follows the preload
	})
	requireNoError(t, err)
	if counts := report.AnomalyCounts; report.IsValid || counts[history.NotLinearizable] != 10 || counts[history.LostWrite] != 3*10 {
		t.Fatalf("the anomalies are %v: expected 10 keys that are not linearizable and missing from three replicas", counts)
	}
	for _, violation := range report.Violations {
		_, key, _ := strings.Cut(violation, "key ")
		digits, _, _ := strings.Cut(key, "/")
		if shipmentID, err := strconv.Atoi(digits); err != nil || shipmentID%2 != 0 {
			t.Errorf("%q does not name a deleted key", violation)
		}
	}
}
