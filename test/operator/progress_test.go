package operator

import (
	"encoding/json"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/client"
	"github.com/tablesplit/tablesplit/internal/cli/localcluster"
	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/server/admin"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// killRole kills every node with the role, and returns a function that starts them again.
func (s *session) killRole(role config.Role) (restart func()) {
	nodes := s.cluster.Config.ListNodes(role)
	for _, node := range nodes {
		if err := s.cluster.KillNodes(node.Name); err != nil {
			s.Fatal(err)
		}
	}
	return func() {
		for _, node := range nodes {
			if err := s.cluster.StartNode(node.Name); err != nil {
				s.Fatal(err)
			}
		}
	}
}

func TestProgressFollowsTheRowsAndSurvivesARestart(t *testing.T) {
	const rowCount = 40000
	s := startSession(t, localcluster.Options{GenerateOptions: config.GenerateOptions{Shards: 4}})
	rows := []byte("shipment_id,account_id\n")
	for id := range rowCount {
		rows = fmt.Appendf(rows, "%d,%d\n", id, id%97)
	}
	path := filepath.Join(t.TempDir(), "rows.csv")
	if err := os.WriteFile(path, rows, 0o600); err != nil {
		t.Fatal(err)
	}
	s.run(0, "", "import "+path)
	s.run(0, "", "throttle --rows-per-second 800")
	s.run(0, "", "start")
	var progress admin.CopyStatus
	s.waitUntil("5,000 rows are copied", func() bool {
		progress = s.getStatus().Copy
		return progress.CopiedRowCount >= 5000 && progress.RowsPerSecond > 0
	})
	remainingSeconds := float64(rowCount-progress.CopiedRowCount) / progress.RowsPerSecond
	if math.Abs(progress.Fraction-float64(progress.CopiedRowCount)/rowCount) > 0.03 || math.Abs(progress.ETASeconds/remainingSeconds-1) > 0.3 {
		t.Fatalf("the progress is %+v; expected an ETA of about %.0f s", progress, remainingSeconds)
	}

	s.killRole(config.RoleSplitter)()
	var resumed admin.CopyStatus
	s.waitUntil("the copy continues", func() bool {
		resumed = s.getStatus().Copy
		return resumed.Fraction > 0
	})
	if resumed.CopiedRowCount < progress.CopiedRowCount*9/10 || math.Abs(resumed.Fraction-float64(resumed.CopiedRowCount)/rowCount) > 0.03 {
		t.Fatalf("the progress is %+v after the restart, and was %+v", resumed, progress)
	}
}

func TestLagShowsInStatusSearchAndExportAndSurvivesTheReader(t *testing.T) {
	s := startSession(t, localcluster.Options{GenerateOptions: config.GenerateOptions{Shards: 2}})
	for _, command := range []string{"start", "wait --until copied", "verify", "pause search"} {
		s.run(0, "", command)
	}
	s.callGateway("PUT", "/v1/rows/1/7", `{}`)
	connection := s.connect(s.cluster.Config)
	getSearchLag := func() time.Duration { return must(connection.Search(t.Context(), client.Query{})).Lag }
	s.waitUntil("a search shows the lag", func() bool { return getSearchLag() > 6*time.Second })
	s.run(0, "search lagged by", "export --from search")
	var response struct {
		LagSeconds float64 `json:"lag_seconds"`
	}
	if err := json.Unmarshal(must(connection.SearchJSON(t.Context(), []byte("{}"))), &response); err != nil || response.LagSeconds < 6 {
		t.Fatalf("the JSON response has a lag of %v s: %v", response.LagSeconds, err)
	}

	restart := s.killRole(config.RoleSplitter)
	s.waitUntil("an export of the shards shows that no reader runs", func() bool {
		result := must(connection.Export(t.Context(), client.ExportOptions{From: client.Shards}, func([]client.EncodedRow) error { return nil }))
		return result.LagSeconds > 0
	})
	restart()
	s.waitUntil("the readers run", func() bool { return s.getStatus().IsStreaming })
	if status := s.getStatus(); status.Phase != admin.PhaseLagging || status.MaxLagSeconds < 6 {
		t.Fatalf("after the restart the phase is %s, with a lag of %v s", status.Phase, status.MaxLagSeconds)
	}
	s.run(0, "", "resume search")
	s.waitUntil("the lag is gone", func() bool { return getSearchLag() == 0 && s.getStatus().Phase == admin.PhaseReady })
}

func TestDeadNodesGetOneRemedyAndFewProblems(t *testing.T) {
	s := startSession(t, localcluster.Options{GenerateOptions: config.GenerateOptions{Shards: 16}})
	s.run(0, "", "start")
	if err := s.cluster.KillNodes("shard-0", "shard-1"); err != nil {
		t.Fatal(err)
	}
	s.waitUntil("status names both nodes", func() bool { return strings.HasPrefix(s.getStatus().NextStep, "Start shard-0, shard-1 again") })
	if problems := s.getStatus().Problems; len(problems) > 8 || !strings.Contains(strings.Join(problems, "\n"), "more of this kind") {
		t.Fatalf("the problems are %q", problems)
	}
}

func TestStatusPageSearchesWholeDaysAndShowsJSONAsStored(t *testing.T) {
	chromium := findChromium(t.Skip)
	s := startSession(t, localcluster.Options{GenerateOptions: config.GenerateOptions{Shards: 2, Schema: schema.Definition{
		Table: "orders", PrimaryKey: []string{"id"}, ShardKey: "id", Columns: []schema.Column{
			{Name: "id", Type: schema.Int64},
			{Name: "created_at", Type: schema.Timestamp, Search: []schema.SearchMode{"range"}},
			{Name: "item", Type: schema.JSON, Search: []schema.SearchMode{"equality"}},
		},
	}}})
	const item = `{"qty":3,"code":"3","big":9223372036854775807}`
	s.callGateway("PUT", "/v1/rows/1", `{"created_at": "2024-03-10T23:59:59.5Z", "item": `+item+`}`)
	s.callGateway("PUT", "/v1/rows/2", `{"created_at": "2024-03-11T00:00:00Z"}`)
	s.run(0, "", "start")
	s.run(0, "", "wait --until copied")

	b := s.startBrowser(chromium)
	b.call("Page.navigate", map[string]any{"url": s.getGatewayURL()})
	b.waitFor(`$("#sign-in")?.hidden === false`)
	b.submitText("#token", s.createToken("viewer --right read"))
	b.waitFor(`!$("#dashboard").hidden`)
	b.evaluate(`$("[name='created_at ≥']").value = "2024-03-10"`)
	b.submitText(`[name='created_at ≤']`, "2024-03-10")
	b.waitFor(`$("#search-summary").textContent.includes("matching")`)
	if actual := b.evaluate(`$$("#hits td:nth-child(3)").map((cell) => cell.textContent).join()`); actual != item {
		t.Errorf("the items of that day are %q", actual)
	}

	gateway := s.cluster.Config.ListNodes(config.RoleGateway)[0].Name
	if err := s.cluster.SignalNode(gateway, syscall.SIGSTOP); err != nil {
		t.Fatal(err)
	}
	defer func() { _ = s.cluster.SignalNode(gateway, syscall.SIGCONT) }()
	b.waitFor(`$("#connection-error").textContent.includes("the gateway does not answer")`)
}

func TestProgressOfUnevenRowsAPausedCopyAndARebuild(t *testing.T) {
	const rowCount = 20000
	s := startSmallSession(t, 1, false)
	rows := []byte("shipment_id,account_id,details\n")
	for id := range rowCount {
		rows = fmt.Appendf(rows, "%d,%d,%0*d\n", id, id%97, 500*(id/(rowCount*3/4)), 1)
	}
	path := filepath.Join(t.TempDir(), "rows.csv")
	s.requireNoError(os.WriteFile(path, rows, 0o600))
	s.runCommands("import "+path, "throttle --rows-per-second 400", "start")
	var progress admin.CopyStatus
	s.waitUntil("3,000 rows are copied", func() bool {
		progress = s.getStatus().Copy
		return progress.CopiedRowCount >= 3000
	})
	if math.Abs(progress.Fraction-float64(progress.CopiedRowCount)/rowCount) > 0.05 {
		t.Errorf("the progress is %+v, expected the fraction of the %d rows", progress, rowCount)
	}

	s.runCommands("pause copy")
	s.killRole(config.RoleSplitter)()
	s.waitUntil("the paused copy shows its rows", func() bool {
		progress = s.getStatus().Copy
		return progress.Fraction > 0 && progress.CopiedRowCount > 0
	})

	s.runCommands("throttle --rows-per-second 0", "resume copy", "wait --until copied", "rebuild search", "wait --until copied")
	s.waitUntil("the count is that of the rebuild", func() bool {
		copiedCount := s.getStatus().Copy.CopiedRowCount
		return copiedCount > 0 && copiedCount <= rowCount
	})
}

func TestCopiedRowsCountOnceIfAShardNeedsASecondScan(t *testing.T) {
	const rowCount = 20000
	s := startSmallSession(t, 1, false)
	rows := []byte("shipment_id,account_id\n")
	for id := range rowCount {
		rows = fmt.Appendf(rows, "%d,%d\n", id, id%97)
	}
	path := filepath.Join(t.TempDir(), "rows.csv")
	s.requireNoError(os.WriteFile(path, rows, 0o600))
	s.runCommands("import "+path, "throttle --rows-per-second 2000", "start")
	s.waitUntil("the copy has begun", func() bool { return s.getStatus().Copy.CopiedRowCount > 0 })
	s.runCommands("pause shard/0", "throttle --rows-per-second 0")
	s.waitUntil("the index is complete", func() bool {
		sinks := s.getStatus().Sinks
		return sinks[len(sinks)-1].IsComplete
	})
	s.runCommands("resume shard/0", "wait --until ready")
	s.waitUntil("the count is that of the table", func() bool { return s.getStatus().Copy.CopiedRowCount == rowCount })
}

func TestStatusNamesADifferenceAndMissingSplitters(t *testing.T) {
	s, _, shards := startSessionOnPostgreSQL(t)
	s.runCommands("start", "wait --until ready")
	shards[1].runSQL("SET tablesplit.writer = on; SET session_replication_role = replica; UPDATE shipments SET status = 'other'")
	s.run(1, "", "verify")
	s.run(0, "of shard 1 in shard/1", "status")
	s.killRole(config.RoleSplitter)
	s.run(1, "no splitter answers", "status")
}
