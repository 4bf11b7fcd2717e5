package route

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/multigres/multigres/go/common/parser"
	"github.com/multigres/multigres/go/common/parser/ast"
)

// The parser records no positions. So it gets a text with markers in place of the holes, and of the names that may need
// a rewrite. That also keeps a plan from depending on a hole's content.
const (
	// nameMarker starts an identifier, and is followed by the index of its lexeme.
	nameMarker = "\x01"
	// stringMarker starts a string, and is followed by the index of its lexeme.
	stringMarker = "\x02"
	// numberMarker is added to the index of a hole. It exceeds every length of a type.
	numberMarker = 100_000_000
)

// parseStatement parses a.lexemes, which is one statement.
func (a *analysis) parseStatement() (statement ast.Stmt, err error) {
	defer func() {
		if cause := recover(); cause != nil { // The parser panics on some valid joins in parentheses.
			err = fmt.Errorf("parse: %v", cause)
		}
	}()
	var text []byte
	for i, current := range a.lexemes {
		previous := a.lexemes.get(i - 1)
		if previous.end != current.start || current.kind >= stringToken || previous.kind >= stringToken {
			text = append(text, ' ')
		}
		switch {
		case previous.matches("&") && a.lexemes.get(i-2).matches("u") && previous.end == current.start &&
			current.kind != wordToken && current.kind != numberToken:
			return nil, errors.New("parse: Unicode escapes are not supported")
		case current.kind == stringToken:
			text = append(strconv.AppendInt(append(text, "'"+stringMarker...), int64(i), 10), '\'')
		case current.isHole:
			text = strconv.AppendInt(text, int64(numberMarker+current.holeCount), 10)
		case a.needsMarker(current, previous):
			text = append(strconv.AppendInt(append(text, ` "`+nameMarker...), int64(i), 10), `" `...)
		default:
			text = append(text, a.query.Text[current.start:current.end]...)
		}
	}
	statements, err := parser.ParseSQL(string(text))
	if err != nil {
		return nil, err
	}
	if len(statements) != 1 {
		return nil, fmt.Errorf("parse: got %d statements, expected 1", len(statements))
	}
	return statements[0], nil
}

func (a *analysis) needsMarker(current, previous lexeme) bool {
	if !current.isName() {
		return false
	}
	// The parser's folding and truncation of these need not be trusted.
	if strings.ContainsFunc(current.text, func(r rune) bool { return r < ' ' || isNotASCII(r) }) ||
		current.end-current.start > maxNameBytes {
		return true
	}
	if a.catalog.tables[current.text] == nil {
		return false
	}
	keyword := parser.LookupKeyword(current.text)
	if current.kind == quotedToken || keyword == nil || previous.matches(".") {
		return true
	}
	return keyword.Category != parser.ReservedKeyword && keyword.Category != parser.TypeFuncNameKeyword &&
		previous.matches("from", "join", "into", "update", "only", "using", "table", "copy", ",", "(")
}

// findMarker returns the index of the lexeme that a marker stands for, or -1.
func findMarker(text, marker string) int {
	digits, isMarker := strings.CutPrefix(text, marker)
	if index, err := strconv.Atoi(digits); isMarker && err == nil {
		return index
	}
	return -1
}

// getName returns the identifier that the parser reports as text.
func (a *analysis) getName(text string) string {
	if index := findMarker(text, nameMarker); index >= 0 {
		return a.lexemes[index].text
	}
	return text
}

func getItems(list *ast.NodeList) []ast.Node {
	if list == nil {
		return nil
	}
	return list.Items
}

// getNames returns "" for an element that is not a name, such as *.
func (a *analysis) getNames(list *ast.NodeList) []string {
	names := make([]string, len(getItems(list)))
	for i, item := range getItems(list) {
		if name, isName := item.(*ast.String); isName {
			names[i] = a.getName(name.SVal)
		}
	}
	return names
}

// splitName returns the last two parts of a qualified name. schema is "" if there is only one.
func splitName(names []string) (schema, name string) {
	names = append([]string{"", ""}, names...)
	return names[len(names)-2], names[len(names)-1]
}

func (a *analysis) getPosition(current lexeme, offset int32) position {
	if current.holeCount == 0 {
		return position{0, offset}
	}
	return position{current.holeCount, offset - a.query.holes[current.holeCount-1].end}
}

func (a *analysis) getEnd(current lexeme) position {
	if current.isHole {
		return position{current.holeCount + 1, 0}
	}
	return a.getPosition(current, current.end)
}

// addRewrite records the reference to a table of the group whose name the parser reports as marker.
func (a *analysis) addRewrite(marker string) {
	last := findMarker(marker, nameMarker)
	if last < 0 {
		panic(errUnparsed)
	}
	first := last
	for a.lexemes.get(first-1).matches(".") && a.lexemes.get(first-2).isName() {
		first -= 2
	}
	start := a.getPosition(a.lexemes[first], a.lexemes[first].start)
	a.rewrites[last] = rewrite{start, a.getEnd(a.lexemes[last]), quoteName(a.lexemes[last].text), false}
}
