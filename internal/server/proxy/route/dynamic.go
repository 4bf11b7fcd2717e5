package route

import (
	"maps"
	"regexp"
	"strconv"
	"strings"

	"github.com/multigres/multigres/go/common/parser/ast"
)

// A generic trigger builds its statements from its table's name, its arguments and its row. A proof follows an EXECUTE
// whose text has one structure for all rows.

const (
	// unknownName and unknownLiteral stand for a quoted identifier and a quoted value. Neither confines anything.
	unknownName    = "\"\x03\""
	unknownLiteral = "$999"
)

var (
	plainNamePattern       = regexp.MustCompile(`^[a-z_][a-z0-9_]*$`)
	formatSpecifierPattern = regexp.MustCompile(`%(\d+\$)?.`)
)

func quoteIfNeeded(name string) string {
	if plainNamePattern.MatchString(name) {
		return name
	}
	return quoteName(name)
}

func (f *frame) analyzeDynamicStatement(step routineStep) (a *analysis, result *relation) {
	var text string
	isKnown := false
	if a, _ = f.analyzeStatement(step.text, false); a != nil && len(a.targets) > 0 {
		text, isKnown = a.foldText(a.targets[0])
	}
	if !isKnown {
		f.proof.report(false, "runs a statement that it computes: EXECUTE%s",
			strings.TrimPrefix(describeText(step.text, readLexemes(lexer{text: step.text}, nil, maxLexemeCount)), "SELECT"))
		return nil, nil
	}
	// foldText has left the names of variables in place of their quoted values.
	inner := *f
	inner.variables = maps.Clone(f.variables)
	for index, argument := range a.targets[1:] {
		name := "$" + strconv.Itoa(index+1)
		delete(inner.variables, name)
		inner.assignVariable(name, a.getVariable(argument, f.buildScope()))
	}
	for _, statement := range splitStatements(readLexemes(lexer{text: text}, nil, maxLexemeCount)) {
		if len(statement) > 0 {
			a, result = inner.analyzeStatement(text[statement[0].start:statement[len(statement)-1].end], false)
		}
	}
	return a, result
}

// foldText returns the value of a text expression of a routine, as SQL that is equivalent to it.
func (a *analysis) foldText(node ast.Node) (text string, isKnown bool) {
	switch node := removeParentheses(node).(type) {
	case *ast.A_Const:
		if index := findStringMarker(node); index >= 0 {
			return decodeString(a.lexemes[index].text, false)
		}
	case *ast.TypeCast:
		return a.foldText(node.Arg)
	case *ast.ColumnRef:
		if names := a.getNames(node.Fields); len(names) == 1 {
			if found := a.frame.variables[names[0]]; found != nil && found.text != nil {
				return *found.text, true
			}
		} else if subscript, isElement := node.Fields.Items[1].(*ast.A_Indices); isElement && names[0] == "tg_argv" {
			return a.foldTriggerArgument(subscript)
		}
	case *ast.A_Expr:
		if node.Kind == ast.AEXPR_OP && a.isOperator(node.Name, "||") {
			left, isLeftKnown := a.foldPart(node.Lexpr)
			right, isRightKnown := a.foldPart(node.Rexpr)
			return left + right, isLeftKnown && isRightKnown
		}
	case *ast.FuncCall:
		return a.foldCall(node)
	}
	return "", false
}

func (a *analysis) foldTriggerArgument(subscript *ast.A_Indices) (text string, isKnown bool) {
	arguments := a.frame.proof.code.Arguments
	index, err := strconv.Atoi(a.getNumberText(subscript.Uidx))
	if err != nil || index >= len(arguments) {
		return "", false
	}
	return arguments[index], true
}

// foldPart is foldText for a value that is inserted without quotes. An integer then is a literal.
func (a *analysis) foldPart(node ast.Node) (text string, isKnown bool) {
	if column, isColumn := a.getOperand(node, a.frame.buildScope()).getOnlyColumn(); isColumn && column.column.Type == IntegerType {
		return a.foldLiteral(node), true
	}
	return a.foldText(node)
}

func (a *analysis) foldName(node ast.Node) string {
	if name, isKnown := a.foldText(node); isKnown {
		return quoteIfNeeded(name)
	}
	return unknownName
}

func (a *analysis) foldLiteral(node ast.Node) string {
	if reference, isReference := removeParentheses(node).(*ast.ColumnRef); isReference {
		if names := a.getNames(reference.Fields); len(names) == 2 && a.frame.variables[names[0]] != nil {
			return " " + quoteName(names[0]) + "." + quoteName(names[1]) + " "
		}
	}
	return " " + unknownLiteral + " "
}

func (a *analysis) foldCall(call *ast.FuncCall) (text string, isKnown bool) {
	_, name := splitName(a.getNames(call.Funcname))
	arguments := getItems(call.Args)
	switch {
	case len(arguments) == 0 || call.FuncVariadic:
		return "", false
	case name == "quote_ident":
		return a.foldName(arguments[0]), true
	case name == "quote_literal" || name == "quote_nullable":
		return a.foldLiteral(arguments[0]), true
	case name != "format":
		return "", false
	}
	template, isKnown := a.foldText(arguments[0])
	position := 0
	text = formatSpecifierPattern.ReplaceAllStringFunc(template, func(specifier string) string {
		if specifier == "%%" {
			return "%"
		}
		if position++; len(specifier) > len("%s") {
			position, _ = strconv.Atoi(specifier[1 : len(specifier)-len("$s")]) // The pattern has matched digits.
		}
		part, isPartKnown := "", position > 0 && position < len(arguments)
		switch conversion := specifier[len(specifier)-1]; {
		case !isPartKnown:
		case conversion == 'I':
			part = a.foldName(arguments[position])
		case conversion == 'L':
			part = a.foldLiteral(arguments[position])
		case conversion == 's':
			part, isPartKnown = a.foldPart(arguments[position])
		default:
			isPartKnown = false
		}
		isKnown = isKnown && isPartKnown
		return part
	})
	return text, isKnown
}
