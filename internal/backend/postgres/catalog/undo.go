package catalog

import (
	"regexp"
)

const AlterSequence = "ALTER SEQUENCE IF EXISTS "

// A member of pg_write_all_data can update the metadata, and an abort runs with tablesplit's role. So SQL that is stored
// there runs only if it has one of the forms that tablesplit stores.
const (
	namePattern          = `(?:[a-z_][a-z0-9_$]*|(?:"[^"]*")+)`
	qualifiedNamePattern = namePattern + `(?:\.` + namePattern + `)?`
	columnListPattern    = `\(` + namePattern + `(?:, (?:PERIOD )?` + namePattern + `)*\)`
	// IdentityPattern is also valid in PostgreSQL.
	IdentityPattern = ` REPLICA IDENTITY (DEFAULT|NOTHING|FULL|USING INDEX ` + namePattern + `)$`
)

var (
	QualifiedNameForm = regexp.MustCompile(`^` + qualifiedNamePattern + `$`)
	SequenceUndoForm  = regexp.MustCompile(`^` + AlterSequence + `(` + qualifiedNamePattern + `) MAXVALUE (\d+)$`)
	IdentityUndoForm  = regexp.MustCompile(`^ALTER TABLE IF EXISTS ` + qualifiedNamePattern + IdentityPattern)
	ForeignKeyForm    = regexp.MustCompile(`^FOREIGN KEY ` + columnListPattern + ` REFERENCES ` + qualifiedNamePattern +
		columnListPattern + `(?: [A-Z]+| ` + columnListPattern + `)*$`)
)
