package route

import (
	"reflect"
	"slices"
	"strconv"

	"github.com/multigres/multigres/go/common/parser/ast"
)

// analyzeQuery records the tables and conditions of a query or DML statement, and returns its result.
func (a *analysis) analyzeQuery(node ast.Node, outer *scope) *relation {
	a.enter()
	defer a.leave()
	switch statement := removeParentheses(node).(type) {
	case *ast.SelectStmt:
		return a.analyzeSelect(statement, a.analyzeWith(statement.WithClause, outer))
	case *ast.InsertStmt:
		return a.analyzeInsert(statement, a.analyzeWith(statement.WithClause, outer))
	case *ast.UpdateStmt:
		target := a.openTable(statement.Relation, OnUpdate)
		level := a.analyzeTargetJoin(target, statement.FromClause, a.analyzeWith(statement.WithClause, outer))
		a.analyzeAssignments(getItems(statement.TargetList), target, level)
		return a.analyzeFilteredWrite(statement.WhereClause, statement.ReturningList, level)
	case *ast.DeleteStmt:
		target := a.openTable(statement.Relation, OnDelete)
		level := a.analyzeTargetJoin(target, statement.UsingClause, a.analyzeWith(statement.WithClause, outer))
		return a.analyzeFilteredWrite(statement.WhereClause, statement.ReturningList, level)
	case *ast.MergeStmt:
		return a.analyzeMerge(statement, a.analyzeWith(statement.WithClause, outer))
	}
	panic(errUnparsed)
}

func (a *analysis) analyzeWith(with *ast.WithClause, outer *scope) *scope {
	if with == nil {
		return outer
	}
	level := &scope{parent: outer, ctes: map[string]*relation{}}
	for _, item := range with.Ctes.Items {
		if name := a.getName(item.(*ast.CommonTableExpr).Ctename); with.Recursive {
			level.ctes[name] = &relation{name: name, isOpen: true}
		}
	}
	for _, item := range with.Ctes.Items {
		cte := item.(*ast.CommonTableExpr)
		name := a.getName(cte.Ctename)
		result := a.analyzeCTE(cte, with.Recursive, level).rename(name, a.getNames(cte.Aliascolnames))
		result.flags = 0 // A locking clause does not apply to a CTE.
		if cte.SearchClause != nil || cte.CycleClause != nil {
			result.isOpen, result.isComplete = true, false
		}
		level.ctes[name] = result
	}
	return level
}

func (a *analysis) analyzeSelect(statement *ast.SelectStmt, outer *scope) *relation {
	if statement.IntoClause != nil {
		a.addNewRelation()
	}
	var result *relation
	level := &scope{parent: outer}
	switch {
	case statement.Op != ast.SETOP_NONE:
		result = a.uniteRelations(a.analyzeQuery(statement.Larg, outer), a.analyzeQuery(statement.Rarg, outer))
		level.items = []*relation{{isOpen: true}}
	case len(getItems(statement.ValuesLists)) > 0:
		result = a.analyzeValues(statement.ValuesLists.Items, level)
		level.items = []*relation{{isOpen: true}}
	default:
		a.selectCount++
		level = a.analyzeFrom(getItems(statement.FromClause), level)
		result = a.analyzeTargets(statement.TargetList, level)
		a.walk(statement.WhereClause, level)
		filter := a.getCondition(statement.WhereClause, level)
		level.addCondition(filter)
		result.level = level
		if !a.mayAggregate(statement, level) {
			result.condition = filter
			if statement.LimitCount == nil && statement.LimitOffset == nil && len(getItems(statement.DistinctClause)) == 0 {
				result.input = level
			}
		}
		for _, item := range level.items {
			result.flags |= item.flags
		}
	}
	a.walk([]any{
		statement.DistinctClause, statement.GroupClause, statement.HavingClause, statement.WindowClause,
		statement.SortClause, statement.LimitOffset, statement.LimitCount,
	}, level)
	for _, item := range getItems(statement.LockingClause) {
		a.addLocks(item.(*ast.LockingClause), result, level)
	}
	return result
}

// mayAggregate reports whether a query can return a row although no input row satisfies its WHERE.
func (a *analysis) mayAggregate(statement *ast.SelectStmt, level *scope) bool {
	hasCall := false
	clauses := []any{statement.TargetList, statement.SortClause, statement.DistinctClause, statement.WindowClause}
	a.visitNodes(reflect.ValueOf(clauses), func(node ast.Node) bool {
		switch expression := node.(type) {
		case *ast.FuncCall, *ast.JsonObjectAgg, *ast.JsonArrayAgg:
			hasCall = true
		case *ast.ColumnRef:
			// s.count is count(s), unless s has such a column.
			names := a.getNames(expression.Fields)
			if tableName, name := splitName(names); len(names) > 1 && a.catalog.hasFunction(name) {
				owner := level.findRelation(tableName)
				hasCall = hasCall || owner == nil || owner.findColumn(name) == nil && (owner.occurrence != nil ||
					!a.catalog.hasColumn(name))
			}
		case *ast.A_Indirection:
			hasCall = hasCall || slices.ContainsFunc(getItems(expression.Indirection), func(field ast.Node) bool {
				_, isName := field.(*ast.String)
				return isName
			})
		}
		return !hasCall
	})
	return hasCall || statement.HavingClause != nil || len(getItems(statement.GroupClause)) > 0
}

