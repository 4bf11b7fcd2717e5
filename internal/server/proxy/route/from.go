package route

import (
	"slices"

	"github.com/multigres/multigres/go/common/parser/ast"
)

// findTable returns the table of the group that name resolves to, or nil.
func (a *analysis) findTable(name *ast.RangeVar) *Table {
	found, _ := a.findObject(Relation, a.getName(name.SchemaName), a.getName(name.RelName))
	if found == nil || found.Schema != a.catalog.Schema {
		return nil
	}
	return a.catalog.tables[found.Name]
}

// openTable records a use of a table or view.
func (a *analysis) openTable(name *ast.RangeVar, event Event) *relation {
	tableName := a.getName(name.RelName)
	table := a.findTable(name)
	if table == nil {
		return a.applyAlias(a.openOtherRelation(a.getName(name.SchemaName), tableName, event), name.Alias)
	}
	a.addRewrite(name.RelName)
	if !slices.Contains(a.plan.Tables, table) {
		a.plan.Tables = append(a.plan.Tables, table)
	}
	a.plan.Flags |= table.getFlags(event)
	if table.MayReadReference {
		a.plan.Flags |= ReadsReference
	}
	if event != OnRead && table.UsesStartTime {
		a.plan.Flags |= UsesStartTime
	}
	a.spendSteps(len(table.Columns))
	result := newRelation(tableName, make([]outputColumn, len(table.Columns)))
	result.flags = table.getFlags(OnRead)
	if table.ShardKey != "" {
		result.occurrence = &occurrence{table: table}
		a.occurrences = append(a.occurrences, result.occurrence)
		a.addTableCode(table, event)
	} else if event != OnRead {
		a.addHidden(tableName, a.catalog.getWriteReach(tableName, event, a.lexemes))
	}
	if table.ShardKey == "" && !slices.Contains(table.ExemptRoles, a.getRole()) {
		a.addHidden(tableName, a.catalog.getImplicitReach(tableName))
	}
	for i, column := range table.Columns {
		result.columns[i].name, result.columns[i].types = column.Name, typeSet{column.TypeOID}
		if result.occurrence != nil {
			result.columns[i].operand = &operand{columns: []tableColumn{{result.occurrence, column}}}
		}
	}
	return a.applyAlias(result, name.Alias)
}

func (a *analysis) openOtherRelation(schema, name string, event Event) *relation {
	flags := NeedsSource | a.catalog.reach[codeKey{name, OnRead}]
	result := &relation{name: name, isOpen: true, flags: flags}
	// An unknown relation is temporary or newer than the catalog, and may be a view of the group.
	if found, hidesGroup := a.findObject(Relation, schema, name); found == nil || hidesGroup {
		flags |= ReadsShard
	}
	if event != OnRead {
		a.plan.Flags |= WritesSource
		flags |= a.catalog.getWriteReach(name, event, a.lexemes)
	}
	a.addHidden(name, flags)
	return result
}

// analyzeFrom adds the items of a FROM list to level, which may have the target of an UPDATE or DELETE.
func (a *analysis) analyzeFrom(items []ast.Node, level *scope) *scope {
	for _, item := range items {
		level = a.mergeScopes(level.parent, level, a.analyzeItem(item, level))
	}
	return level
}

// analyzeItem returns the names that one item defines. Only LATERAL and functions see those of earlier.
func (a *analysis) analyzeItem(node ast.Node, earlier *scope) *scope {
	a.enter()
	defer a.leave()
	switch item := node.(type) {
	case *ast.ParenExpr:
		return a.analyzeItem(item.Expr, earlier)
	case *ast.JoinExpr:
		return a.analyzeJoin(item, earlier)
	case *ast.RangeVar:
		if cte := earlier.findCTE(a.getName(item.RelName)); cte != nil && item.SchemaName == "" {
			return newItemScope(a.applyAlias(cte, item.Alias))
		}
		return newItemScope(a.openTable(item, OnRead))
	case *ast.RangeSubselect:
		if !item.Lateral {
			earlier = earlier.parent
		}
		return newItemScope(a.applyAlias(a.analyzeQuery(item.Subquery, earlier), item.Alias))
	case *ast.RangeFunction:
		a.walk(item, earlier)
		return newItemScope(a.analyzeFunction(item, earlier))
	case *ast.RangeTableSample:
		// A sample depends on the table's pages, so it is taken from the total table.
		a.addHidden("TABLESAMPLE", NeedsSource)
		a.walk([]any{item.Args, item.Repeatable}, earlier)
		return a.analyzeItem(item.Relation, earlier)
	case *ast.RangeTableFunc:
		a.walk(item, earlier)
		return newItemScope(a.applyAlias(&relation{name: "xmltable", isOpen: true}, item.Alias))
	case *ast.JsonTable:
		a.walk(item, earlier)
		return newItemScope(a.applyAlias(&relation{name: "json_table", isOpen: true}, item.Alias))
	}
	panic(errUnparsed)
}

