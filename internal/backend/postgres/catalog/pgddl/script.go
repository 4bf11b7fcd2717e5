package pgddl

import (
	"errors"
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

// IndexStatement is a CREATE INDEX statement in parts, which are spelled as in SQL. Name may be empty.
type IndexStatement struct{ Command, Name, Table, Definition string }

// IsUnique reports whether the statement is CREATE UNIQUE INDEX.
func (s IndexStatement) IsUnique() bool {
	return strings.Contains(strings.ToUpper(s.Command), "UNIQUE")
}

var (
	// scriptTokenPattern matches a line comment, a quoted text, the tag of a dollar quote, a word, or one character.
	scriptTokenPattern = regexp.MustCompile(`(?s)\A(?:--[^\n]*|[eE]'(?:[^'\\]|\\.|'')*'|'[^']*'|"[^"]*"|` +
		`\$(?:[\pL_][\pL\pN_]*)?\$|[\pL_][\pL\pN_$]*|.)`)
	indexPattern = regexp.MustCompile(
		`(?is)\A(CREATE\s+(?:UNIQUE\s+)?INDEX)\b\s*(?:CONCURRENTLY\s+)?(?:IF\s+NOT\s+EXISTS\s+)?` +
			`(?:(` + identifierPattern + `)\s*)??\bON\b\s*(?:ONLY\s+)?` +
			`(` + identifierPattern + `(?:\s*\.\s*` + identifierPattern + `)*)(.*)`,
	)
	concurrentDropPattern = regexp.MustCompile(`(?i)\ADROP\s+INDEX\s+CONCURRENTLY\b`)
	transactionPattern    = regexp.MustCompile(`(?i)\A(?:BEGIN|START\s+TRANSACTION|COMMIT|END)\b`)
	revokePattern         = regexp.MustCompile(`(?i)\bREVOKE\b`)
	rollbackPattern       = regexp.MustCompile(`(?i)\A(?:ROLLBACK|ABORT|PREPARE\s+TRANSACTION)\b`)
)

// ParseScript ignores BEGIN and COMMIT, which migration tools put around their statements.
func ParseScript(text string) (script Script, err error) {
	statements, err := splitStatements(text)
	for _, statement := range statements {
		switch parts := indexPattern.FindStringSubmatch(statement); {
		case parts != nil:
			script.Indexes = append(script.Indexes, IndexStatement{parts[1], parts[2], parts[3], parts[4]})
		case rollbackPattern.MatchString(statement):
			return script, errors.New("a migration is one transaction, and cannot contain " + statement)
		case !transactionPattern.MatchString(statement):
			script.Statements = append(script.Statements, concurrentDropPattern.ReplaceAllString(statement, "DROP INDEX"))
		}
	}
	return script, err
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
