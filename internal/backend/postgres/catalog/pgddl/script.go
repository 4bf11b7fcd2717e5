package pgddl

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// Script is the SQL of a migration, divided by when each statement runs.
type Script struct {
	// Statements run in one short transaction.
	Statements []string
	// Indexes are built afterwards, without blocking writes.
	Indexes []IndexStatement
}

// MayRevoke reports whether a statement has the word REVOKE, which includes the body of a DO statement.
func (s Script) MayRevoke() bool { return slices.ContainsFunc(s.Statements, revokePattern.MatchString) }

// IndexStatement is a CREATE INDEX statement of a Script.
type IndexStatement struct {
	// These parts are spelled as in SQL. Name may be empty.
	Command, Name, Table, Definition string
	// IsConditional is true for IF NOT EXISTS.
	IsConditional bool
	// Position counts the script's Statements that precede the index. Settings has those of them that set a parameter.
	Position int
	Settings []string
}

// String identifies the statement. The metadata stores it, and generated index names depend on it.
func (s IndexStatement) String() string {
	return "{" + strings.Join([]string{s.Command, s.Name, s.Table, s.Definition}, " ") + "}"
}

// IsUnique reports whether the statement is CREATE UNIQUE INDEX.
func (s IndexStatement) IsUnique() bool {
	return strings.Contains(strings.ToUpper(s.Command), "UNIQUE")
}

// isNeededBy reports whether the index is unique, and statement may write to its table. It then cannot be postponed.
func (s IndexStatement) isNeededBy(statement string) bool {
	name := unquoteIdentifier(strings.TrimSpace(s.Table[strings.LastIndex(s.Table, ".")+1:]))
	pattern := `(?i)\b(?:INSERT\s+INTO|MERGE\s+INTO|UPDATE(?:\s+ONLY)?)\s+(?:\S+\.)?"?` + regexp.QuoteMeta(name) + `(?:\W|\z)`
	isWritten, _ := regexp.MatchString(pattern, statement) // Invalid UTF-8 is the only error, which the server reports.
	// The body of a new routine does not run yet.
	return s.IsUnique() && isWritten && !strings.HasPrefix(strings.ToUpper(statement), "CREATE")
}

var (
	// scriptTokenPattern matches a line comment, a quoted text, the tag of a dollar quote, a word, or one character.
	scriptTokenPattern = regexp.MustCompile(`(?s)\A(?:--[^\n]*|[eE]'(?:[^'\\]|\\.|'')*'|'[^']*'|"[^"]*"|` +
		`\$(?:[\pL_][\pL\pN_]*)?\$|[\pL_][\pL\pN_$]*|.)`)
	indexPattern = regexp.MustCompile(
		`(?is)\A(CREATE\s+(?:UNIQUE\s+)?INDEX)\b\s*(?:CONCURRENTLY\s+)?(IF\s+NOT\s+EXISTS\s+)?` +
			`(?:(` + identifierPattern + `)\s*)??\bON\b\s*(?:ONLY\s+)?` +
			`(` + identifierPattern + `(?:\s*\.\s*` + identifierPattern + `)*)(.*)`,
	)
	concurrentDropPattern = regexp.MustCompile(`(?i)\ADROP\s+INDEX\s+CONCURRENTLY\b`)
	transactionPattern    = regexp.MustCompile(`(?i)\A(?:BEGIN|START\s+TRANSACTION|COMMIT|END)\b`)
	revokePattern         = regexp.MustCompile(`(?i)\bREVOKE\b`)
	rollbackPattern       = regexp.MustCompile(`(?i)\A(?:ROLLBACK|ABORT|PREPARE\s+TRANSACTION)\b`)
	indexChangePattern    = regexp.MustCompile(`(?i)\A(?:DROP|ALTER)\s+INDEX\b`)
	settingPattern        = regexp.MustCompile(
		`(?i)\A(?:(?:RE)?SET\b|SELECT\s+(?:pg_catalog\.)?set_config\s*\([^()]*\)\z)`)
	// transactionModePattern matches the statements that begin with SET, and set no parameter.
	transactionModePattern = regexp.MustCompile(`(?i)\ASET\s+(?:TRANSACTION|CONSTRAINTS)\b`)
	// localContextPattern matches a SET LOCAL that changes the meaning of later statements.
	localContextPattern = regexp.MustCompile(`(?i)\ASET\s+LOCAL\s+(?:search_path|SCHEMA|ROLE|SESSION|TIME\s*ZONE)\b`)
)

