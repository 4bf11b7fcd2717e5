package operator

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/jackc/pgx/v5"
)

func TestImportRestoresExtendedTimesAndArrayLiterals(t *testing.T) {
	s, source, shards := startSessionOnPostgreSQL(t)
	s.runCommands("migrate " + s.writeSQL("ALTER TABLE shipments ADD tags text[], ADD sizes int[], ADD due date, ADD extra jsonb"))
	source.runSQL(`TRUNCATE shipments; INSERT INTO shipments (shipment_id, account_id, created_at, due, tags, sizes, extra) VALUES
		(1, 1, 'infinity', '-infinity', '{cold,"a b","x\"y\\z",NULL,"NULL"}', '{{1,2},{3,NULL}}', '{}'),
		(2, 2, '-infinity', 'infinity', '{}', '[0:1]={7,8}', '{"a": 1}'),
		(3, 3, '0044-03-15 12:00:00.5+00 BC', '0001-02-29 BC', '{"only one"}', '{}', '"{a,b}"'),
		(4, 4, '12345-01-01 00:00:00+00', '5874897-12-31', NULL, NULL, NULL),
		(5, 5, '4714-11-24 00:00:00+00 BC', '4714-11-24 BC', NULL, NULL, NULL),
		(6, 6, '0001-12-31 23:59:00+00 BC', '9999-12-31', NULL, NULL, NULL)`)
	const selectRows = "SELECT string_agg(shipments::text, ' ' ORDER BY shipment_id) FROM shipments"
	expected, directory := source.runSQL(selectRows), t.TempDir()
	connection := must(pgx.Connect(t.Context(), source.url))
	defer connection.Close(context.Background())
	must(connection.Exec(t.Context(), "SET TimeZone = 'Europe/Berlin'"))
	copyTable := func(name, options string) string {
		var output bytes.Buffer
		must(connection.PgConn().CopyTo(t.Context(), &output, "COPY shipments TO STDOUT ("+options+")"))
		s.requireNoError(os.WriteFile(filepath.Join(directory, name), output.Bytes(), 0o600))
		return filepath.Join(directory, name)
	}
	exportTable := func(name string) string {
		s.runCommands("export --from total --output " + filepath.Join(directory, name))
		return filepath.Join(directory, name)
	}
	imports := []string{
		"import " + exportTable("export.csv"), "import " + exportTable("export.jsonl"),
		"import --escapes backslash " + copyTable("copy.txt", "HEADER"),
		"import --escapes none --raw-text " + copyTable("copy.csv", "FORMAT csv, HEADER"),
	}
	for _, commandLine := range imports {
		source.runSQL("TRUNCATE shipments")
		s.runCommands(commandLine)
		source.assertValue(selectRows, expected)
	}
	for column, field := range map[string]string{"extra": "{a}", "created_at": "294277-01-01T00:00:00Z", "due": "0002-02-29 BC"} {
		path := filepath.Join(directory, "bad.csv")
		s.requireNoError(os.WriteFile(path, []byte("shipment_id,account_id,"+column+"\n9,9,"+field+"\n"), 0o600))
		s.run(1, "line 2, column "+column, "import "+path)
	}

	// The imported values reach the other copies unchanged.
	s.runCommands("start", "wait --until ready", "cutover")
	for _, shard := range shards {
		shard.runSQL("DELETE FROM shipments")
	}
	s.runCommands(imports[len(imports)-1], "wait --until caught-up", "verify")
	source.assertValue(selectRows, expected)
}
