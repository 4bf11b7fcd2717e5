package sqltext

import (
	"regexp"
	"slices"
	"strings"
)

// readExecute takes the lexer behind an EXECUTE.
func (c *classifier) readExecute(l lexer, depth int) {
	operand := l.readToken()
	if operand.isName() {
		c.statement.ExecutedNames = append(c.statement.ExecutedNames, operand.text)
		c.statement.Flags |= RunsDeferredCode
	}
	if operand.isWord("format") && l.readToken().isSymbol("(") {
		operand = l.readToken()
	}
	if depth > 0 {
		c.statement.Flags |= MayPrepare
	}
	if depth > 0 && (operand.kind != stringLiteral || hidesCommand(operand.text, l)) {
		c.statement.Flags |= DynamicFlags
	}
}

// hidesCommand takes the literal with which dynamic SQL begins, and the lexer behind it. It reports whether the command
// is unknown, or is a query to which an unquoted value can add any call.
func hidesCommand(literal string, l lexer) bool {
	command := lexer{rest: literal}
	first := command.readToken()
	switch {
	case first.kind != word || command.rest == "":
		return true
	case !slices.Contains([]string{"select", "with", "call", "do"}, first.text):
		return false
	}
	for !unquotedPlaceholder.MatchString(literal) {
		if first, second := l.readToken(), l.readToken(); !first.isSymbol("|") || !second.isSymbol("|") {
			return false
		}
		operand := l.readToken()
		if literal = operand.text; operand.kind != stringLiteral && (!strings.HasPrefix(literal, "quote_") || !l.skipArguments()) {
			return true
		}
	}
	return true
}

// unquotedPlaceholder matches format's %s, and a %I that names a function.
var unquotedPlaceholder = regexp.MustCompile(`%(\d+\$)?(s|I\s*\()`)

// skipArguments reads a short list in parentheses, and reports whether it has found one.
func (l *lexer) skipArguments() bool {
	const maxTokenCount = 32
	for depth, tokenCount := 0, 0; tokenCount < maxTokenCount; tokenCount++ {
		if current := l.readToken(); current.isSymbol("(") {
			depth++
		} else if current.isSymbol(")") {
			depth--
		}
		if depth <= 0 {
			return tokenCount > 0
		}
	}
	return false
}
