package route

import (
	"maps"
	"slices"
	"strconv"

	"github.com/multigres/multigres/go/common/parser/ast"
)

// variable is what a routine's variable or parameter may hold at any point of its body. A nil field is unknown, and so
// is a nil *variable. The columns of its operands are those of rows that the shard has.
type variable struct {
	// Which of operand and row applies depends on the variable's type.
	operand *operand
	row     *relation
	// text is set if the variable always has one text, or SQL that is equivalent to it. See foldText.
	text *string
}

// frame is one call of a routine in a confinementProof, or the expression of a TableCode.
type frame struct {
	proof   *confinementProof
	routine *Routine
	schemas []string
	// role is set within a routine with SECURITY DEFINER.
	role string
	// variables has no entry for one that is still NULL. A parameter is also under the name "$1".
	variables map[string]*variable
	// row is set for an expression, and transitionTables for a trigger.
	row              *relation
	transitionTables map[string]*relation
	hasChanged       bool
	// compared is as in pendingCall, and resultNames has the variables whose value is the result.
	compared    *operand
	resultNames []string
}

// newFrame takes a routine's own search_path. The caller's is unknown, so the group's schema and all others follow.
func (p *confinementProof) newFrame(searchPath string) *frame {
	schemas := Environment{SearchPath: searchPath}.listSchemas()
	for _, schema := range slices.Concat([]string{p.catalog.Schema, "public"}, p.catalog.schemas) {
		if !slices.Contains(schemas, schema) {
			schemas = append(schemas, schema)
		}
	}
	return &frame{proof: p, schemas: schemas, variables: map[string]*variable{}}
}

func (f *frame) addTriggerVariables() {
	p := f.proof
	newRow := newLocalRow(p.table, "new")
	for index, column := range p.table.Columns {
		if p.code.IsBefore && p.catalog.mayRepeatInOtherShard(p.table, column) {
			newRow.columns[index].operand = nil
		}
	}
	f.variables["new"], f.variables["old"] = &variable{row: newRow}, &variable{row: newLocalRow(p.table, "old")}
	// A partition's name stands for its table.
	for name, text := range map[string]string{
		"tg_table_name": p.table.Name, "tg_relname": p.table.Name, "tg_table_schema": p.catalog.Schema,
		"tg_relid": quoteIfNeeded(p.table.Name),
	} {
		f.variables[name] = &variable{text: &text}
	}
	f.transitionTables = map[string]*relation{}
	for _, name := range p.code.TransitionTables {
		f.transitionTables[name] = newLocalRow(p.table, name)
	}
}

// buildScope returns the names that a statement of the frame can see.
func (f *frame) buildScope() *scope {
	level, scalars := &scope{ctes: f.transitionTables}, newRelation("", nil)
	for _, name := range slices.Sorted(maps.Keys(f.variables)) {
		current := f.variables[name]
		if current == nil {
			current = &variable{}
		}
		scalars.columns = append(scalars.columns, outputColumn{name: name, operand: current.operand})
		if current.row != nil {
			level.named = append(level.named, current.row.rename(name, nil))
		}
	}
	if f.routine != nil {
		level.named = append(level.named, scalars.rename(f.routine.Name, nil))
	}
	if level.items = []*relation{scalars}; f.row != nil {
		level.named, level.items = append(level.named, f.row), append(level.items, f.row)
	}
	return level
}

// assignTarget takes the name of a variable, or that of a variable and its field.
func (f *frame) assignTarget(target []string, assigned *variable) {
	if len(target) == 1 {
		f.assignVariable(target[0], assigned)
		return
	}
	// Whatever a trigger makes of its new row, the shard refuses it unless it is the shard's.
	if f.transitionTables != nil && target[0] == "new" {
		return
	}
	row := &relation{isOpen: true}
	if current := f.variables[target[0]]; current != nil && current.row != nil {
		row = current.row.rename("", nil)
	}
	if row.findColumn(target[1]) == nil {
		row.columns = append(row.columns, outputColumn{name: target[1]})
	}
	if row.findColumn(target[1]).operand = nil; assigned != nil {
		row.findColumn(target[1]).operand = assigned.operand
	}
	f.assignVariable(target[0], &variable{row: row})
}