// ParseScript ignores BEGIN and COMMIT, which migration tools put around their statements.
func ParseScript(text string) (script Script, err error) {
	statements, err := splitStatements(text)
	if err != nil {
		return script, err
	}
	var settings []string
	var localSetting, endedSetting string
	for position, statement := range statements {
		if transactionPattern.MatchString(statement) {
			endedSetting = localSetting
			continue
		}
		if endedSetting != "" {
			return script, fmt.Errorf("a migration is one transaction, so %s would outlast its COMMIT: "+
				"divide the file there", endedSetting)
		}
		if err := script.checkStatement(statement); err != nil {
			return script, err
		}
		if parts := indexPattern.FindStringSubmatch(statement); parts != nil {
			index := IndexStatement{Command: parts[1], IsConditional: parts[2] != "",
				Name: parts[3], Table: parts[4], Definition: parts[5], Position: len(script.Statements), Settings: settings}
			if !slices.ContainsFunc(statements[position+1:], index.isNeededBy) {
				script.Indexes = append(script.Indexes, index)
				continue
			}
			statement = fmt.Sprintf("%s %s%s ON %s%s", index.Command, parts[2], index.Name, index.Table, index.Definition)
		}
		script.Statements = append(script.Statements, concurrentDropPattern.ReplaceAllString(statement, "DROP INDEX"))
		if settingPattern.MatchString(statement) && !transactionModePattern.MatchString(statement) {
			settings = append(settings, statement)
		}
		if localContextPattern.MatchString(statement) {
			localSetting = statement
		}
	}
	return script, nil
}

// checkStatement returns an error if statement cannot follow those of s.
func (s Script) checkStatement(statement string) error {
	if rollbackPattern.MatchString(statement) {
		return errors.New("a migration is one transaction, and cannot contain " + statement)
	}
	if !indexChangePattern.MatchString(statement) {
		return nil
	}
	for _, token := range tokenPattern.FindAllString(statement, -1)[2:] {
		parts := namePattern.FindStringSubmatch(token)
		isNamed := func(index IndexStatement) bool {
			return unquoteIdentifier(index.Name) == unquoteIdentifier(parts[2])
		}
		if parts != nil && slices.ContainsFunc(s.Indexes, isNamed) {
			return fmt.Errorf("index %s is built after the other statements, so %s needs a migration of its own", token,
				statement)
		}
	}
	return nil
}

// splitStatements returns the statements of text, without their comments.
func splitStatements(text string) (statements []string, err error) {
	var current strings.Builder
	// depth counts the open parentheses, CASE expressions and BEGIN ATOMIC bodies.
	depth, previousWord := 0, ""
	for text += "\n;"; text != ""; {
		token, err := readToken(text)
		if err != nil {
			return nil, err
		}
		word := strings.ToUpper(token)
		switch text = text[len(token):]; {
		case strings.HasPrefix(token, "--"), strings.HasPrefix(token, "/*"):
			token = " "
		case token == "(", word == "CASE", word == "ATOMIC" && previousWord == "BEGIN":
			depth++
		case token == ")", word == "END":
			depth = max(depth-1, 0)
		case token == ";" && (depth == 0 || text == ""):
			if statement := strings.TrimSpace(current.String()); statement != "" {
				statements = append(statements, statement)
			}
			current.Reset()
			continue
		}
		if current.WriteString(token); strings.TrimSpace(token) != "" {
			previousWord = word
		}
	}
	return statements, nil
}

// readToken returns the token at the start of text, which is not empty.
func readToken(text string) (string, error) {
	switch token := scriptTokenPattern.FindString(text); {
	case token == "'" || token == `"`:
		return "", errors.New("a quoted text has no closing " + token)
	case len(token) > 1 && token[0] == '$':
		length := strings.Index(text[len(token):], token)
		if length < 0 {
			return "", errors.New("a quoted text has no closing " + token)
		}
		return text[:length+2*len(token)], nil
	case !strings.HasPrefix(text, "/*"):
		return token, nil
	}
	for offset, depth := 0, 0; offset+1 < len(text); offset++ {
		switch text[offset : offset+2] {
		case "/*":
			depth, offset = depth+1, offset+1
		case "*/":
			if depth, offset = depth-1, offset+1; depth == 0 {
				return text[:offset+1], nil
			}
		}
	}
	return "", errors.New("a comment has no closing */")
}
