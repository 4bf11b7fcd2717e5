package migrate

import "github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgddl"

// HasStatements implements splitter.Migrator.
func (Migrator) HasStatements(text string) bool {
	script, err := pgddl.ParseScript(text)
	return err == nil && len(script.Statements) > 0
}
