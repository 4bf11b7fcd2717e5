package generated

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// distantYearPattern matches a time outside the years 1 to 9999, which a migration refuses as a default.
var distantYearPattern = regexp.MustCompile(`^'\d{5,}-| BC'$`)

// migrateTable drops a column, adds one of any type, or both. Either can change the format in which
// tablesplit sends the table's rows. No writer runs meanwhile, because a migration changes every row's digest.
func migrateTable(a *application, c *chooser) {
	t, kind := a.table, c.chooseName("migration", "none", "drop", "add", "drop and add")
	runMigration := func(statements string) {
		path := filepath.Join(a.TempDir(), "migration.sql")
		t.statements = append(t.statements, statements)
		// The file runs under the database's settings, as it would in psql.
		statements = "SET LOCAL array_nulls = on; SET LOCAL xmloption = content; " + statements + "; RESET array_nulls; RESET xmloption"
		requireNoError(a.T, os.WriteFile(path, []byte(t.expandName(statements)), 0o600))
		a.runCommand("migrate " + path)
		a.runCommand("wait --until copied")
		a.readInitialRows()
		a.compareCopies()
	}
	if strings.HasPrefix(kind, "drop") {
		runMigration("ALTER TABLE @ DROP " + t.valueColumns[0].quotedName)
		t.valueColumns = t.valueColumns[1:]
	}
	if strings.HasSuffix(kind, "add") {
		// PostgreSQL rewrites the table for a domain with a constraint, which a migration refuses.
		types := slices.DeleteFunc(slices.Clone(valueTypes), func(v valueType) bool {
			return v.name == "positive" || v.name == "quantity"
		})
		column := valueColumn{"migrated", chooseForm(c, "type", types...)}
		statements := "ALTER TABLE @ ADD " + column.buildColumn(column.quotedName)
		if value := column.generateValue(c.Rand); value != "NULL" && !distantYearPattern.MatchString(value) {
			statements += " DEFAULT E" + strings.ReplaceAll(value, `\`, `\\`)
		}
		for _, definition := range slices.Backward(typeDefinitions) {
			if strings.Contains(statements, definition.name) && !slices.Contains(t.statements, definition.statement) {
				statements = definition.statement + "; " + statements
			}
		}
		runMigration(statements)
		t.valueColumns = append(t.valueColumns, column)
	}
}
