package proxy

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5"
)

const freightApplication = "testdata/freight_application.py"

var freightGroupFlags = []string{"--colocate", "accounts:id", "--colocate", "events", "--reference", "carriers"}

func TestUnchangedApplicationServesThroughEveryPhase(t *testing.T) {
	t.Parallel()
	c := createFreightServers(t)
	runScript(t, "/usr/bin/python3 "+freightApplication+" create", c.sourceURL)
	c.startNodes(false, freightGroupFlags...)

	var log strings.Builder
	application := exec.CommandContext(t.Context(), "/usr/bin/python3", freightApplication, "serve")
	application.Env, application.Stderr = append(os.Environ(), "DATABASE_URL="+c.proxyURL), &log
	input, output := must(application.StdinPipe()), bufio.NewScanner(must(application.StdoutPipe()))
	if err := application.Start(); err != nil {
		t.Fatal(err)
	}
	stopApplication := sync.OnceFunc(func() {
		_ = input.Close()
		if err := application.Wait(); err != nil {
			t.Errorf("the application returned %v", err)
		}
		t.Log(log.String())
	})
	defer stopApplication()
	requireServed := func(phase string) {
		if _, err := fmt.Fprintln(input, phase+":"); err != nil || !output.Scan() || output.Text() != "served" {
			t.Fatalf("a request has failed by the end of the phase %q", phase)
		}
	}
	requireServed("before the split")
	c.runCommand("prepare")
	c.runCommand("start")
	c.runCommand("wait", "--until", "ready")
	requireServed("copy")
	c.runCommand("queries")
	runHandoff := func(arguments ...string) {
		c.runHandoff(arguments...)
		requireServed(strings.Join(arguments, " "))
	}
	runHandoff("cutover", "--shards", "1", "--relax-constraints")
	runHandoff("cutover", "--relax-constraints")
	runScript(t, "/usr/bin/python3 "+freightApplication+" migrate", c.proxyURL)
	c.requireMigratedShards()
	requireServed("migration")
	runHandoff("rollback")
	c.runCommand("verify")
	runHandoff("cutover", "--relax-constraints")
	c.runCommand("finish", "--yes")
	requireServed("finish")
	if _, err := c.tryCommand("retire", "--yes"); err == nil || !strings.Contains(err.Error(), "proxy") {
		t.Errorf("retire returned %v while the application uses the proxy", err)
	}
	requireServed("retire")
}

// requireMigratedShards uses the new columns at once, on each account's shard.
func (c *freightCluster) requireMigratedShards() {
	client := c.connect(c.proxyURL)
	rows, _ := client.Query(c.Context(), "SELECT DISTINCT account_id FROM shipments LIMIT 20")
	for _, account := range must(pgx.CollectRows(rows, pgx.RowTo[int64])) {
		const query = `SELECT count(*) FROM shipments s LEFT JOIN events ON shipment_id = s.id
			WHERE s.account_id = $1 AND (priority <> 3 OR remark <> '')`
		var count int
		if err := client.QueryRow(c.Context(), query, account).Scan(&count); err != nil || count > 0 {
			c.Fatalf("account %d has %d rows with other values in the new columns: %v", account, count, err)
		}
	}
}
