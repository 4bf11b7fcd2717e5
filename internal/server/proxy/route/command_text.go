package route

import (
	"strings"
	"unicode/utf8"
)

// CommandText is a statement of a Query with the comments and spaces around it, and without its semicolon.
type CommandText struct {
	*Plan
	Text string
	// Position is the number of characters of the Query's text before Text.
	Position int
}

// SplitText returns a CommandText for each statement. A comment belongs to the statement that the next semicolon ends,
// or to the last one.
func (q *Query) SplitText() []CommandText {
	commands := make([]CommandText, len(q.Statements))
	start, position := 0, 0
	for index, statement := range q.Statements {
		end, nextStart := len(q.Text), len(q.Text)
		if index < len(q.Statements)-1 {
			end = q.findSemicolon(statement.end.getOffset(q.holes))
			nextStart = min(end+1, len(q.Text))
		}
		commands[index] = CommandText{statement.Plan, q.Text[start:end], position}
		if q.environment.HasOtherEncoding {
			position += nextStart - start
		} else {
			position += utf8.RuneCountInString(q.Text[start:nextStart])
		}
		start = nextStart
	}
	return commands
}

// findSemicolon returns the offset of the first token from offset on that is not a comment.
func (q *Query) findSemicolon(offset int) int {
	l := q.newLexer()
	for l.offset = offset; ; {
		if next := l.readToken(); next.kind != commentToken {
			return int(next.start)
		}
	}
}

// EscapeStrings returns text with each plain string that has a backslash written as an E string. The result has the
// same meaning under either value of standard_conforming_strings. hasBackslashEscapes applies to text.
func EscapeStrings(text string, hasBackslashEscapes bool) string {
	var result strings.Builder
	l, copiedLength := lexer{text: text, hasBackslashEscapes: hasBackslashEscapes}, 0
	var previous token
	for current := l.readToken(); current.kind != endToken; previous, current = current, l.readToken() {
		literal := text[current.start:current.end]
		if literal[0] != '\'' || !strings.Contains(literal, `\`) {
			continue
		}
		result.WriteString(text[copiedLength:current.start])
		if previous.end == current.start && strings.EqualFold(text[previous.start:previous.end], "n") {
			result.WriteString("CHAR") // N'...' abbreviates NCHAR '...'.
		}
		if !hasBackslashEscapes {
			literal = strings.ReplaceAll(literal, `\`, `\\`)
		}
		result.WriteString(" E" + literal)
		copiedLength = int(current.end)
	}
	return result.String() + text[copiedLength:]
}
