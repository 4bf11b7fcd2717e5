package operator

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// writeLinkedRows returns a file of the lines 2 to lastLine, each with its number as shipment_id. linkedRows has the
// account_id, tracking_number and weight_grams of some lines.
func (s *session) writeLinkedRows(lastLine int, linkedRows map[int]string, suffix string) string {
	text := []byte("shipment_id,account_id,tracking_number,weight_grams\n")
	for line := 2; line <= lastLine; line++ {
		if fields, isLinked := linkedRows[line]; isLinked {
			text = fmt.Appendf(text, "%d,%s\n", line, fields)
		} else {
			text = fmt.Appendf(text, "%d,1,,\n", line)
		}
	}
	path := filepath.Join(s.TempDir(), "rows.csv")
	s.requireNoError(os.WriteFile(path, append(text, suffix...), 0o600))
	return path
}

func TestImportRejectsOnlyTheRowsThatViolateAConstraint(t *testing.T) {
	s, source, _ := startSessionOnPostgreSQL(t)
	source.runSQL(`ALTER TABLE shipments ADD UNIQUE (tracking_number),
		ADD FOREIGN KEY (account_id, weight_grams) REFERENCES shipments (account_id, shipment_id)`)
	assertBadLines := func(arguments, expectedRowCount string, expected ...string) {
		t.Helper()
		source.runSQL("TRUNCATE shipments")
		_, err := s.runProgram(executable, 0, "", "import "+arguments)
		output := fmt.Sprint(err)
		isHeaderNote := func(line string) bool { return line == "line 1:" }
		actual := slices.DeleteFunc(regexp.MustCompile(`line \d+:`).FindAllString(output, -1), isHeaderNote)
		if !slices.Equal(actual, expected) {
			t.Errorf("the import names %v, expected %v:\n%s", actual, expected, output)
		}
		source.assertValue("SELECT count(*) FROM shipments", expectedRowCount)
	}

	// The later duplicates have other accounts, and so would not wait for the 5,000 rows of account 1.
	duplicates := s.writeLinkedRows(5003, map[int]string{5000: "1,same,", 5001: "2,same,", 5002: "3,same,", 5003: "4,same,"}, "")
	assertBadLines(duplicates, "4999", "line 5001:")
	assertBadLines("--skip-bad-rows "+duplicates, "4999", "line 5001:", "line 5002:", "line 5003:")

	references := s.writeLinkedRows(5000, map[int]string{
		2: "1,,3", 3: "1,,4", 4: "1,,5000", // a chain to the last batch
		10: "1,,9999", 11: "1,,10", // a missing row, and a reference to the bad row
		20: "1,,3000", 3000: "1,,20", // a cycle
		30: "1,replaced,4000",
	}, "30,1,last,\n")
	assertBadLines(references, "4997", "line 10:")
	assertBadLines("--skip-bad-rows "+references, "4997", "line 10:", "line 11:")
	source.assertValue("SELECT tracking_number FROM shipments WHERE shipment_id = 30", "last")

	// A chain in random order is saved in one batch, and so has one transaction ID.
	chain, order := map[int]string{}, rand.New(rand.NewPCG(1, 1)).Perm(60)
	for i := 1; i < len(order); i++ {
		chain[2+order[i]] = fmt.Sprintf("1,%d%s,%d", i, strings.Repeat("x", 20000), 2+order[i-1])
	}
	chain[2+order[0]] = "1,,3000"
	source.runSQL("TRUNCATE shipments")
	s.runCommands("import " + s.writeLinkedRows(3000, chain, ""))
	source.assertValue("SELECT count(DISTINCT xmin::text) FROM shipments WHERE weight_grams IS NOT NULL", "1")

	// Line 3 is not saved when line 5 ends the import, so the continuation must include it.
	source.runSQL("TRUNCATE shipments")
	s.run(1, "--from-line 3;", "import "+s.writeLinkedRows(9, map[int]string{3: "1,,9", 5: "1,,heavy"}, ""))

	// A reference to another table ends the import, even if that table's name contains this one's.
	source.runSQL(`TRUNCATE shipments; CREATE TABLE shipments_numbers (number text PRIMARY KEY);
		ALTER TABLE shipments ADD FOREIGN KEY (tracking_number) REFERENCES shipments_numbers`)
	assertBadLines(s.writeLinkedRows(9, map[int]string{5: "1,unknown,"}, ""), "3", "line 5:")
}
