package route

import (
	"slices"
	"strings"

	"github.com/multigres/multigres/go/common/parser/ast"
)

// condition is implied by a predicate that is true. It is a conjunction of equalities and children, or a disjunction of
// children. A nil *condition implies nothing.
type condition struct {
	isDisjunction bool
	equalities    []equality
	children      []*condition
}

// equality means that a column is not NULL, and equals something that other can evaluate to.
type equality struct {
	tableColumn
	other *operand
}

func (c *condition) addEquality(left, right *operand) {
	if left == nil || right == nil || left.hasDefault || right.hasDefault {
		return
	}
	if column, isColumn := left.getOnlyColumn(); isColumn {
		c.equalities = append(c.equalities, equality{column, right})
	}
	if column, isColumn := right.getOnlyColumn(); isColumn {
		c.equalities = append(c.equalities, equality{column, left})
	}
}

// getCondition ignores whatever it does not understand, such as NOT, which only weakens the result.
func (a *analysis) getCondition(node ast.Node, visible *scope) *condition {
	a.enter()
	defer a.leave()
	switch predicate := removeParentheses(node).(type) {
	case *ast.A_Const:
		if constant, isBoolean := predicate.Val.(*ast.Boolean); isBoolean && !constant.BoolVal {
			return &condition{isDisjunction: true}
		}
	case *ast.BoolExpr:
		if predicate.Boolop != ast.NOT_EXPR {
			return a.combineConditions(predicate, visible)
		}
	case *ast.NullTest:
		if predicate.Nulltesttype == ast.IS_NULL && a.isNeverNull(predicate.Arg, visible) {
			return &condition{isDisjunction: true}
		}
	case *ast.A_Expr:
		if a.isOneEqualsZero(predicate) {
			return &condition{isDisjunction: true}
		}
		if a.isOperator(predicate.Name, "=") && !slices.Contains(a.customEqualities, ast.Node(predicate)) {
			result := a.getComparison(predicate, visible)
			a.restrictSubquery(predicate.Lexpr, result)
			a.restrictSubquery(predicate.Rexpr, result)
			if a.frame != nil && (predicate.Kind == ast.AEXPR_OP || predicate.Kind == ast.AEXPR_OP_ANY) {
				a.restrictResult(predicate.Lexpr, a.getOperand(predicate.Rexpr, visible))
				a.restrictResult(predicate.Rexpr, a.getOperand(predicate.Lexpr, visible))
			}
			return result
		}
	case *ast.SubLink:
		subquery := a.subqueries[predicate]
		if predicate.SubLinkType == ast.EXISTS_SUBLINK {
			return subquery.condition
		}
		isEquality := predicate.OperName == nil || a.isOperator(predicate.OperName, "=")
		if predicate.SubLinkType == ast.ANY_SUBLINK && isEquality {
			result := &condition{}
			for i, field := range getRowFields(predicate.Testexpr) {
				result.addEquality(a.getOperand(field, visible), subquery.getOperand(i))
			}
			a.restrictSubquery(predicate, result)
			if a.frame != nil {
				a.restrictResult(predicate, a.getOperand(predicate.Testexpr, visible))
			}
			return result
		}
	}
	return nil
}

// isNeverNull reports whether node is a NOT NULL column, in a statement without the constructs that could add a NULL.
func (a *analysis) isNeverNull(node ast.Node, visible *scope) bool {
	if _, isReference := removeParentheses(node).(*ast.ColumnRef); !isReference || a.frame != nil ||
		slices.ContainsFunc(a.lexemes[1:], func(l lexeme) bool { return l.matches("join", "select", "using", "values") }) {
		return false
	}
	found, isColumn := a.getOperand(node, visible).getOnlyColumn()
	return isColumn && found.column.IsNotNull && !found.column.IsComposite
}

// mayHaveOneEqualsZero is part of the cache's key, so that the plans of all other texts are independent of their numbers.
func mayHaveOneEqualsZero(text string) bool {
	return strings.Contains(text, "1=0") || strings.Contains(text, "1 = 0")
}

