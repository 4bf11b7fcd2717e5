package operator

import (
	"os"
	"path/filepath"
	"testing"
)

// Expected to fail: see journal/bug-import-refuses-postgresql-values.md. The test passes while the rows are refused.
func TestKnownBugImportRefusesInfinityAndArrayLiterals(t *testing.T) {
	s, source, _ := startSessionOnPostgreSQL(t)
	path := filepath.Join(t.TempDir(), "rows.csv")
	source.runSQL("UPDATE shipments SET created_at = 'infinity'")
	s.runCommands("export --from total --output " + path)
	s.run(1, "line 2, column created_at", "import "+path)

	s.runCommands("migrate " + s.writeSQL("ALTER TABLE shipments ADD tags text[]"))
	s.requireNoError(os.WriteFile(path, []byte("shipment_id,account_id,tags\n1,1,\"{cold,fragile}\"\n"), 0o600))
	s.run(1, "line 2, column tags", "import --escapes none --raw-text "+path)
}
