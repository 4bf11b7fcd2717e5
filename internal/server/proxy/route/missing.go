package route

import (
	"slices"

	"github.com/jackc/pgx/v5/pgtype"
	"github.com/multigres/multigres/go/common/parser/ast"
)

// This file finds a statement's uses of objects that the shards lack, where the name of a function or type does not.

// overloadRisk is what the overloads that a call may use imply for its route.
type overloadRisk struct {
	flags reach
	// mayFailOnShard means that a shard either has the overload or raises an error.
	mayFailOnShard, mayBeCustomEquality bool
}

// checkObjects follows the walk of node's children.
func (a *analysis) checkObjects(node ast.Node, visible *scope) {
	switch node := node.(type) {
	case *ast.CollateClause:
		schema, name := splitName(a.getNames(node.Collname))
		if a.isMissingObject(Collation, schema, name) {
			a.addHidden("the collation "+name, NeedsSource)
		}
	case *ast.TypeCast:
		a.checkCast(node, visible)
	}
	use, isUse := a.describeUse(node)
	if !isUse {
		return
	}
	a.checkTextSearchArgument(use)
	if !a.catalog.ambiguousNames[use.routineKey] {
		return
	}
	risk := typeInference{a, visible, false}.assessOverloads(use)
	if risk != (overloadRisk{}) {
		risk = typeInference{a, visible, true}.assessOverloads(use)
	}
	name := use.name + "()"
	if use.isOperator {
		name = "the operator " + use.name
	}
	if a.addHidden(name, risk.flags); use.isOperator && risk.mayFailOnShard && risk.flags&NeedsSource != 0 {
		a.missingOperator = use.name
	}
	a.prefersSource = a.prefersSource || risk.mayFailOnShard
	if risk.mayBeCustomEquality {
		a.customEqualities = append(a.customEqualities, node)
	}
}

func (t typeInference) assessOverloads(use routineUse) (risk overloadRisk) {
	catalog, candidates := t.catalog, t.listCandidates(use)
	mayUseShardRoutine := false
	for _, arguments := range t.listCombinations(use) {
		for _, routine := range catalog.chooseOverloads(candidates, arguments) {
			risk.flags |= catalog.getOperatorReach(routine)
			risk.mayBeCustomEquality = risk.mayBeCustomEquality || routine.isCustomEquality() &&
				slices.Contains(arguments, routine.ParameterTypes[0])
			mayUseShardRoutine = mayUseShardRoutine || routine.isOnShards
			favorable := favorOverload(routine, arguments)
			if !catalog.isMissing(routine) || !slices.Contains(catalog.chooseOverloads(candidates, favorable), routine) {
				continue
			}
			risk.mayFailOnShard = true
			// A shard would silently use this one instead.
			if slices.ContainsFunc(candidates, func(other *Routine) bool {
				return other.isOnShards && catalog.acceptsArguments(other, favorable)
			}) {
				risk.flags |= NeedsSource
			}
		}
	}
	if risk.mayFailOnShard && !mayUseShardRoutine {
		risk.flags |= NeedsSource
	}
	return risk
}

// favorOverload gives each argument of any type that of routine's parameter. If it loses then, it always does.
func favorOverload(routine *Routine, arguments []uint32) []uint32 {
	arguments = slices.Clone(arguments)
	for i, parameter := range routine.ParameterTypes[:min(len(arguments), len(routine.ParameterTypes))] {
		if arguments[i] == anyType {
			arguments[i] = parameter
		}
	}
	return arguments
}

func (a *analysis) checkCast(conversion *ast.TypeCast, visible *scope) {
	target := a.findType(conversion.TypeName)
	if slices.Contains(textSearchTypes, target) {
		a.checkTextSearchName(conversion.Arg)
	}
	sources := a.catalog.missingCasts[target]
	if len(sources) == 0 {
		return
	}
	types := typeInference{a, visible, false}.inferTypes(conversion.Arg)
	if slices.ContainsFunc(types, func(oid uint32) bool { return slices.Contains(sources, a.catalog.getBaseType(oid)) }) {
		a.addHidden("a cast to "+a.catalog.types[target].Name, NeedsSource)
	}
	a.prefersSource = a.prefersSource || types == nil
}

func (a *analysis) isMissingObject(kind ObjectKind, schema, name string) bool {
	found, _ := a.findObject(kind, schema, name)
	return found != nil && a.catalog.isMissingObject(*found)
}

func (c *Catalog) isMissingObject(object Object) bool {
	return object.Schema != systemSchema && !object.IsInGroup && !c.usedByGroup[codeKey{object.Name, OnRead}]
}

// textSearchTypes has regconfig and regdictionary.
var textSearchTypes = []uint32{3734, 3769}

// checkTextSearchArgument is for a call such as to_tsvector('name', text).
func (a *analysis) checkTextSearchArgument(use routineUse) {
	if a.catalog.hasMissingTextSearch && slices.ContainsFunc(a.catalog.routines[use.routineKey], func(routine *Routine) bool {
		types := routine.ParameterTypes
		return len(types) == len(use.arguments) && len(types) > 1 && slices.Contains(textSearchTypes, types[0])
	}) {
		a.checkTextSearchName(use.arguments[0])
	}
}

func (a *analysis) checkTextSearchName(argument ast.Node) {
	if !a.catalog.hasMissingTextSearch {
		return
	}
	index := findStringMarker(removeParentheses(argument))
	if conversion, isCast := argument.(*ast.TypeCast); index < 0 {
		// A column has the name's OID already, and checkCast gets a cast of its own.
		_, isColumn := argument.(*ast.ColumnRef)
		a.prefersSource = a.prefersSource || !isColumn && (!isCast || a.findType(conversion.TypeName) == pgtype.TextOID)
		return
	}
	a.plan.dependsOnHoles = true
	text, _ := decodeString(a.lexemes[index].text, false)
	a.addTextSearchObject(text)
}

func (a *analysis) addTextSearchObject(qualifiedName string) {
	if schema, name := splitName(readNames(qualifiedName)); a.isMissingObject(TextSearchObject, schema, name) {
		a.addHidden("the text search configuration "+name, NeedsSource)
	}
}

// readNames returns the parts of a qualified name.
func readNames(text string) (names []string) {
	for _, part := range readLexemes(lexer{text: text}, nil, len(text)) {
		if part.isName() {
			names = append(names, part.text)
		}
	}
	return names
}
