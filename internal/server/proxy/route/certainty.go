package route

import (
	"reflect"
	"slices"

	"github.com/multigres/multigres/go/common/parser/ast"
)

// The proxy refuses certain cross-shard code even after the operator's consent, so a failed proof is not enough for that
// verdict. An occurrence is certain only if nothing in its statement may tie it to the code's row. These rules take each
// comparison that the proof cannot follow for one that does.

// scopedExpression is an argument of walk.
type scopedExpression struct {
	expression any
	visible    *scope
}

// isCertainlyCrossShard follows a failed confineOccurrences, and marks each occurrence that may be confined as confined.
func (a *analysis) isCertainlyCrossShard() bool {
	for hasChanged := true; hasChanged; {
		hasChanged = false
		for _, target := range a.occurrences {
			// The fence refuses a new row of another shard, so an insert either is right or fails.
			if !target.isConfined && (target.isInserted || a.mayBeConfined(target)) {
				target.isConfined, hasChanged = true, true
			}
		}
	}
	return slices.ContainsFunc(a.occurrences, func(target *occurrence) bool { return !target.isConfined })
}

func (a *analysis) mayBeConfined(target *occurrence) bool {
	if found, _ := a.bindAny(target, target.conditions, false); found != nil {
		return true
	}
	return slices.ContainsFunc(a.joinedOperands, func(sides [2]*operand) bool {
		return a.mayEqualityConfine(target, sides[0], sides[1], true) || a.mayEqualityConfine(target, sides[1], sides[0], true)
	}) || slices.ContainsFunc(a.expressions, func(current scopedExpression) bool {
		if predicate, isNode := current.expression.(ast.Node); isNode {
			if _, isList := predicate.(*ast.NodeList); !isList {
				return a.mayPredicateConfine(target, predicate, current.visible)
			}
		}
		// A select list can have a predicate, as in a FILTER.
		return a.containsNode(current.expression, func(node ast.Node) (isMatch, isLeaf bool) {
			comparison, isComparison := node.(*ast.A_Expr)
			_, isSubquery := node.(*ast.SubLink)
			isLeaf = isSubquery || isComparison && a.isOperator(comparison.Name, "=")
			return isLeaf && a.mayPredicateConfine(target, node, current.visible), isLeaf
		})
	})
}

// containsNode reports whether match holds for a node of expression that is not below a leaf.
func (a *analysis) containsNode(expression any, match func(ast.Node) (isMatch, isLeaf bool)) (isFound bool) {
	a.visitNodes(reflect.ValueOf(expression), func(node ast.Node) bool {
		isMatch, isLeaf := match(node)
		isFound = isFound || isMatch
		return !isFound && !isLeaf
	})
	return isFound
}

func (a *analysis) mayPredicateConfine(target *occurrence, node ast.Node, visible *scope) bool {
	switch predicate := removeParentheses(node).(type) {
	case *ast.BoolExpr:
		isDisjunction := predicate.Boolop == ast.OR_EXPR
		return isDisjunction != slices.ContainsFunc(predicate.Args.Items, func(argument ast.Node) bool {
			return isDisjunction != a.mayPredicateConfine(target, argument, visible)
		})
	case *ast.SubLink:
		subquery := a.subqueries[predicate]
		if subquery == nil { // It is from a discarded try of analyzeCTE.
			return false
		}
		for index, field := range getRowFields(predicate.Testexpr) {
			if field == nil {
				break
			}
			tested, result := a.getOperand(field, visible), subquery.getOperand(index)
			if a.mayEqualityConfine(target, tested, result, true) ||
				subquery.input != nil && a.mayEqualityConfine(target, result, tested, a.mayDependOnRow(field, visible)) {
				return true
			}
		}
		return false
	case *ast.A_Expr:
		if _, symbol := splitName(a.getNames(predicate.Name)); slices.Contains([]string{"<", "<=", ">", ">=", "<>"}, symbol) {
			return false
		}
		if mayConfine, isDecided := a.assessEquality(target, predicate, visible); isDecided {
			return mayConfine
		}
	}
	return a.mayDependOnRow(node, visible) && a.containsNode(node, func(node ast.Node) (isMatch, isLeaf bool) {
		switch node := node.(type) {
		case *ast.SubLink:
			return a.mayPredicateConfine(target, node, visible), true
		case *ast.ColumnRef:
			row := a.getRow(node, visible)
			return row != nil && row.occurrence == target || a.getOperand(node, visible).findColumnOf(target) != nil, true
		}
		return false, false
	})
}

