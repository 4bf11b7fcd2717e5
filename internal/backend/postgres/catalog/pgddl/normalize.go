package pgddl

import (
	"regexp"
	"slices"
	"strings"
)

var castPattern = regexp.MustCompile(`::(?:character varying|double precision|bit varying|` +
	`time(?:stamp)? with(?:out)? time zone|` + identifierPattern + `(?:\.` + identifierPattern + `)?)(?:\[\])?`)

// areEquivalent compares two definitions that the catalog functions returned. Parsing such text and printing it again
// changes it in two ways: "(a AND b) AND c", which BETWEEN leaves, loses its parentheses, and the cast of an array
// moves to its elements.
func areEquivalent(left, right string) bool {
	return left == right || normalizeDefinition(left) == normalizeDefinition(right)
}

// tokenGroup is the text between two matching parentheses.
type tokenGroup struct {
	tokens []string
	// first is the group that tokens starts with, if any.
	first *tokenGroup
}

// getOperator returns AND, OR, or nothing. The catalog functions never put both in one group.
func (g *tokenGroup) getOperator() string {
	if i := slices.IndexFunc(g.tokens, func(token string) bool { return token == "AND" || token == "OR" }); i >= 0 {
		return g.tokens[i]
	}
	return ""
}

func normalizeDefinition(definition string) string {
	hasArray := strings.Contains(definition, "ARRAY[")
	if hasArray {
		definition = castPattern.ReplaceAllString(definition, "")
	}
	stack := []*tokenGroup{{}}
	for _, token := range tokenPattern.FindAllString(definition, -1) {
		group := stack[len(stack)-1]
		if token == "(" {
			stack = append(stack, &tokenGroup{})
			continue
		}
		if token != ")" || len(stack) == 1 {
			group.tokens = append(group.tokens, token)
			continue
		}
		stack = stack[:len(stack)-1]
		if operator := group.getOperator(); operator != "" && group.first != nil &&
			group.first.getOperator() == operator {
			group.tokens = slices.Concat(group.first.tokens, group.tokens[1:])
		}
		text := strings.Join(group.tokens, " ")
		// These two kinds of group are what the removed casts leave.
		if isArray := strings.HasPrefix(text, "ARRAY [") &&
			strings.HasSuffix(text, "]"); len(group.tokens) != 1 &&
			!isArray {
			text = "(" + text + ")"
		}
		parent := stack[len(stack)-1]
		if len(parent.tokens) == 0 {
			parent.first = group
		}
		parent.tokens = append(parent.tokens, text)
	}
	var tokens []string
	for _, group := range stack {
		tokens = append(tokens, group.tokens...)
	}
	return strings.Join(tokens, " ")
}
