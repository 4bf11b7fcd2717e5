package proxy

import (
	"context"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"
)

const jdbcPath = "/usr/share/java/postgresql.jar"

// pgbenchScript prints the number of transactions, and whether every table has the sum of their changes.
const pgbenchScript = `set -e
pgbench --initialize --quiet "$DATABASE_URL"
for protocol in simple extended prepared; do
	pgbench --no-vacuum --client 6 --transactions 20 --protocol $protocol "$DATABASE_URL" >&2
done
psql --no-psqlrc "$DATABASE_URL" --command '\d pgbench_accounts' --command 'SELECT count(*),
	sum(delta) = (SELECT sum(abalance) FROM pgbench_accounts), sum(delta) = (SELECT sum(bbalance) FROM pgbench_branches)
	FROM pgbench_history'`

// Between its steps, each program in testdata gives all poolSize server connections to other clients of its own.
func TestDriversGetTheSameResultsThroughTheProxy(t *testing.T) { runInEachMode(t, compareDrivers) }

func compareDrivers(t *testing.T, urls sourceURLs) {
	for _, driver := range []struct{ name, requirement, script string }{
		{"pgbench", "command -v pgbench && command -v psql", pgbenchScript},
		{"psycopg", "/usr/bin/python3 -c 'import psycopg, psycopg2'", "exec /usr/bin/python3 testdata/psycopg_client.py"},
		{"Django", "/usr/bin/python3 -c 'import django, psycopg2'", "exec /usr/bin/python3 testdata/django_client.py"},
		{"ActiveRecord", "/usr/bin/ruby -r active_record -r pg -e ''", "exec /usr/bin/ruby testdata/activerecord_client.rb"},
		{"node-postgres", "cd ../../examples/node && npm ls pg", "exec node testdata/node_client.mjs"},
		{"JDBC", "command -v javac && ls " + jdbcPath, "exec java --class-path " + jdbcPath + " testdata/JdbcClient.java"},
	} {
		t.Run(driver.name, func(t *testing.T) {
			skipUnlessSuccessful(t, driver.requirement)
			expected, actual := runScript(t, driver.script, urls.direct), runScript(t, driver.script, urls.proxy)
			if expected == "" || actual != expected {
				t.Fatalf("the output with a direct connection is:\n%s\nand through the proxy:\n%s", expected, actual)
			}
		})
	}
}

// runScript returns the standard output of a shell script, which gets databaseURL as $DATABASE_URL.
func runScript(t *testing.T, script, databaseURL string) string {
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	var errorOutput strings.Builder
	command := exec.CommandContext(ctx, "sh", "-c", script)
	command.Env = append(os.Environ(), "DATABASE_URL="+databaseURL)
	command.Stderr, command.WaitDelay = &errorOutput, time.Second
	output, err := command.Output()
	if err != nil {
		t.Fatalf("the script returned %v:\n%s%s", err, output, errorOutput.String())
	}
	return string(output)
}
