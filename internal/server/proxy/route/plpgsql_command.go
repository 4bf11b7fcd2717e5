package route

import "strings"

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
	case first.matches("null", "close"):
	case first.matches("end"):
		s.addKeyword("end", nil)
	case first.matches("move"):
		s.addCursorOffset(rest)
	case first.matches("return") && rest.get(0).matches("query"):
		s.addQuery(rest[1:], [][]string{{resultVariable}})
	case first.matches("return") && rest.get(0).matches("next"):
		s.addExpression(rest[1:], []string{resultVariable})
	case first.matches("return"):
		if len(rest) > 0 {
			s.addExpression(rest, []string{resultVariable})
		}
		s.addKeyword("return", rest)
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
		if !command.get(1).matches("debug", "log", "info", "notice", "warning") {
			s.addKeyword("raise", nil)
		}
	case first.matches("open"):
		if _, query, hasQuery := rest.cut("for"); hasQuery {
			s.addQuery(query, [][]string{{rest[0].text}})
		} else {
			s.addExpression(rest[min(1, len(rest)):])
		}
	case first.matches("fetch"):
		before, after, _ := rest.cut("into")
		s.addCursorOffset(before)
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

// addCursorOffset takes the direction and the cursor of a FETCH or a MOVE.
func (s *routineSplitter) addCursorOffset(direction lexemes) {
	if direction.get(0).matches("absolute", "relative", "forward", "backward") {
		direction = direction[1:]
	}
	offset, _, _ := direction.cut("from", "in")
	s.addExpression(offset)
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
