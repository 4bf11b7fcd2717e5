package route

import (
	"slices"

	"github.com/multigres/multigres/go/common/parser/ast"
)

// operand is what an expression can evaluate to: NULL, one of values, or one of columns in a row of its table.
// A nil *operand is unknown.
type operand struct {
	values  []value
	columns []tableColumn
	// hasDefault means that it can be DEFAULT too.
	hasDefault bool
}

type tableColumn struct {
	occurrence *occurrence
	column     *Column
}

func newConstant(constant value) *operand { return &operand{values: []value{constant}} }

func (o *operand) getOnlyColumn() (column tableColumn, isColumn bool) {
	if o == nil || len(o.columns) != 1 || len(o.values) > 0 || o.hasDefault {
		return tableColumn{}, false
	}
	return o.columns[0], true
}

func (o *operand) hasValuesOf(column *Column) bool {
	return !slices.ContainsFunc(o.values, func(v value) bool { return !v.isValueOf(column) })
}

func (a *analysis) uniteOperands(operands ...*operand) *operand {
	if slices.Contains(operands, nil) {
		return nil
	}
	result := &operand{}
	for _, next := range operands {
		a.spendSteps(len(next.values) + len(next.columns))
		result.values, result.columns = append(result.values, next.values...), append(result.columns, next.columns...)
		result.hasDefault = result.hasDefault || next.hasDefault
	}
	return result
}

func removeParentheses(node ast.Node) ast.Node {
	for {
		parentheses, isParenthesized := node.(*ast.ParenExpr)
		if !isParenthesized {
			return node
		}
		node = parentheses.Expr
	}
}

func (a *analysis) getOperand(node ast.Node, visible *scope) *operand {
	a.enter()
	defer a.leave()
	if a.frame != nil {
		if result, isHandled := a.getVariableOperand(removeParentheses(node), visible); isHandled {
			return result
		}
	}
	switch expression := removeParentheses(node).(type) {
	case *ast.A_Const:
		return a.getConstant(expression)
	case *ast.ParamRef:
		if expression.Number >= 1 && expression.Number <= maxLexemeCount {
			return newConstant(value{kind: parameterValue, index: int32(expression.Number - 1)})
		}
	case *ast.SetToDefault:
		return &operand{hasDefault: true}
	case *ast.ColumnRef:
		return visible.resolveColumn(a.getNames(expression.Fields))
	case *ast.TypeCast:
		if expression.TypeName.ArrayBounds == nil {
			return a.applyCast(a.getOperand(expression.Arg, visible), expression)
		}
	case *ast.A_Expr:
		constant, isConstant := expression.Rexpr.(*ast.A_Const)
		if !isConstant || expression.Lexpr != nil || !a.isOperator(expression.Name, "-") {
			return nil
		}
		if result := a.getConstant(constant); result != nil && result.values[0].isNumber {
			result.values[0].isNegative = !result.values[0].isNegative
			return result
		}
	case *ast.SubLink:
		if expression.SubLinkType == ast.EXPR_SUBLINK {
			return a.subqueries[expression].getOperand(0)
		}
	case *ast.FuncCall:
		return a.getCallOperand(expression, visible)
	case *ast.CoalesceExpr:
		return a.getListOperand(getItems(expression.Args), visible)
	case *ast.MultiAssignRef:
		if fields := getRowFields(expression.Source); len(fields) == expression.Ncolumns {
			return a.getOperand(fields[expression.Colno-1], visible)
		}
	}
	return nil
}

func (a *analysis) getConstant(constant *ast.A_Const) *operand {
	if constant.Isnull {
		return newConstant(value{kind: nullValue})
	}
	switch content := constant.Val.(type) {
	case *ast.Boolean:
		if content.BoolVal {
			return newConstant(value{kind: trueValue})
		}
		return newConstant(value{kind: falseValue})
	case *ast.Integer:
		if index := max(content.IVal, -content.IVal) - numberMarker; index >= 0 && index < len(a.query.holes) &&
			a.query.holes[index].kind == numberToken {
			isNegative := content.IVal < 0
			return newConstant(value{kind: holeValue, index: int32(index), isNumber: true, isNegative: isNegative})
		}
	case *ast.String:
		if index := findMarker(content.SVal, stringMarker); a.lexemes.get(index).isHole {
			return newConstant(value{kind: holeValue, index: a.lexemes[index].holeCount})
		}
	}
	return nil
}

// getElements returns the operand of the elements of an array.
func (a *analysis) getElements(node ast.Node, visible *scope) *operand {
	a.enter()
	defer a.leave()
	if a.frame != nil {
		if result, isHandled := a.getVariableElements(removeParentheses(node), visible); isHandled {
			return result
		}
	}
	switch array := removeParentheses(node).(type) {
	case *ast.A_Const, *ast.ParamRef:
		result := a.getOperand(array, visible)
		if result == nil || len(result.values) == 0 {
			return nil
		}
		result.values[0].isArray = true
		return result
	case *ast.TypeCast:
		if array.TypeName.ArrayBounds != nil {
			return a.applyCast(a.getElements(array.Arg, visible), array)
		}
	case *ast.ArrayExpr:
		return a.getListOperand(getItems(array.Elements), visible)
	case *ast.SubLink:
		if array.SubLinkType == ast.ARRAY_SUBLINK {
			return a.subqueries[array].getOperand(0)
		}
	}
	return nil
}

func (a *analysis) getListOperand(items []ast.Node, visible *scope) *operand {
	operands := make([]*operand, len(items))
	for i, item := range items {
		operands[i] = a.getOperand(item, visible)
	}
	return a.uniteOperands(operands...)
}

func (a *analysis) applyCast(argument *operand, node *ast.TypeCast) *operand {
	if argument == nil {
		return nil
	}
	var conversion cast
	switch removeParentheses(node.Arg).(type) {
	case *ast.ColumnRef, *ast.SubLink:
		conversion.isIndirect = true
	}
	_, conversion.typeName = splitName(a.getNames(node.TypeName.Names))
	if modifiers := getItems(node.TypeName.Typmods); len(modifiers) > 0 {
		conversion.maxLength = getTypeLength(modifiers[0])
		if conversion.typeName != "varchar" || conversion.maxLength == 0 {
			return nil
		}
	}
	for _, source := range argument.columns {
		keepsValue := conversion.typeName == source.column.TypeName ||
			source.column.Type != CharType && slices.Contains(castTypes[source.column.Type], conversion.typeName)
		if !keepsValue || conversion.maxLength > 0 {
			return nil
		}
	}
	return a.wrapValues(argument, conversion)
}

func (a *analysis) wrapValues(argument *operand, conversion cast) *operand {
	result := a.uniteOperands(argument)
	for i := range result.values {
		outermost := conversion
		outermost.inner = result.values[i].cast
		result.values[i].cast = &outermost
	}
	return result
}

// getTypeLength returns 0 for a modifier that is a hole.
func getTypeLength(modifier ast.Node) int {
	if constant, isConstant := modifier.(*ast.A_Const); isConstant {
		if length, isInteger := constant.Val.(*ast.Integer); isInteger && length.IVal < numberMarker {
			return length.IVal
		}
	}
	return 0
}

func (a *analysis) isOperator(name *ast.NodeList, symbol string) bool {
	schema, last := splitName(a.getNames(name))
	return last == symbol && (schema == "" || schema == systemSchema)
}
