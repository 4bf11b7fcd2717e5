package route

import (
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/multigres/multigres/go/common/parser/ast"
)

// A policy rarely joins its subquery with the row. It compares the row's shard key with the subquery's result, or both
// with one value of the session. These rules give a TableCode's subquery the condition that this implies.

// restrictSubquery takes a side of an equality whose NULL counts as false. If it is a subquery, only its rows that
// satisfy the equality matter. A scalar one with rows on several shards loses only its error.
func (a *analysis) restrictSubquery(side ast.Node, equality *condition) {
	link, isLink := removeParentheses(side).(*ast.SubLink)
	if a.frame != nil && isLink && a.subqueries[link].input != nil && !equality.isDisjunction {
		a.subqueries[link].input.addCondition(equality)
	}
}

// restrictResult takes an expression of which only the values, or the elements, that equal compared matter. It follows
// them into a subquery, an array_agg and a routine, as in account_id IN (SELECT list_accounts()).
func (a *analysis) restrictResult(expression ast.Node, compared *operand) {
	column, isColumn := compared.getOnlyColumn()
	if !isColumn || !slices.ContainsFunc(column.occurrence.table.locators, func(candidate locator) bool {
		return slices.Equal(candidate.columns, []*Column{column.column})
	}) {
		return
	}
	switch expression := removeParentheses(expression).(type) {
	case *ast.TypeCast:
		if expression.TypeName.ArrayBounds != nil || a.applyCast(compared, expression) != nil {
			a.restrictResult(expression.Arg, compared)
		}
	case *ast.SubLink:
		if expression.SubLinkType != ast.EXISTS_SUBLINK {
			a.restrictQuery(expression.Subselect, a.subqueries[expression], compared)
		}
	case *ast.FuncCall:
		for index := range a.calls {
			if a.calls[index].node == expression {
				a.calls[index].compared = compared
			}
		}
	}
}

// restrictQuery is restrictResult for the first column of a query. Without ORDER BY, the rows that a LIMIT or a scalar
// function picks on a shard are ones that a single server could pick too.
func (a *analysis) restrictQuery(node ast.Node, result *relation, compared *operand) {
	query, _ := removeParentheses(node).(*ast.SelectStmt)
	if query == nil || query.Op != ast.SETOP_NONE || len(getItems(query.TargetList)) != 1 || result.level == nil ||
		len(getItems(query.GroupClause))+len(getItems(query.SortClause))+len(getItems(query.LockingClause)) > 0 ||
		query.HavingClause != nil || query.LimitOffset != nil ||
		slices.ContainsFunc(getItems(query.DistinctClause), func(item ast.Node) bool { return item != nil }) {
		return
	}
	target, items := removeParentheses(query.TargetList.Items[0].(*ast.ResTarget).Val), getItems(query.FromClause)
	if len(items) == 0 {
		a.restrictResult(target, compared)
		return
	}
	if function, isFunction := items[0].(*ast.RangeFunction); isFunction && len(items) == 1 {
		column, isColumn := target.(*ast.ColumnRef)
		if isColumn && len(function.Functions.Items) == 1 && !function.Ordinality && !a.mayBeOuterColumn(column, result.level) {
			a.restrictResult(function.Functions.Items[0].(*ast.NodeList).Items[0], compared)
		}
		return
	}
	equality := &condition{}
	equality.addEquality(a.getOperand(a.findAggregatedElement(target), result.level), compared)
	result.level.addCondition(equality)
}

// mayBeOuterColumn reports whether reference can name a variable or a column of an enclosing query.
func (a *analysis) mayBeOuterColumn(reference *ast.ColumnRef, level *scope) bool {
	names := a.getNames(reference.Fields)
	if len(names) > 1 {
		return level.named[0].name != names[0]
	}
	return level.named[0].name != names[0] && level.parent.findColumn(names) != nil
}