// assessEquality decides a comparison by = of which one side is a column of target.
func (a *analysis) assessEquality(target *occurrence, comparison *ast.A_Expr, visible *scope) (mayConfine, isDecided bool) {
	if !a.isOperator(comparison.Name, "=") {
		return false, false
	}
	for _, sides := range [][2]ast.Node{{comparison.Lexpr, comparison.Rexpr}, {comparison.Rexpr, comparison.Lexpr}} {
		own := a.getOperand(sides[0], visible)
		if _, isSubquery := removeParentheses(sides[0]).(*ast.SubLink); isSubquery || own.findColumnOf(target) == nil {
			continue
		}
		other := a.getOperand(sides[1], visible)
		if list, isList := sides[1].(*ast.NodeList); isList {
			other = a.getListOperand(list.Items, visible)
		} else if comparison.Kind == ast.AEXPR_OP_ANY {
			other = a.getElements(sides[1], visible)
		}
		return a.mayEqualityConfine(target, own, other, a.mayDependOnRow(sides[1], visible)), true
	}
	return false, false
}

// mayEqualityConfine takes the two sides of an equality. mayDependOnRow applies to an unknown other.
//
// A policy decides who may see a row, so it gets no benefit from a value of the session or an undeclared foreign key.
func (a *analysis) mayEqualityConfine(target *occurrence, own, other *operand, mayDependOnRow bool) bool {
	column, isPolicy := own.findColumnOf(target), a.frame.proof.code.IsPolicy
	if column == nil {
		return false
	}
	locators := target.table.listLocatorsWith(column)
	if other == nil {
		return mayDependOnRow || !isPolicy && len(locators) > 0
	}
	return slices.ContainsFunc(other.columns, func(source tableColumn) bool {
		if !source.occurrence.isConfined {
			return false
		}
		// A row has its shard key in one column, so a second one with shard keys is for those of other rows.
		return !isPolicy && column.Name != target.table.ShardKey ||
			slices.ContainsFunc(source.occurrence.table.listLocatorsWith(source.column), func(known locator) bool {
				return slices.ContainsFunc(locators, known.hasSameTarget)
			})
	})
}

// mayDependOnRow is false for an expression of only constants, values of the session and columns of unconfined rows.
func (a *analysis) mayDependOnRow(expression ast.Node, visible *scope) bool {
	return a.containsNode(expression, func(node ast.Node) (isMatch, isLeaf bool) {
		switch node := node.(type) {
		case *ast.FuncCall:
			return slices.ContainsFunc(a.calls, func(call pendingCall) bool { return call.node == node }), false
		case *ast.SubLink:
			return true, true
		case *ast.ColumnRef, *ast.ParamRef:
			found := a.getOperand(node, visible)
			return found == nil || slices.ContainsFunc(found.columns, func(source tableColumn) bool {
				return source.occurrence.isConfined
			}), true
		}
		return false, false
	})
}

// findColumnOf returns the first of the operand's columns that is of target, or nil.
func (o *operand) findColumnOf(target *occurrence) *Column {
	if o == nil {
		return nil
	}
	if index := slices.IndexFunc(o.columns, func(source tableColumn) bool { return source.occurrence == target }); index >= 0 {
		return o.columns[index].column
	}
	return nil
}

func (t *Table) listLocatorsWith(column *Column) []locator {
	return slices.DeleteFunc(slices.Clone(t.locators), func(candidate locator) bool {
		return !slices.Contains(candidate.columns, column)
	})
}
