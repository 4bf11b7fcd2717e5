package route

import (
	"slices"
	"strings"
)

// routineStep is one use of SQL in a routine's body. Only traceFlow depends on the order of the steps.
type routineStep struct {
	// text is a statement, or "" if the targets get an unknown value. With isDynamic, it selects the text of an EXECUTE
	// and then the values after USING.
	text      string
	isDynamic bool
	// targets has the variables that get the result, each with at most one field. With isExpression, text selects the
	// value of one, which can be a row. With alias, it gets that variable's value instead.
	targets      [][]string
	isExpression bool
	alias        string
	// keyword is set for a control structure, and expression then has its condition or its value.
	keyword    string
	expression lexemes
	// label is the name of a block. typeNames has the names in the type of a declaration.
	label     string
	typeNames []string
}

// routineSplitter divides PL/pgSQL as its own grammar does: an expression ends at a keyword outside parentheses.
type routineSplitter struct {
	text  string
	rest  lexemes
	steps []routineStep
}

func splitRoutine(routine *Routine) []routineStep {
	s := &routineSplitter{text: routine.Body, rest: readLexemes(lexer{text: routine.Body}, nil, maxLexemeCount)}
	for isDeclaring := false; len(s.rest) > 0; {
		switch first := s.rest[0]; {
		case !routine.IsProcedural:
			s.addSQLStatement(s.readUntil(";"))
		case first.matches("#"):
			s.skip(3) // # option value
		case first.matches("<"):
			s.addStep(routineStep{label: s.rest.get(2).text})
			s.skip(5) // << label >>
		case first.matches("declare", "begin"):
			if isDeclaring = first.matches("declare"); !isDeclaring {
				s.addKeyword("begin", nil)
			}
			s.skip(1)
		case isDeclaring:
			s.addDeclaration(s.readUntil(";"))
		default:
			s.readStatement()
		}
	}
	return s.steps
}

func (s *routineSplitter) skip(count int) { s.rest = s.rest[min(count, len(s.rest)):] }

// readUntil consumes the keyword, and does not return it.
func (s *routineSplitter) readUntil(keyword string) (read lexemes) {
	read, s.rest, _ = s.rest.cut(keyword)
	return read
}

// cut divides at the first of keywords that is outside parentheses and brackets.
func (l lexemes) cut(keywords ...string) (before, after lexemes, isFound bool) {
	depth := 0
	for index, current := range l {
		switch {
		case current.matches("(", "["):
			depth++
		case current.matches(")", "]"):
			depth--
		case depth == 0 && current.matches(keywords...) && !l.get(index-1).matches("."):
			return l[:index], l[index+1:], true
		}
	}
	return l, nil, false
}

func (s *routineSplitter) getText(part lexemes) string {
	if len(part) == 0 {
		return ""
	}
	return s.text[part[0].start:part[len(part)-1].end]
}

func (s *routineSplitter) addStep(step routineStep) { s.steps = append(s.steps, step) }

func (s *routineSplitter) addExpression(expression lexemes, targets ...[]string) {
	s.addStep(routineStep{text: "SELECT " + s.getText(expression), targets: targets, isExpression: true})
}

// addKeyword adds a step without SQL for traceFlow.
func (s *routineSplitter) addKeyword(keyword string, expression lexemes) {
	s.addStep(routineStep{keyword: keyword, expression: expression})
}

// addBranch takes the text that precedes the expression in a statement that evaluates it.
func (s *routineSplitter) addBranch(keyword, prefix string, expression lexemes) {
	s.addStep(routineStep{text: prefix + s.getText(expression), keyword: keyword, expression: expression})
}

// addSQLStatement takes a statement of a body in SQL.
func (s *routineSplitter) addSQLStatement(statement lexemes) {
	if statement.get(0).matches("begin") && statement.get(1).matches("atomic") {
		statement = statement[2:]
	}
	switch {
	case statement.get(0).matches("return"):
		s.addExpression(statement[1:], []string{resultVariable})
	case len(statement) > 0 && !statement[0].matches("end"):
		s.addStep(routineStep{text: s.getText(statement), targets: [][]string{{resultVariable}}})
	}
}

