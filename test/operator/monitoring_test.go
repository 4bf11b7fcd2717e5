package operator

import (
	"encoding/json"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/tablesplit/tablesplit/internal/cli/localcluster"
	"github.com/tablesplit/tablesplit/internal/cluster/config"
)

const alertsPath, dashboardPath = "../../deploy/alerts.yaml", "../../deploy/grafana-dashboard.json"

func TestAlertsAndDashboardNameExportedMetrics(t *testing.T) {
	dashboard := must(os.ReadFile(dashboardPath))
	if !json.Valid(dashboard) {
		t.Fatal("the dashboard is not valid JSON")
	}
	names := regexp.MustCompile(`\b(?:tablesplit|process)_\w+`).FindAllString(string(dashboard)+string(must(os.ReadFile(alertsPath))), -1)
	slices.Sort(names)
	missing := slices.Compact(names)
	defer func() {
		if t.Failed() {
			t.Logf("no node exports %v", missing)
		}
	}()

	// Some series exist only after a verify, or while writes arrive.
	s := startSession(t, localcluster.Options{GenerateOptions: config.GenerateOptions{Shards: 2}})
	stopAndCheck := s.startInserts()
	for _, commandLine := range []string{"start", "wait --until copied", "verify"} {
		s.run(0, "", commandLine)
	}
	token := must(s.cluster.Config.ReadAdminToken())
	s.waitUntil("every metric is exported", func() bool {
		for _, node := range s.cluster.Config.Nodes {
			_, text := s.sendRequest(token, "GET", s.cluster.Config.GetHTTPURL(&node)+"/metrics", "")
			missing = slices.DeleteFunc(missing, func(name string) bool {
				return strings.Contains(text, "\n"+name+" ") || strings.Contains(text, "\n"+name+"{")
			})
		}
		return len(missing) == 0
	})
	stopAndCheck()
}

func TestEveryAlertLinksToARunbookSection(t *testing.T) {
	var anchors []string
	for _, heading := range regexp.MustCompile(`(?m)^#+ (.+)$`).FindAllStringSubmatch(string(must(os.ReadFile("../../docs/runbook.md"))), -1) {
		anchors = append(anchors, strings.NewReplacer(" ", "-", ",", "").Replace(strings.ToLower(heading[1])))
	}
	for _, rule := range strings.Split(string(must(os.ReadFile(alertsPath))), "- alert: ")[1:] {
		if link := regexp.MustCompile(`runbook: docs/runbook.md#(\S+)`).FindStringSubmatch(rule); link == nil || !slices.Contains(anchors, link[1]) {
			t.Errorf("alert %s links to %q, which is not a section of the runbook", strings.Fields(rule)[0], link)
		}
	}
}

func TestEveryAlertFires(t *testing.T) {
	const casesPath = "../../deploy/alerts_test.yaml"
	cases := must(os.ReadFile(casesPath))
	for _, rule := range strings.Split(string(must(os.ReadFile(alertsPath))), "- alert: ")[1:] {
		if name := strings.Fields(rule)[0]; !regexp.MustCompile(`alertname: ` + name + `\s+eval_time: \w+\s+exp_alerts:`).Match(cases) {
			t.Errorf("%s has no case in which %s fires", casesPath, name)
		}
	}
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip("evaluating the cases needs Prometheus's promtool in PATH")
	}
	if output, err := exec.CommandContext(t.Context(), "promtool", "test", "rules", casesPath).CombinedOutput(); err != nil {
		t.Errorf("promtool: %v\n%s", err, output)
	}
}

func TestExamplesRun(t *testing.T) {
	s := startSession(t, localcluster.Options{GenerateOptions: config.GenerateOptions{Shards: 2}})
	tokenFile := s.cluster.Config.ResolvePath("admin.token")
	for _, example := range []struct {
		arguments []string
		expected  string
	}{
		{[]string{"go", "run", "../../examples/go", "-address", s.cluster.Config.Nodes[0].Address, "-token-file", tokenFile}, "not set to lost: the row has changed\nstatus is held\n"},
		{[]string{"../../examples/curl/rows.sh", s.getGatewayURL(), tokenFile}, `{"shipment_id":1002,"account_id":7,"status":"held",`},
	} {
		output, err := exec.CommandContext(t.Context(), example.arguments[0], example.arguments[1:]...).CombinedOutput()
		if err != nil || !strings.Contains(string(output), example.expected) {
			t.Errorf("%v ends with %v, and its output should contain %q:\n%s", example.arguments, err, example.expected, output)
		}
	}
}
