// Package rehearsal follows the PostgreSQL runbook with an application in Python. See rehearse.py.
package rehearsal

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

func TestRunbookKeepsEveryAcknowledgedWrite(t *testing.T) {
	const requirements = "command -v initdb && command -v pgbouncer && /usr/bin/python3 -c 'import psycopg_pool'"
	if output, err := exec.Command("sh", "-c", requirements).CombinedOutput(); err != nil && os.Getenv("CI") == "" {
		t.Skipf("needs PostgreSQL, PgBouncer and psycopg_pool: %s", output)
	}
	directory := t.TempDir()
	executable := filepath.Join(directory, "tablesplit")
	t.Setenv("PYTHONPATH", "../../examples/python")
	for _, arguments := range [][]string{
		{"chmod", "711", filepath.Dir(directory)}, // The servers may run as another user.
		{"go", "build", "-o", executable, "../../cmd/tablesplit"},
		{"/usr/bin/python3", "-B", "rehearse.py", executable, directory},
	} {
		if output, err := exec.Command(arguments[0], arguments[1:]...).CombinedOutput(); err != nil {
			t.Fatalf("%s: %v\n%s", arguments[0], err, output)
		}
	}
}
