package proxy

import (
	"encoding/json"
	"errors"
	"os/exec"
	"strings"
	"testing"

	"github.com/tablesplit/tablesplit/internal/server/admin"
)

func TestCutoverHeedsRefusedQueries(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	connection := c.connect(c.proxyURL)
	must(connection.Exec(t.Context(), "CREATE TABLE notes (body text)"))
	must(connection.Exec(t.Context(), "SELECT FROM shipments WHERE account_id = $1", 1))
	must(connection.Exec(t.Context(), "SELECT count(*) FROM shipments"))
	text := string(c.runCommand("queries"))
	for _, expected := range []string{
		"shard by key", "SELECT FROM shipments WHERE account_id = ?", "read across shards",
	} {
		if !strings.Contains(text, expected) {
			t.Errorf("the report lacks %q:\n%s", expected, text)
		}
	}

	c.runCommand("start")
	c.runCommand("wait", "--until", "ready")
	const unsupported = "BEGIN; INSERT INTO notes VALUES ('secret'); DELETE FROM shipments WHERE account_id = 1; COMMIT"
	must(connection.Exec(t.Context(), unsupported))
	var exit *exec.ExitError
	_, err := c.tryCommand("queries", "--json")
	if !errors.As(err, &exit) || exit.ExitCode() != 1 ||
		!strings.Contains(err.Error(), `"fix": "Use one transaction`) || strings.Contains(err.Error(), "secret") {
		t.Errorf("queries gave %v, expected exit code 1, a fix, and no value", err)
	}
	var status admin.Status
	if err := json.Unmarshal(c.runCommand("status", "--json"), &status); err != nil {
		t.Fatal(err)
	}
	refused := status.Queries.ListRefused()
	if len(refused) != 1 || len(refused[0].Statements) != 2 || status.Cutover.IsSafe {
		t.Errorf("status has the refusals %+v and the cutover %+v, expected one transaction", refused, status.Cutover)
	}
	c.runCommand("queries", "--clear", "--idle-for", "1h")
	if _, err := c.tryCommand("cutover"); err == nil || !strings.Contains(err.Error(), "--accept-unsupported-queries") {
		t.Errorf("cutover gave %v, expected a refusal that names the flag", err)
	}
	c.runHandoff("cutover", "--shards", "0", "--accept-unsupported-queries")
	c.runCommand("queries", "--clear")
	c.runCommand("queries")
	c.runHandoff("cutover")
}
