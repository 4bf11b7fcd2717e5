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
	// Which of operand, elements and row applies depends on the variable's type.
	operand, elements *operand
	row               *relation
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
	// labels has the names of the blocks, which can qualify a variable.
	labels []string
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
	for _, name := range []string{"new", "old"} {
		f.variables[name] = &variable{row: newLocalRow(p.table, name)}
	}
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
		scalars.columns = append(scalars.columns, outputColumn{name: name, operand: current.operand, elements: current.elements})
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
	if target[0] == resultVariable {
		assigned = f.convertResult(assigned)
	}
	if len(target) == 1 {
		f.assignVariable(target[0], assigned)
		return
	}
	// The shard refuses a new row that is not its own. listNewRows covers one that is not stored as it is.
	if f.transitionTables != nil && target[0] == "new" {
		return
	}
	if target[0] == f.routine.Name || slices.Contains(f.labels, target[0]) {
		f.assignVariable(target[1], assigned)
	}
	row := &relation{isOpen: true}
	if current := f.variables[target[0]]; current != nil && current.row != nil {
		row = current.row.rename("", nil)
	}
	if row.findColumn(target[1]) == nil {
		row.columns = append(row.columns, outputColumn{name: target[1]})
	}
	field := row.findColumn(target[1])
	if field.operand, field.elements = nil, nil; assigned != nil {
		field.operand = assigned.operand
	}
	f.assignVariable(target[0], &variable{row: row})
}

func (f *frame) assignVariable(name string, assigned *variable) {
	current, isAssigned := f.variables[name]
	if f.transitionTables != nil && name == "new" {
		return
	}
	if !isAssigned && assigned != nil {
		current = assigned // The union below replaces its constants.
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
	var hasMoreElements bool
	united.operand, isWider = uniteColumns(current.operand, added.operand)
	united.elements, hasMoreElements = uniteColumns(current.elements, added.elements)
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
			united.row.columns[index].elements, isWider = nil, isWider || isWiderColumn
		}
	}
	return united, isWider || hasMoreElements || united.text != current.text || (united.row == nil) != (current.row == nil)
}

// uniteColumns leaves out NULL, and replaces the other constants by externalValue.
func uniteColumns(current, added *operand) (united *operand, isWider bool) {
	if current == nil || added == nil {
		return nil, current != nil
	}
	united = &operand{columns: slices.Clone(current.columns)}
	if current.hasConstant() || added.hasConstant() {
		united.values = []value{externalValue}
	}
	for _, next := range added.columns {
		if !slices.ContainsFunc(united.columns, next.isEquivalent) {
			united.columns = append(united.columns, next)
		}
	}
	return united, len(united.columns) > len(current.columns) || united.hasConstant() != current.hasConstant()
}

// isEquivalent reports whether the two confine the same statements, once their rows are confined.
func (c tableColumn) isEquivalent(other tableColumn) bool {
	return c.column == other.column && c.occurrence.isProposed == other.occurrence.isProposed
}

func (o *operand) hasConstant() bool {
	return o.hasDefault || slices.ContainsFunc(o.values, func(v value) bool { return v.kind != nullValue })
}

// getVariable returns what an assignment of an expression gives. It must follow walk.
func (a *analysis) getVariable(node ast.Node, visible *scope) *variable {
	result := &variable{operand: a.getOperand(node, visible), elements: a.getElements(node, visible), row: a.getRow(node, visible)}
	if result.operand == nil && a.frame.proof.code.IsPolicy && !a.mayDependOnRow(node, visible) {
		result.operand = newConstant(externalValue)
	}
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
	case *ast.FuncCall:
		if a.frame != nil {
			return a.getResult(node, visible).row
		}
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
