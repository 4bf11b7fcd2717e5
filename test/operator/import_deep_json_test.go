package operator

import (
	"path/filepath"
	"testing"
)

func TestImportRestoresDeeplyNestedJSONOnPostgreSQL(t *testing.T) {
	s, source, _ := startSessionOnPostgreSQL(t)
	s.runCommands("migrate " + s.writeSQL("ALTER TABLE shipments ADD parsed jsonb, ADD raw json"))
	source.runSQL(`UPDATE shipments SET parsed = (repeat('{"a":', 257) || 1 || repeat('}', 257))::jsonb,
		raw = (repeat('[', 2000) || repeat(E'\n', shipment_id::int - 1) || repeat(']', 2000))::json WHERE shipment_id <= 2`)
	const selectHash = "SELECT md5(string_agg(shipments::text, ' ' ORDER BY shipment_id)) FROM shipments"
	expected := source.runSQL(selectHash)
	for _, name := range []string{"export.csv", "export.jsonl"} {
		path := filepath.Join(t.TempDir(), name)
		s.runCommands("export --from total --output " + path)
		source.runSQL("TRUNCATE shipments")
		s.runCommands("import " + path)
		source.assertValue(selectHash, expected)
	}
}
