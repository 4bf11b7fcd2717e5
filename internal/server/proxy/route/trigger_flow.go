package route

import "slices"

// eventSet has the bit 1 << event for each of its events.
type eventSet uint8

const (
	insertEvents eventSet = 1 << OnInsert
	updateEvents eventSet = 1 << OnUpdate
	deleteEvents eventSet = 1 << OnDelete
	writeEvents           = insertEvents | updateEvents | deleteEvents
)

var eventsByOperation = map[string]eventSet{"INSERT": insertEvents, "UPDATE": updateEvents, "DELETE": deleteEvents}

// stepFlow tells when a step of a trigger's function can run. Only the conditions on TG_OP are interpreted.
type stepFlow struct {
	events eventSet
	// firstFollower is the index of the first step that can run after this one, or is this one.
	firstFollower int
}

// controlBlock is an IF, a CASE, a loop or a BEGIN whose END is still to come.
type controlBlock struct {
	// opening is the index of its first step.
	opening int
	// entering, remaining and leaving have the events that reach its start, its next branch and its END.
	entering, remaining, leaving eventSet
}

// traceFlow returns an element for each of steps.
func traceFlow(steps []routineStep, triggerEvents []Event) []stepFlow {
	var current eventSet
	for _, event := range triggerEvents {
		current |= 1 << event
	}
	flow, blocks := make([]stepFlow, len(steps)), []controlBlock{{entering: current}}
	for index, step := range steps {
		if slices.Contains([]string{"if", "case", "loop", "begin"}, step.keyword) {
			blocks = append(blocks, controlBlock{opening: index, entering: current, remaining: current})
		}
		block := &blocks[len(blocks)-1]
		opening := steps[block.opening]
		isConditional := opening.keyword == "if" || opening.keyword == "case"
		flow[index] = stepFlow{current, index}
		if loop := slices.IndexFunc(blocks, func(outer controlBlock) bool { return steps[outer.opening].keyword == "loop" }); loop >= 0 {
			flow[index].firstFollower = blocks[loop].opening
		}
		switch step.keyword {
		case "if", "elsif", "when", "else":
			if !isConditional { // It starts an exception handler.
				current = block.entering
				break
			}
			if step.keyword != "if" {
				block.leaving |= current
			}
			whenTrue, whenFalse := writeEvents, eventSet(0)
			if opening.keyword == "case" && step.keyword == "when" {
				whenTrue, whenFalse = evaluateBranch(opening.expression, step.expression)
			} else if step.keyword != "else" {
				whenTrue, whenFalse = evaluateBranch(nil, step.expression)
			}
			flow[index].events = block.remaining
			current, block.remaining = block.remaining&whenTrue, block.remaining&whenFalse
		case "case", "return", "raise":
			current = 0
		case "end":
			if current |= block.leaving | block.remaining; len(blocks) > 1 {
				blocks = blocks[:len(blocks)-1]
			}
		}
	}
	return flow
}

// evaluateBranch returns the events for which a branch may be taken, and those for which it may be passed. subject is
// the expression after CASE, or empty.
func evaluateBranch(subject, test lexemes) (whenTrue, whenFalse eventSet) {
	if len(subject) > 0 {
		return evaluateMembership(subject, test)
	}
	test = test.removeParentheses()
	if left, right, isFound := test.cut("or"); isFound {
		leftTrue, leftFalse := evaluateBranch(nil, left)
		rightTrue, rightFalse := evaluateBranch(nil, right)
		return leftTrue | rightTrue, leftFalse & rightFalse
	}
	if left, right, isFound := test.cut("and"); isFound {
		leftTrue, leftFalse := evaluateBranch(nil, left)
		rightTrue, rightFalse := evaluateBranch(nil, right)
		return leftTrue & rightTrue, leftFalse | rightFalse
	}
	switch operator := test.get(1); {
	case operator.matches("=", "in"):
		return evaluateMembership(test[:1], test[2:])
	case operator.matches("<") && test.get(2).matches(">"), operator.matches("!") && test.get(2).matches("="),
		operator.matches("not") && test.get(2).matches("in"):
		whenFalse, whenTrue = evaluateMembership(test[:1], test[3:])
		return whenTrue, whenFalse
	}
	return writeEvents, writeEvents
}

// evaluateMembership is evaluateBranch for subject IN (list).
func evaluateMembership(subject, list lexemes) (whenTrue, whenFalse eventSet) {
	if subject = subject.removeParentheses(); len(subject) != 1 || !subject[0].matches("tg_op") {
		return writeEvents, writeEvents
	}
	for _, item := range list.removeParentheses() {
		if item.kind == stringToken {
			operation, _ := decodeString(item.text, false)
			whenTrue |= eventsByOperation[operation]
		} else if !item.matches(",") {
			return writeEvents, writeEvents
		}
	}
	return whenTrue, writeEvents &^ whenTrue
}

// findReplacingEvents returns the events for which the expression of a RETURN may be something other than NEW.
func findReplacingEvents(expression lexemes) eventSet {
	switch expression = expression.removeParentheses(); {
	case len(expression) == 1 && expression[0].matches("new"):
		return 0
	case expression.get(0).matches("coalesce"):
		if first, _, hasAlternative := expression[1:].removeParentheses().cut(","); hasAlternative {
			return findReplacingEvents(first)
		}
	case expression.get(0).matches("case") && expression[len(expression)-1].matches("end"):
		subject, rest, _ := expression[1 : len(expression)-1].cut("when")
		test, rest, _ := rest.cut("then")
		first, second, _ := rest.cut("else")
		whenTrue, whenFalse := evaluateBranch(subject, test)
		if _, _, hasMoreBranches := rest.cut("when"); !hasMoreBranches {
			return whenTrue&findReplacingEvents(first) | whenFalse&findReplacingEvents(second)
		}
	}
	return writeEvents
}

// removeParentheses removes the pairs that enclose all of l.
func (l lexemes) removeParentheses() lexemes {
	for l.get(0).matches("(") {
		depth := 0
		end := slices.IndexFunc(l, func(current lexeme) bool {
			if current.matches("(") {
				depth++
			} else if current.matches(")") {
				depth--
			}
			return depth == 0
		})
		if end != len(l)-1 {
			break
		}
		l = l[1:end]
	}
	return l
}