// findAggregatedElement returns x for array_agg(x), also with '{}' in place of NULL, and otherwise target.
func (a *analysis) findAggregatedElement(target ast.Node) ast.Node {
	aggregate := target
	if choice, isChoice := target.(*ast.CoalesceExpr); isChoice && len(choice.Args.Items) == 2 {
		if text, _ := a.foldText(choice.Args.Items[1]); text == "{}" {
			aggregate = choice.Args.Items[0]
		}
	}
	if call, isCall := aggregate.(*ast.FuncCall); isCall && call.Over == nil && len(getItems(call.Args)) == 1 {
		if _, name := splitName(a.getNames(call.Funcname)); name == "array_agg" {
			return call.Args.Items[0]
		}
	}
	return target
}

// listResultVariables returns the variables whose query only gives the routine its result. Beside resultVariable, that is
// one that the body only declares, assigns once and returns.
func listResultVariables(routine *Routine) []string {
	const expectedUseCount = 3
	body := readLexemes(lexer{text: routine.Body}, nil, maxLexemeCount)
	if slices.ContainsFunc(body, func(l lexeme) bool { return l.matches("found", "strict", "diagnostics") }) {
		return nil
	}
	index := slices.IndexFunc(body, func(l lexeme) bool { return l.matches("return") })
	name := body.get(index + 1).text
	if index < 0 || !body.get(index+2).matches(";") || slices.Contains(routine.ParameterNames, name) ||
		len(slices.DeleteFunc(body, func(l lexeme) bool { return l.text != name })) != expectedUseCount {
		return []string{resultVariable}
	}
	return []string{resultVariable, name}
}

// findRowAliases records each expression that a conjunct of predicate equates with a column of the row, as in
// account_id = current_setting('app.account')::int8. Where the two differ, the rest of the predicate has no effect.
func (a *analysis) findRowAliases(predicate ast.Node, visible *scope) {
	switch predicate := removeParentheses(predicate).(type) {
	case *ast.BoolExpr:
		for _, conjunct := range getItems(predicate.Args) {
			if predicate.Boolop == ast.AND_EXPR {
				a.findRowAliases(conjunct, visible)
			}
		}
	case *ast.A_Expr:
		if predicate.Kind != ast.AEXPR_OP || !a.isOperator(predicate.Name, "=") {
			return
		}
		for _, sides := range [][2]ast.Node{{predicate.Lexpr, predicate.Rexpr}, {predicate.Rexpr, predicate.Lexpr}} {
			reference, isReference := removeParentheses(sides[0]).(*ast.ColumnRef)
			if description := a.describeExpression(sides[1]); isReference && description != "" {
				if a.aliases == nil {
					a.aliases = map[string]*operand{}
				}
				a.aliases[description] = visible.resolveColumn(a.getNames(reference.Fields))
			}
		}
	}
}

// describeExpression returns equal texts for equal expressions of constants, casts and calls, and "" for any other. It
// takes a function in a policy to have one result for the whole statement.
func (a *analysis) describeExpression(expression ast.Node) string {
	var description strings.Builder
	isDescribed := true
	a.visitNodes(reflect.ValueOf(expression), func(node ast.Node) bool {
		switch node := node.(type) {
		case *ast.ParenExpr:
			return true
		case *ast.String:
			if index := findMarker(node.SVal, stringMarker); index >= 0 {
				description.WriteString(a.lexemes[index].text)
			} else {
				description.WriteString(quoteName(a.getName(node.SVal)))
			}
		case *ast.Boolean:
			fmt.Fprint(&description, node.BoolVal)
		case *ast.SQLValueFunction:
			fmt.Fprint(&description, node.Op)
		case *ast.NodeList:
			fmt.Fprint(&description, len(getItems(node)))
		case *ast.A_Const, *ast.FuncCall, *ast.TypeCast, *ast.TypeName, *ast.A_Expr, *ast.CoalesceExpr:
		default:
			isDescribed = false
		}
		fmt.Fprintf(&description, "%T ", node)
		return isDescribed
	})
	if !isDescribed {
		return ""
	}
	return description.String()
}
