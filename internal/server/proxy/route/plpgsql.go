package route

import (
	"slices"
	"strings"
)

// routineStep is one use of SQL in a routine's body. The order and the conditions of the steps do not matter to a proof.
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
			s.skip(5) // << label >>
		case first.matches("declare", "begin"):
			isDeclaring = first.matches("declare")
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
		s.addStep(routineStep{targets: target, alias: declaration[len(declaration)-1].text})
	} else if _, initial, hasInitial := declaration[1:].cut("=", "default"); hasInitial {
		s.addExpression(initial, target...)
	}
}

func (s *routineSplitter) readStatement() {
	first := s.rest[0]
	if target, value, isAssignment := cutAssignment(s.rest); isAssignment {
		s.rest = value
		s.addExpression(s.readUntil(";"), target)
		return
	}
	switch {
	case first.matches("else", "loop", "exception", ";"):
		s.skip(1)
	case first.matches("if", "elsif", "elseif"):
		s.skip(1)
		s.addStep(routineStep{text: "SELECT WHERE " + s.getText(s.readUntil("then"))})
	case first.matches("case"):
		s.skip(1)
		s.addExpression(s.readUntil("when"))
		s.addExpression(s.readUntil("then"))
	case first.matches("when"):
		s.skip(1)
		s.addExpression(s.readUntil("then"))
	case first.matches("while"):
		s.skip(1)
		s.addExpression(s.readUntil("loop"))
	case first.matches("for", "foreach"):
		s.skip(1)
		targets, _ := readTargets(s.readUntil("in"))
		s.addLoop(s.readUntil("loop"), targets)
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

// addQuery takes a statement or an EXECUTE, which may have INTO.
func (s *routineSplitter) addQuery(query lexemes, targets [][]string) {
	text := s.getText(query)
	for before, after, hasInto := query.cut("into"); hasInto; before, after, hasInto = after.cut("into") {
		if before.get(len(before)-1).matches("insert", "merge") {
			continue
		}
		prefix := query[:len(query)-len(after)-1]
		if after.get(0).matches("strict") {
			after = after[1:]
		}
		targets, after = readTargets(after)
		text = s.getText(prefix) + " " + s.getText(after)
		break
	}
	if !query.get(0).matches("execute") {
		s.addStep(routineStep{text: text, targets: targets})
		return
	}
	s.addStep(routineStep{text: "SELECT " + replaceUsing(text[len("execute"):]), targets: targets, isDynamic: true})
}

// replaceUsing makes one list of `values USING values`.
func replaceUsing(text string) string {
	all := readLexemes(lexer{text: text}, nil, maxLexemeCount)
	before, _, hasUsing := all.cut("using")
	if !hasUsing {
		return text
	}
	keyword := all[len(before)]
	if len(before) == 0 {
		return text[keyword.end:]
	}
	return text[:keyword.start] + "," + text[keyword.end:]
}

// addCommand takes a statement that ends at a semicolon.
func (s *routineSplitter) addCommand(command lexemes) {
	if len(command) == 0 {
		return
	}
	switch first, rest := command[0], command[1:]; {
	case first.matches("end", "null", "close", "move"):
	case first.matches("return") && rest.get(0).matches("query"):
		s.addQuery(rest[1:], [][]string{{resultVariable}})
	case first.matches("return") && rest.get(0).matches("next"):
		s.addExpression(rest[1:], []string{resultVariable})
	case first.matches("return"):
		s.addExpression(rest, []string{resultVariable})
	case first.matches("perform", "assert"):
		s.addStep(routineStep{text: "SELECT " + s.getText(rest)})
	case first.matches("exit", "continue"):
		_, condition, _ := rest.cut("when")
		s.addExpression(condition)
	case first.matches("raise"):
		for rest.get(0).kind == wordToken && !rest[0].matches("using") {
			rest = rest[1:]
		}
		s.addStep(routineStep{text: "SELECT " + strings.ReplaceAll(replaceUsing(s.getText(rest)), ":=", " =")})
	case first.matches("open"):
		if _, query, hasQuery := rest.cut("for"); hasQuery {
			s.addQuery(query, [][]string{{rest[0].text}})
		} else {
			s.addExpression(rest[min(1, len(rest)):])
		}
	case first.matches("fetch"):
		before, after, _ := rest.cut("into")
		if targets, _ := readTargets(after); len(targets) == 1 && len(targets[0]) == 1 {
			s.addStep(routineStep{targets: targets, alias: before.get(len(before) - 1).text})
		} else {
			s.addStep(routineStep{targets: targets})
		}
	case first.matches("get", "call"):
		s.addOutputs(command)
	default:
		s.addQuery(command, nil)
	}
}

// addOutputs takes a GET DIAGNOSTICS or a CALL, which may assign any variable that it names alone.
func (s *routineSplitter) addOutputs(command lexemes) {
	if command[0].matches("call") {
		s.addStep(routineStep{text: s.getText(command)})
	}
	for index, current := range command {
		if current.isName() && command.get(index+1).matches(",", ")", "=", ":") && !command.get(index-1).matches(".") {
			s.addStep(routineStep{targets: [][]string{{current.text}}})
		}
	}
}