func (c *Catalog) hasFunction(name string) bool { return len(c.objects[objectKey{Function, name}]) > 0 }

// hasColumn reports whether any table of the group has the column.
func (c *Catalog) hasColumn(name string) bool {
	for _, table := range c.tables {
		if table.GetColumn(name) != nil {
			return true
		}
	}
	return false
}

func (a *analysis) addLocks(clause *ast.LockingClause, result *relation, level *scope) {
	a.lockingClauseCount++
	flags := result.flags
	if len(getItems(clause.LockedRels)) > 0 {
		flags = 0
	}
	for _, name := range getItems(clause.LockedRels) {
		if locked := level.findRelation(a.getName(name.(*ast.RangeVar).RelName)); locked != nil {
			flags |= locked.flags
		}
	}
	a.plan.Flags |= getLockFlags(flags)
	a.locksReference = a.locksReference || flags&ReadsReference != 0
}

func (a *analysis) analyzeValues(rows []ast.Node, level *scope) *relation {
	if cells := rows[0].(*ast.NodeList).Items; a.frame != nil && len(rows) == 1 && slices.ContainsFunc(cells, isExpansion) {
		targets := &ast.NodeList{}
		for _, cell := range cells {
			targets.Items = append(targets.Items, &ast.ResTarget{Val: cell})
		}
		return a.analyzeTargets(targets, level)
	}
	a.walk(rows, level)
	result := newRelation("", make([]outputColumn, len(rows[0].(*ast.NodeList).Items)))
	for i := range result.columns {
		operands := make([]*operand, len(rows))
		for rowIndex, row := range rows {
			if cells := row.(*ast.NodeList).Items; i < len(cells) {
				operands[rowIndex] = a.getOperand(cells[i], level)
			}
		}
		result.columns[i] = outputColumn{name: "column" + strconv.Itoa(i+1), operand: a.uniteOperands(operands...)}
	}
	if slices.ContainsFunc(rows, func(row ast.Node) bool {
		return slices.ContainsFunc(row.(*ast.NodeList).Items, isExpansion)
	}) {
		return &relation{isOpen: true}
	}
	return result
}

// uniteRelations is right for INTERSECT and EXCEPT too, whose rows are among those of the union.
func (a *analysis) uniteRelations(left, right *relation) *relation {
	result := left.rename("", nil)
	result.condition, result.input, result.flags = nil, nil, left.flags|right.flags
	for i := range result.columns {
		result.columns[i].operand = a.uniteOperands(left.getOperand(i), right.getOperand(i))
		result.columns[i].elements, result.columns[i].types = nil, nil
	}
	return result
}

// analyzeTargets returns the columns of a select list or a RETURNING.
func (a *analysis) analyzeTargets(targets *ast.NodeList, level *scope) *relation {
	a.walk(targets, level)
	result := newRelation("", nil)
	for _, item := range getItems(targets) {
		target := item.(*ast.ResTarget)
		if isExpansion(target.Val) {
			for _, expanded := range a.expandStar(target.Val, level) {
				a.spendSteps(len(expanded.columns))
				result.appendColumns(expanded)
			}
			continue
		}
		a.addStartTimeTarget(target.Val)
		name := a.getName(target.Name)
		if name == "" {
			name = a.getColumnName(target.Val)
		}
		column := outputColumn{name: name, operand: a.getOperand(target.Val, level), types: a.inferColumnTypes(target.Val, level)}
		if a.frame != nil {
			column.elements = a.getElements(target.Val, level)
		}
		result.appendColumns(newRelation("", []outputColumn{column}))
		result.isOpen = result.isOpen || name == ""
	}
	return result
}

// isExpansion reports whether an expression ends with *, and so stands for several columns.
func isExpansion(node ast.Node) bool {
	var fields []ast.Node
	switch node := removeParentheses(node).(type) {
	case *ast.ColumnRef:
		fields = node.Fields.Items
	case *ast.A_Indirection:
		fields = node.Indirection.Items
	}
	return slices.ContainsFunc(fields, func(field ast.Node) bool {
		_, isStar := field.(*ast.A_Star)
		return isStar
	})
}

func (a *analysis) expandStar(node ast.Node, level *scope) []*relation {
	if reference, isReference := removeParentheses(node).(*ast.ColumnRef); isReference {
		tableName, _ := splitName(a.getNames(reference.Fields))
		if tableName == "" {
			return level.items
		}
		if owner := level.findRelation(tableName); owner != nil &&
			(len(reference.Fields.Items) == 2 || level.countRelations(tableName) == 1) {
			return []*relation{owner}
		}
	}
	if fields, isIndirect := removeParentheses(node).(*ast.A_Indirection); isIndirect && a.frame != nil {
		if row := a.getRow(fields.Arg, level); row != nil && len(fields.Indirection.Items) == 1 {
			return []*relation{row}
		}
	}
	return []*relation{{isOpen: true}}
}

// getColumnName returns the name that the server gives a column without an alias, or "" if that is not known.
func (a *analysis) getColumnName(node ast.Node) (name string) {
	for {
		switch expression := removeParentheses(node).(type) {
		case *ast.TypeCast:
			node = expression.Arg
			continue
		case *ast.ColumnRef:
			_, name = splitName(a.getNames(expression.Fields))
		}
		return name
	}
}
