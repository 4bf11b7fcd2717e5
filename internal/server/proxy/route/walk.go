package route

import (
	"reflect"
	"slices"
	"strings"

	"github.com/multigres/multigres/go/common/parser/ast"
)

// visitNodes calls visit for each node in tree, and descends where it returns true. It uses reflection so that it
// misses no field of any of the parser's types.
func (a *analysis) visitNodes(tree reflect.Value, visit func(ast.Node) bool) {
	switch tree.Kind() { //nolint:exhaustive // The other kinds hold no node.
	case reflect.Interface:
		a.visitNodes(tree.Elem(), visit)
	case reflect.Pointer:
		if tree.IsNil() {
			return
		}
		a.enter()
		if node, isNode := tree.Interface().(ast.Node); !isNode || visit(node) {
			a.visitNodes(tree.Elem(), visit)
		}
		a.leave()
	case reflect.Slice:
		for i := range tree.Len() {
			a.visitNodes(tree.Index(i), visit)
		}
	case reflect.Struct:
		for i := range tree.NumField() {
			a.visitNodes(tree.Field(i), visit)
		}
	}
}

// walk analyzes the subqueries, functions and types in an expression. It must precede getOperand and getCondition,
// and be called once for each expression.
func (a *analysis) walk(expression any, visible *scope) {
	if a.frame != nil {
		a.expressions = append(a.expressions, scopedExpression{expression, visible})
	}
	var typedNodes []ast.Node
	a.visitNodes(reflect.ValueOf(expression), func(node ast.Node) bool {
		switch node.(type) {
		case *ast.A_Expr, *ast.FuncCall, *ast.SubLink, *ast.SortBy, *ast.TypeCast, *ast.CollateClause:
			typedNodes = append(typedNodes, node)
		}
		switch node := node.(type) {
		case *ast.A_Const, *ast.ParamRef:
			return false
		case *ast.BoolExpr:
			flattenChain(node)
		case *ast.SubLink:
			if a.subqueries[node] == nil { // The columns of SET (a, b) = (SELECT ...) share the node.
				a.walk(node.Testexpr, visible)
				a.subqueries[node] = a.analyzeQuery(node.Subselect, visible)
			}
			return false
		case *ast.SelectStmt:
			a.analyzeQuery(node, visible)
			return false
		case *ast.RangeVar:
			panic(errUnparsed)
		case *ast.ColumnRef:
			a.checkColumnName(node, visible) // Its subscripts are among its children.
		case *ast.A_Indirection:
			for _, name := range a.getNames(node.Indirection) {
				a.addHidden(name, a.catalog.reach[codeKey{name, OnCall}])
			}
		case *ast.FuncCall:
			if !a.deferCall(node, visible) {
				a.addCall(node, visible)
			}
		case *ast.TypeName:
			a.addType(node)
		case *ast.CurrentOfExpr:
			a.plan.Kind, a.plan.Name = Cursor, a.getName(node.CursorName)
		}
		return true
	})
	for _, node := range slices.Backward(typedNodes) {
		a.checkObjects(node, visible)
	}
}

// flattenChain makes one node of a chain of AND or of OR, which the parser nests to the left.
func flattenChain(chain *ast.BoolExpr) {
	var reversed []ast.Node
	for current := chain; chain.Boolop != ast.NOT_EXPR; {
		for _, argument := range slices.Backward(current.Args.Items[1:]) {
			reversed = append(reversed, argument)
		}
		first := current.Args.Items[0]
		if current, _ = removeParentheses(first).(*ast.BoolExpr); current == nil || current.Boolop != chain.Boolop {
			chain.Args.Items = append(reversed, first)
			slices.Reverse(chain.Args.Items)
			return
		}
	}
}

// checkColumnName records the schema in schema.table.column, and a function that is called as table.function.
func (a *analysis) checkColumnName(reference *ast.ColumnRef, visible *scope) {
	a.spendSteps(visible.countSearchSteps()) // For getOperand too.
	names := a.getNames(reference.Fields)
	a.addSystemColumn(names, visible)
	count := len(names)
	if count >= 3 && names[count-3] == a.catalog.Schema && a.catalog.tables[names[count-2]] != nil {
		a.addRewrite(reference.Fields.Items[count-2].(*ast.String).SVal)
	}
	name := names[count-1]
	if count < 2 || len(a.catalog.objects[objectKey{Function, name}]) == 0 || a.catalog.isBuiltin(name) {
		return
	}
	if owner := visible.findRelation(names[count-2]); owner == nil || owner.findColumn(name) == nil {
		a.addHidden(name, a.catalog.reach[codeKey{name, OnCall}])
		if owner != nil && !owner.isOpen {
			a.addHidden(name, NeedsSource)
		}
	}
}

