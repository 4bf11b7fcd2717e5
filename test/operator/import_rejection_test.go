package operator

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
)

func TestImportWritesNoRowTwiceAfterAnotherShardRejectsOne(t *testing.T) {
	s, source, _ := startSessionOnPostgreSQL(t)
	source.runSQL(`ALTER TABLE shipments ADD CHECK (weight_grams > 0);
		CREATE FUNCTION refuse_update() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN RAISE 'the table is append-only'; END$$;
		CREATE TRIGGER refuse_update BEFORE UPDATE ON shipments FOR EACH ROW EXECUTE FUNCTION refuse_update()`)
	s.runCommands("start", "wait --until ready", "cutover")
	text, path := []byte("shipment_id,account_id,weight_grams\n"), filepath.Join(t.TempDir(), "rows.csv")
	for id := 1000; id < 1099; id++ {
		text = fmt.Appendf(text, "%d,%[1]d,1\n", id)
	}
	s.requireNoError(os.WriteFile(path, append(text, "1099,1099,-1\n"...), 0o600))
	s.run(1, "--from-line 101", "import "+path)
	s.runCommands("wait --until caught-up")
	source.assertValue("SELECT count(*) FROM shipments WHERE shipment_id >= 1000", "99")
}