func (s *routineSplitter) addDeclaration(declaration lexemes) {
	if len(declaration) < 2 {
		return
	}
	target := [][]string{{declaration[0].text}}
	if _, rest, isCursor := declaration[1:].cut("cursor"); isCursor {
		_, query, _ := rest.cut("for", "is")
		s.addQuery(query, target)
	} else if declaration[1].matches("alias") {
		original := declaration[len(declaration)-1].text
		s.addStep(routineStep{targets: target, alias: original})
		s.addStep(routineStep{targets: [][]string{{original}}, alias: declaration[0].text})
	} else {
		dataType, initial, hasInitial := declaration[1:].cut("=", "default")
		s.addStep(routineStep{typeNames: readNames(s.getText(dataType))})
		if hasInitial {
			s.addExpression(initial, target...)
		}
	}
}

func (s *routineSplitter) readStatement() {
	first := s.rest[0]
	if target, value, isAssignment := cutAssignment(s.rest); isAssignment {
		if left := s.rest[:len(s.rest)-len(value)-1]; target[len(target)-1] == "" { // It has subscripts.
			s.addStep(routineStep{text: "SELECT " + strings.TrimSuffix(s.getText(left), ":")})
		}
		s.rest = value
		s.addExpression(s.readUntil(";"), target)
		return
	}
	switch {
	case first.matches("else", "loop", "exception", ";"):
		s.skip(1)
		s.addKeyword(first.text, nil)
	case first.matches("if", "elsif", "elseif"):
		s.skip(1)
		s.addBranch(strings.Replace(first.text, "elseif", "elsif", 1), "SELECT WHERE ", s.readUntil("then"))
	case first.matches("case"):
		s.skip(1)
		s.addBranch("case", "SELECT ", s.readUntil("when"))
		s.addBranch("when", "SELECT ", s.readUntil("then"))
	case first.matches("when"):
		s.skip(1)
		s.addBranch("when", "SELECT ", s.readUntil("then"))
	case first.matches("while"):
		s.skip(1)
		s.addBranch("loop", "SELECT ", s.readUntil("loop"))
	case first.matches("for", "foreach"):
		s.skip(1)
		s.addKeyword("loop", nil)
		targets, slice := readTargets(s.readUntil("in"))
		if source := s.readUntil("loop"); source.get(0).matches("array") && len(targets) == 1 && len(slice) == 0 {
			s.addStep(routineStep{text: "SELECT pg_catalog.unnest(" + s.getText(source[1:]) + ")", targets: targets, isExpression: true})
		} else {
			s.addLoop(source, targets)
		}
	default:
		s.addCommand(s.readUntil(";"))
	}
}

// cutAssignment returns the target of `name := value`, and what follows. An element of an array is a field without a name.
func cutAssignment(statement lexemes) (target []string, value lexemes, isAssignment bool) {
	targets, rest := readTargets(statement[:min(len(statement), 3)])
	if len(targets) != 1 {
		return nil, nil, false
	}
	switch rest = statement[min(len(statement), 3)-len(rest):]; {
	case rest.get(0).matches("["):
		_, value, isAssignment = rest.cut("=")
		return []string{targets[0][0], ""}, value, isAssignment
	case rest.get(0).matches(":") && rest.get(1).matches("="):
		return targets[0], rest[2:], true
	case rest.get(0).matches("="):
		return targets[0], rest[1:], true
	}
	return nil, nil, false
}

// readTargets reads the list of variables at the start of part.
func readTargets(part lexemes) (targets [][]string, rest lexemes) {
	for part.get(0).isName() || part.get(0).kind == parameterToken {
		target := []string{part[0].text}
		if part = part[1:]; part.get(0).matches(".") && part.get(1).isName() {
			target, part = append(target, part[1].text), part[2:]
		}
		if targets = append(targets, target); !part.get(0).matches(",") {
			break
		}
		part = part[1:]
	}
	return targets, part
}

var queryKeywords = []string{"select", "with", "values", "table", "insert", "update", "delete", "merge", "execute"}

// addLoop takes what follows the IN of a FOR or FOREACH.
func (s *routineSplitter) addLoop(source lexemes, targets [][]string) {
	first := slices.IndexFunc(source, func(l lexeme) bool { return !l.matches("(") })
	switch {
	case source.get(first).matches(queryKeywords...) && (first == 0 || !strings.Contains(s.getText(source), "..")):
		s.addQuery(source, targets)
	case len(source) == 1 && len(targets) == 1: // It is a cursor.
		s.addStep(routineStep{targets: targets, alias: source[0].text})
	default:
		if source.get(0).matches("reverse", "array") {
			source = source[1:]
		}
		bounds, _, _ := source.cut("by")
		s.addStep(routineStep{text: "SELECT " + strings.Replace(s.getText(bounds), "..", ",", 1)})
		s.addStep(routineStep{targets: targets})
	}
}