func (a *analysis) findObject(kind ObjectKind, schema, name string) (found *Object, hidesGroup bool) {
	if schema != "" {
		return a.catalog.findObject(kind, []string{schema}, name)
	}
	found, hidesGroup = a.catalog.findObject(kind, a.schemas, name)
	// The temporary schema comes first, unless the path names it.
	if names := a.query.environment.TemporaryNames; names != "" && found != nil && (kind == Relation || kind == Type) &&
		slices.Contains(strings.Split(names, "\n"), name) &&
		slices.Index(a.schemas, "pg_temp") < slices.Index(a.schemas, found.Schema) {
		return nil, false
	}
	return found, hidesGroup
}

func (a *analysis) isWholeRow(arguments []ast.Node, visible *scope) bool {
	return len(arguments) == 1 && a.getRow(arguments[0], visible) != nil
}

func (a *analysis) addCall(call *ast.FuncCall, visible *scope) {
	if call == a.sequenceName {
		return
	}
	schema, name := splitName(a.getNames(call.Funcname))
	found, _ := a.findObject(Function, schema, name)
	flags := a.catalog.getReach(codeKey{name, OnCall})
	if found == nil {
		found, _ = a.findObject(Type, schema, name) // A cast can be written as a call.
		flags |= a.catalog.getImplicitReach(name)
	}
	switch {
	case name == "pg_typeof" && a.isWholeRow(getItems(call.Args), visible): // A shard's row type has its schema.
		flags |= NeedsSource
	case found == nil && schema != systemSchema: // It is temporary, or newer than the catalog.
		flags |= opaqueReach
	case found != nil && found.Schema != systemSchema && !found.IsInGroup:
		flags |= NeedsSource
	case flags&UsesSequence != 0 && a.catalog.isBuiltin(name) && name != "lastval" && !a.addSequence(getItems(call.Args)):
		flags |= NeedsSource
	}
	a.addHidden(name+"()", flags)
}

// addSequence reports whether the first of arguments names a sequence that the shards have, and records its rewrite.
func (a *analysis) addSequence(arguments []ast.Node) bool {
	if len(arguments) == 0 {
		return false
	}
	argument := arguments[0]
	if conversion, isCast := argument.(*ast.TypeCast); isCast {
		argument = conversion.Arg
	}
	call, isCall := argument.(*ast.FuncCall)
	if isCall && slices.Contains(a.getNames(call.Funcname), "pg_get_serial_sequence") && a.addSequence(getItems(call.Args)) {
		a.sequenceName = call // Its first argument names the table.
		return true
	}
	index := findStringMarker(argument)
	if index < 0 || a.lexemes[index].isHole {
		return false
	}
	literal := a.lexemes[index]
	text, _ := decodeString(literal.text, false)
	schema, name := splitName(readNames(text))
	if found, _ := a.findObject(Relation, schema, name); found == nil || !found.IsInGroup {
		return false
	}
	a.rewrites[index] = rewrite{a.getPosition(literal, literal.start), a.getEnd(literal), quoteName(name), true}
	return true
}

// findStringMarker returns the index of the lexeme of a string constant, or -1.
func findStringMarker(node ast.Node) int {
	if constant, isConstant := node.(*ast.A_Const); isConstant {
		if text, isString := constant.Val.(*ast.String); isString {
			return findMarker(text.SVal, stringMarker)
		}
	}
	return -1
}

func (a *analysis) addType(typeName *ast.TypeName) {
	schema, name := splitName(a.getNames(typeName.Names))
	found, _ := a.findObject(Type, schema, name)
	if a.catalog.tables[name] == nil {
		a.addHidden("the type "+name, a.catalog.getImplicitReach(name))
	}
	switch {
	case found == nil:
	case found.Schema == a.catalog.Schema && a.catalog.tables[name] != nil:
		a.addRewrite(typeName.Names.Items[len(typeName.Names.Items)-1].(*ast.String).SVal)
	case found.Schema != systemSchema && !found.IsInGroup:
		a.addHidden("the type "+name, NeedsSource)
	case found.Schema == systemSchema && strings.HasPrefix(name, "reg") && name != "regconfig" && a.hiddenFlags&UsesSequence == 0:
		a.addHidden("the type "+name, NeedsSource)
	}
}
