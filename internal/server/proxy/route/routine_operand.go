package route

import (
	"slices"
	"strconv"

	"github.com/multigres/multigres/go/common/parser/ast"
)

// This file follows a key through the expressions that only the statements of a TableCode need.

// externalValue stands for any value that no row of the shard has provided.
var externalValue = value{kind: parameterValue}

// getVariableOperand is getOperand for those expressions.
func (a *analysis) getVariableOperand(node ast.Node, visible *scope) (result *operand, isHandled bool) {
	if len(a.aliases) > 0 {
		if alias := a.aliases[a.describeExpression(node)]; alias != nil {
			return alias, true
		}
	}
	switch node := node.(type) {
	case *ast.ParamRef:
		return a.getParameter(node).operand, true
	case *ast.CaseExpr:
		return a.getListOperand(listCaseResults(node), visible), true
	case *ast.MinMaxExpr:
		return a.getListOperand(getItems(node.Args), visible), true
	case *ast.A_Expr:
		if node.Kind == ast.AEXPR_NULLIF {
			return a.allowNull(a.getOperand(node.Lexpr, visible)), true
		}
	case *ast.FuncCall:
		if name := a.getBuiltinName(node); (name == "min" || name == "max") && len(getItems(node.Args)) == 1 {
			return a.allowNull(a.getOperand(node.Args.Items[0], visible)), true
		}
	case *ast.ColumnRef:
		fields := node.Fields.Items
		if subscript, isElement := fields[len(fields)-1].(*ast.A_Indices); isElement && len(fields) == 2 && !subscript.IsSlice {
			return getColumnElements(visible.findColumn(a.getNames(node.Fields)[:1])), true
		}
	case *ast.A_Indirection:
		if row, names := a.getRow(node.Arg, visible), a.getNames(node.Indirection); row != nil && len(names) == 1 {
			if column := row.findColumn(names[0]); column != nil {
				return column.operand, true
			}
		}
	}
	return nil, false
}

// allowNull is for an expression that is not a column, although it has one of the column's values. A comparison with it
// then restricts no row of that column.
func (a *analysis) allowNull(given *operand) *operand {
	return a.uniteOperands(given, newConstant(value{kind: nullValue}))
}

func (a *analysis) getParameter(reference *ast.ParamRef) *variable {
	if parameter := a.frame.variables["$"+strconv.Itoa(reference.Number)]; parameter != nil {
		return parameter
	}
	return &variable{}
}

// getBuiltinName returns "" unless the call has no overload outside pg_catalog that the proof would have to follow.
func (a *analysis) getBuiltinName(call *ast.FuncCall) string {
	use, _ := a.describeUse(call)
	if slices.ContainsFunc(a.listCandidates(use), func(routine *Routine) bool {
		return routine.Schema != systemSchema && routine.Extension == ""
	}) {
		return ""
	}
	return use.name
}

func getColumnElements(column *outputColumn) *operand {
	if column == nil {
		return nil
	}
	return column.elements
}

// getVariableElements is getElements for those expressions.
func (a *analysis) getVariableElements(node ast.Node, visible *scope) (result *operand, isHandled bool) {
	switch node := node.(type) {
	case *ast.A_Const:
		if text, _ := a.foldText(node); text == "{}" {
			return &operand{}, true
		}
	case *ast.ParamRef:
		return a.getParameter(node).elements, true
	case *ast.ColumnRef:
		return getColumnElements(visible.findColumn(a.getNames(node.Fields))), true
	case *ast.SubLink:
		if subquery := a.subqueries[node]; node.SubLinkType == ast.EXPR_SUBLINK && subquery != nil {
			return subquery.getElements(0), true
		}
	case *ast.CoalesceExpr:
		var alternatives []*operand
		for _, argument := range getItems(node.Args) {
			alternatives = append(alternatives, a.getElements(argument, visible))
		}
		return a.uniteOperands(alternatives...), true
	case *ast.A_Expr:
		if node.Kind == ast.AEXPR_OP && a.isOperator(node.Name, "||") {
			return a.appendElements(node.Lexpr, node.Rexpr, visible), true
		}
	case *ast.FuncCall:
		return a.getCallElements(node, visible), true
	}
	return nil, false
}

func (a *analysis) getCallElements(call *ast.FuncCall, visible *scope) *operand {
	switch name, arguments := a.getBuiltinName(call), getItems(call.Args); {
	case name == "array_agg" && len(arguments) == 1:
		return a.allowNull(a.getOperand(arguments[0], visible))
	case name == "array_remove" && len(arguments) == 2:
		return a.getElements(arguments[0], visible)
	case (name == "array_append" || name == "array_cat") && len(arguments) == 2:
		return a.appendElements(arguments[0], arguments[1], visible)
	}
	return a.getResult(call, visible).elements
}

// appendElements takes an array or one element as added.
func (a *analysis) appendElements(array, added ast.Node, visible *scope) *operand {
	elements := a.getElements(added, visible)
	if elements == nil {
		elements = a.getOperand(added, visible)
	}
	return a.allowNull(a.uniteOperands(a.getElements(array, visible), elements))
}

// getElements returns the elements of the array in a position, or nil.
func (r *relation) getElements(index int) *operand {
	if index >= r.positionCount {
		return nil
	}
	return r.columns[index].elements
}

// analyzeResultRelation returns the rows of a routine in FROM under the given name.
func (a *analysis) analyzeResultRelation(call *ast.FuncCall, name string, visible *scope) *relation {
	result := a.getResult(call, visible)
	if result.row != nil {
		return result.row.rename(name, nil)
	}
	if result.operand != nil {
		return newRelation(name, []outputColumn{{name: name, operand: result.operand}})
	}
	return &relation{name: name, isOpen: true}
}

// convertResult returns what the caller of the frame's routine gets for a returned value. Columns match by position.
func (f *frame) convertResult(returned *variable) *variable {
	if returned == nil {
		return nil
	}
	result, names := *returned, f.routine.ResultNames
	if result.row = nil; len(names) > 1 {
		result.operand = nil
	}
	if row := returned.row; row != nil && row.isComplete && len(row.columns) == len(names) {
		result.row = row.rename("", names)
		result.row.isOpen = false
	}
	return &result
}