// isOneEqualsZero recognizes ActiveRecord's condition for an empty list.
func (a *analysis) isOneEqualsZero(comparison *ast.A_Expr) bool {
	if comparison.Kind != ast.AEXPR_OP || !a.isOperator(comparison.Name, "=") {
		return false
	}
	left, right := a.getNumberText(comparison.Lexpr), a.getNumberText(comparison.Rexpr)
	if left == "" || right == "" || !mayHaveOneEqualsZero(a.query.Text) {
		return false
	}
	a.plan.dependsOnHoles = true
	return left == "1" && right == "0"
}

// getNumberText returns the text of a literal number without a sign, or "".
func (a *analysis) getNumberText(node ast.Node) string {
	constant, isConstant := node.(*ast.A_Const)
	if !isConstant {
		return ""
	}
	read := a.getConstant(constant)
	if read == nil || !read.values[0].isNumber || read.values[0].isNegative {
		return ""
	}
	hole := a.query.holes[read.values[0].index]
	return a.query.Text[hole.start:hole.end]
}

func (a *analysis) combineConditions(predicate *ast.BoolExpr, visible *scope) *condition {
	result := &condition{isDisjunction: predicate.Boolop == ast.OR_EXPR}
	hasUnknownChild := false
	for _, argument := range predicate.Args.Items {
		switch child := a.getCondition(argument, visible); {
		case child == nil:
			hasUnknownChild = true
		case child.isDisjunction == result.isDisjunction:
			a.spendSteps(len(child.equalities) + len(child.children))
			result.equalities = append(result.equalities, child.equalities...)
			result.children = append(result.children, child.children...)
		default:
			result.children = append(result.children, child)
		}
	}
	if hasUnknownChild && result.isDisjunction {
		return nil
	}
	return result
}

// getRowFields returns the fields of a row, or any other expression as the only field.
func getRowFields(node ast.Node) []ast.Node {
	row, isRow := removeParentheses(node).(*ast.RowExpr)
	if !isRow {
		return []ast.Node{node}
	}
	if slices.ContainsFunc(getItems(row.Args), isExpansion) {
		return nil
	}
	return getItems(row.Args)
}

func (a *analysis) getComparison(comparison *ast.A_Expr, visible *scope) *condition {
	_, isRow := removeParentheses(comparison.Lexpr).(*ast.RowExpr)
	result := &condition{}
	switch {
	case comparison.Kind == ast.AEXPR_OP:
		return a.compareRows(comparison.Lexpr, comparison.Rexpr, visible)
	case comparison.Kind == ast.AEXPR_OP_ANY:
		result.addEquality(a.getOperand(comparison.Lexpr, visible), a.getElements(comparison.Rexpr, visible))
	case comparison.Kind == ast.AEXPR_IN && isRow:
		result.isDisjunction = true
		for _, row := range comparison.Rexpr.(*ast.NodeList).Items {
			result.children = append(result.children, a.compareRows(comparison.Lexpr, row, visible))
		}
	case comparison.Kind == ast.AEXPR_IN:
		list := a.getListOperand(comparison.Rexpr.(*ast.NodeList).Items, visible)
		result.addEquality(a.getOperand(comparison.Lexpr, visible), list)
	}
	return result
}

func (a *analysis) compareRows(left, right ast.Node, visible *scope) *condition {
	result := &condition{}
	_, isLeftRow := removeParentheses(left).(*ast.RowExpr)
	_, isRightRow := removeParentheses(right).(*ast.RowExpr)
	leftFields, rightFields := getRowFields(left), getRowFields(right)
	if isLeftRow != isRightRow || len(leftFields) != len(rightFields) {
		return result
	}
	isNull := func(node ast.Node) bool {
		constant, isConstant := removeParentheses(node).(*ast.A_Const)
		return isConstant && constant.Isnull
	}
	if a.query.environment.TransformsNullEquals && (isNull(left) || isNull(right)) {
		return result
	}
	for i := range leftFields {
		result.addEquality(a.getOperand(leftFields[i], visible), a.getOperand(rightFields[i], visible))
	}
	return result
}