// analyzeFunction knows the columns of unnest, by which ORMs insert many rows.
func (a *analysis) analyzeFunction(item *ast.RangeFunction, visible *scope) *relation {
	result := &relation{isOpen: true}
	call, _ := item.Functions.Items[0].(*ast.NodeList).Items[0].(*ast.FuncCall)
	if call != nil {
		_, result.name = splitName(a.getNames(call.Funcname))
	}
	if call == nil || item.IsRowsFrom || item.ColDefList != nil {
		return a.applyAlias(result, item.Alias)
	}
	if !a.isUnnest(call) {
		if a.frame != nil && !item.Ordinality {
			result = a.analyzeResultRelation(call, a.applyAlias(result, item.Alias).name, visible)
		}
		return a.applyAlias(result, item.Alias)
	}
	result.isComplete = !item.Ordinality
	for _, argument := range call.Args.Items {
		elements := a.getElements(argument, visible)
		hasKeys := a.frame != nil && elements != nil && len(elements.columns) > 0 &&
			!slices.ContainsFunc(elements.columns, func(source tableColumn) bool { return source.column.Type == OtherType })
		if !hasKeys && !a.hasScalarElements(argument) { // Each field of a composite type is a column.
			result.isComplete = false
			break
		}
		result.columns = append(result.columns, outputColumn{name: "unnest", operand: elements})
	}
	result.positionCount = len(result.columns)
	if item.Alias != nil && len(call.Args.Items) == 1 && len(result.columns) == 1 {
		result.columns[0].name = a.getName(item.Alias.AliasName)
	}
	result.isOpen = !result.isComplete
	return a.applyAlias(result, item.Alias)
}

func (a *analysis) isUnnest(call *ast.FuncCall) bool {
	schema, name := splitName(a.getNames(call.Funcname))
	overloads := a.catalog.objects[objectKey{Function, name}]
	return name == "unnest" && call.Args != nil && (schema == systemSchema || len(overloads) == 1)
}

func (a *analysis) hasScalarElements(array ast.Node) bool {
	switch array := removeParentheses(array).(type) {
	case *ast.TypeCast:
		_, name := splitName(a.getNames(array.TypeName.Names))
		found, _ := a.findObject(Type, "", name)
		return (found == nil || found.Schema == systemSchema || found.IsInGroup) && name != "record" &&
			name != "tsvector" && len(a.catalog.objects[objectKey{Relation, name}]) == 0
	case *ast.ArrayExpr:
		_, isConstant := removeParentheses(append(getItems(array.Elements), nil)[0]).(*ast.A_Const)
		return isConstant
	}
	return false
}

// analyzeJoin applies a join's condition to the sides whose rows are dropped if they do not satisfy it.
func (a *analysis) analyzeJoin(join *ast.JoinExpr, earlier *scope) *scope {
	left := a.analyzeItem(join.Larg, earlier)
	right := a.analyzeItem(join.Rarg, a.mergeScopes(earlier.parent, earlier, left))
	result := a.mergeScopes(earlier.parent, left, right)
	a.walk(join.Quals, result)
	joined, filter := a.joinColumns(join, left.items[0], right.items[0])
	if join.Quals != nil {
		filter = a.getCondition(join.Quals, result)
	}
	if join.Jointype == ast.JOIN_INNER || join.Jointype == ast.JOIN_RIGHT {
		left.addCondition(filter)
	}
	if join.Jointype == ast.JOIN_INNER || join.Jointype == ast.JOIN_LEFT {
		right.addCondition(filter)
	}
	result.items = []*relation{a.applyAlias(joined, join.Alias)}
	if join.Alias != nil {
		result.named = result.items
	} else if join.JoinUsingAlias != nil {
		result.named = append(result.named, &relation{name: a.getName(join.JoinUsingAlias.AliasName), isOpen: true})
	}
	return result
}

// joinColumns returns the columns of a join, and the condition of its USING or NATURAL.
func (a *analysis) joinColumns(join *ast.JoinExpr, left, right *relation) (*relation, *condition) {
	a.spendSteps(len(left.columns) + len(right.columns))
	joined, filter := newRelation("", nil), &condition{}
	joined.flags = left.flags | right.flags
	names := a.getNames(join.UsingClause)
	if join.IsNatural && (left.isOpen || right.isOpen) {
		return &relation{isOpen: true, flags: joined.flags}, nil
	}
	for _, column := range left.columns {
		if join.IsNatural && right.findColumn(column.name) != nil {
			names = append(names, column.name)
		}
	}
	for _, name := range names {
		a.spendSteps(len(left.columns) + len(right.columns))
		leftOperand := newItemScope(left).resolveColumn([]string{name})
		rightOperand := newItemScope(right).resolveColumn([]string{name})
		if filter.addEquality(leftOperand, rightOperand); a.frame != nil {
			a.joinedOperands = append(a.joinedOperands, [2]*operand{leftOperand, rightOperand})
		}
		merged := leftOperand
		if join.Jointype == ast.JOIN_RIGHT {
			merged = rightOperand
		}
		if join.Jointype == ast.JOIN_FULL {
			merged = a.uniteOperands(leftOperand, rightOperand)
		}
		joined.appendColumns(newRelation("", []outputColumn{{name: name, operand: merged}}))
	}
	for _, side := range []*relation{left, right} {
		rest := *side
		if len(names) > 0 {
			rest.columns = slices.DeleteFunc(slices.Clone(side.columns), func(column outputColumn) bool {
				return slices.Contains(names, column.name)
			})
			rest.positionCount, rest.isComplete = 0, false
		}
		joined.appendColumns(&rest)
	}
	return joined, filter
}
