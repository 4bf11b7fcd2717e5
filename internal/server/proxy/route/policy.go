package route

import (
	"fmt"
	"reflect"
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
