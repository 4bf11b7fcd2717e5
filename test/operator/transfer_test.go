package operator

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/tablesplit/tablesplit/client"
	"github.com/tablesplit/tablesplit/internal/cli/localcluster"
	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

func TestImportAndExportCommands(t *testing.T) {
	s := startSession(t, localcluster.Options{GenerateOptions: config.GenerateOptions{Shards: 2}})
	for _, commandLine := range []string{"import", "import --format xml -", "import --time-zone Nowhere -", "import --separator ab -", "export", "export --from cache"} {
		s.run(2, "--help", commandLine)
	}
	directory := t.TempDir()
	input, output := filepath.Join(directory, "in.txt"), filepath.Join(directory, "out.CSV")
	must(0, os.WriteFile(input, []byte("Shipments\n\nShipment ID;Account ID;Weight Grams\n1;7;10\n2;7;heavy\n3;8;1.200\n"), 0o600))
	expectRowCount := func(expected int) {
		t.Helper()
		if count := strings.Count(s.run(0, "", "export --from total"), "\n"); count != expected {
			t.Fatalf("the table has %d rows, expected %d", count, expected)
		}
	}
	s.run(1, "standard input: the input is empty", "import -")
	s.run(1, "Validated 2 rows", "import --dry-run --skip-bad-rows "+input)
	expectRowCount(0)
	s.run(1, `line 5, column weight_grams: "heavy" is not an integer (saved rows: 1;`, "import "+input)
	expectRowCount(1)
	s.run(1, `"bad_row_count": 1`, "import --json --skip-bad-rows "+input)
	expectRowCount(2)

	s.run(0, `"positions"`, "export --json --from total --output "+output)
	// The shards are not copied, so this export fails, and must leave the previous file alone.
	s.run(1, "not ready", "export --from shards --output "+output)
	if contents := string(must(os.ReadFile(output))); !strings.HasSuffix(contents, "\n3,8,,,,,,,1200,,,\n") || len(must(os.ReadDir(directory))) != 2 {
		t.Fatalf("the export is %q, among %v", contents, must(os.ReadDir(directory)))
	}
}

func TestExportOfTheIndexFailsAfterAMigrationRemovesOneOfItsColumns(t *testing.T) {
	t.Run("built-in", func(t *testing.T) { checkExportAcrossMigration(t, startSmallSession(t, 2, false)) })
	t.Run("OpenSearch", func(t *testing.T) { checkExportAcrossMigration(t, startSessionOnOpenSearch(t)) })
}

func checkExportAcrossMigration(t *testing.T, s *session) {
	definition := schema.DefaultDefinition()
	s.runCommands("import "+s.writeRows(100), "start", "wait --until copied")
	olderClient := s.connect(s.cluster.Config)
	index, _ := schema.Default().ColumnIndex("status")
	definition.Columns[index].Search = nil
	s.runCommands("migrate "+s.writeSchema(definition), "wait --until ready", "export --from search")
	_, err := olderClient.Export(t.Context(), client.ExportOptions{From: client.Search}, func([]client.EncodedRow) error { return nil })
	if !errors.Is(err, client.ErrNotReady) || !strings.Contains(err.Error(), `"status"`) {
		t.Fatalf("Export with the previous schema returned %v, expected ErrNotReady with the column's name", err)
	}
}

func TestExportAcrossARestoreDoesNotMixTwoHistories(t *testing.T) {
	t.Run("built-in", func(t *testing.T) { checkExportAcrossRestore(startSmallSession(t, 1, false)) })
	t.Run("PostgreSQL", func(t *testing.T) {
		s, _, _ := startSessionOnPostgreSQL(t)
		checkExportAcrossRestore(s)
	})
}

func checkExportAcrossRestore(s *session) {
	// The rows exceed the buffers of a stream, so the restore interrupts the export.
	importRows := func(status string) {
		lines := []string{"shipment_id,account_id,status,details"}
		for id := range 100 {
			lines = append(lines, fmt.Sprintf("%d,%[1]d,%s,%s", id, status, strings.Repeat("x", 400<<10)))
		}
		path := filepath.Join(s.TempDir(), "rows.csv")
		s.requireNoError(os.WriteFile(path, []byte(strings.Join(lines, "\n")+"\n"), 0o600))
		s.runCommands("import " + path)
	}
	importRows("restored")
	restoreNodes := sync.OnceFunc(s.backUpNodes(config.RoleSource))
	importRows("lost")
	options := client.ExportOptions{From: client.Total}
	_, err := s.connect(s.cluster.Config).Export(s.Context(), options, func([]client.EncodedRow) error {
		restoreNodes()
		return nil
	})
	if !errors.Is(err, client.ErrUnavailable) || !strings.Contains(err.Error(), "repeat the export") {
		s.Fatalf("Export returned %v, expected ErrUnavailable for the lost writes", err)
	}
}