func (f *frame) assignVariable(name string, assigned *variable) {
	current, isAssigned := f.variables[name]
	if f.transitionTables != nil && name == "new" {
		return
	}
	if !isAssigned && assigned != nil {
		current = assigned // The union below drops its constants.
	}
	united, isWider := uniteVariables(current, assigned)
	f.variables[name], f.hasChanged = united, f.hasChanged || isWider || !isAssigned
}

// uniteVariables reports whether the result admits more than current.
func uniteVariables(current, added *variable) (united *variable, isWider bool) {
	if current == nil || added == nil {
		return nil, current != nil
	}
	united = &variable{}
	united.operand, isWider = uniteColumns(current.operand, added.operand)
	if current.text != nil && added.text != nil && *current.text == *added.text {
		united.text = current.text
	}
	if current.row != nil && added.row != nil {
		united.row = current.row.rename("", nil)
		united.row.condition, united.row.occurrence, united.row.flags = nil, nil, 0
		for index, column := range united.row.columns {
			var other *operand
			if found := added.row.findColumn(column.name); found != nil {
				other = found.operand
			}
			var isWiderColumn bool
			united.row.columns[index].operand, isWiderColumn = uniteColumns(column.operand, other)
			isWider = isWider || isWiderColumn
		}
	}
	return united, isWider || united.text != current.text || (united.row == nil) != (current.row == nil)
}

// uniteColumns returns nil if either operand has a constant other than NULL, which no row of the shard has provided.
func uniteColumns(current, added *operand) (united *operand, isWider bool) {
	if current == nil || added == nil || current.hasConstant() || added.hasConstant() {
		return nil, current != nil
	}
	united = &operand{columns: slices.Clone(current.columns)}
	for _, next := range added.columns {
		if !slices.ContainsFunc(united.columns, func(known tableColumn) bool { return known.column == next.column }) {
			united.columns = append(united.columns, next)
		}
	}
	return united, len(united.columns) > len(current.columns)
}

func (o *operand) hasConstant() bool {
	return o.hasDefault || slices.ContainsFunc(o.values, func(v value) bool { return v.kind != nullValue })
}

// getVariable returns what an assignment of an expression gives. It must follow walk.
func (a *analysis) getVariable(node ast.Node, visible *scope) *variable {
	result := &variable{operand: a.getOperand(node, visible), row: a.getRow(node, visible)}
	if text, isKnown := a.foldText(node); isKnown {
		result.text = &text
	}
	return result
}

// getRow returns the fields of an expression whose value is a variable's whole row, or nil.
func (a *analysis) getRow(node ast.Node, visible *scope) *relation {
	var alternatives []ast.Node
	switch node := removeParentheses(node).(type) {
	case *ast.ColumnRef:
		if names := a.getNames(node.Fields); len(names) == 1 || len(names) == 2 && names[1] == "" {
			return visible.findRelation(names[0])
		}
	case *ast.ParamRef:
		return visible.findRelation("$" + strconv.Itoa(node.Number))
	case *ast.CoalesceExpr:
		alternatives = getItems(node.Args)
	case *ast.CaseExpr:
		alternatives = listCaseResults(node)
	}
	var united *variable
	for index, alternative := range alternatives {
		added := &variable{row: a.getRow(alternative, visible)}
		if index == 0 {
			united = added
		}
		united, _ = uniteVariables(united, added)
	}
	if united == nil {
		return nil
	}
	return united.row
}

// getVariableOperand is getOperand for the expressions by which only a routine names a row's column.
func (a *analysis) getVariableOperand(node ast.Node, visible *scope) (result *operand, isHandled bool) {
	if len(a.aliases) > 0 {
		if alias := a.aliases[a.describeExpression(node)]; alias != nil {
			return alias, true
		}
	}
	switch node := node.(type) {
	case *ast.ParamRef:
		if parameter := a.frame.variables["$"+strconv.Itoa(node.Number)]; parameter != nil {
			return parameter.operand, true
		}
		return nil, true
	case *ast.CaseExpr:
		return a.getListOperand(listCaseResults(node), visible), true
	case *ast.A_Indirection:
		if row, names := a.getRow(node.Arg, visible), a.getNames(node.Indirection); row != nil && len(names) == 1 {
			if column := row.findColumn(names[0]); column != nil {
				return column.operand, true
			}
		}
	}
	return nil, false
}
