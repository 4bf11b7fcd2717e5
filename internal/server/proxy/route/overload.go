package route

import (
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"
	"github.com/multigres/multigres/go/common/parser/ast"
)

// A name does not tell whether a shard has a routine: pg_trgm adds a % for texts, and many schemas a round for floats.
// For such a name the planner infers the types that the arguments may have. Every step errs towards more types.

// typeSet has the types that an expression may have. nil is any.
type typeSet []uint32

// maxTypeCombinationCount is the number of combinations of argument types beyond which an argument counts as any type.
const maxTypeCombinationCount = 64

// routineUse is a call of a function or an operator.
type routineUse struct {
	routineKey
	schema    string
	arguments []ast.Node
}

// typeInference infers types within one scope.
type typeInference struct {
	*analysis
	visible *scope
	// readsNumbers makes the type of a number depend on its digits, and so keeps the plan out of the cache.
	readsNumbers bool
}

type typedNode struct {
	node         ast.Node
	readsNumbers bool
}

// describeUse returns false if node applies no routine by name. An argument is nil if it is not one value.
func (a *analysis) describeUse(node ast.Node) (use routineUse, isUse bool) {
	var names *ast.NodeList
	switch node := node.(type) {
	case *ast.FuncCall:
		names, use.arguments = node.Funcname, getItems(node.Args)
		if node.AggWithinGroup {
			use.arguments = append(slices.Clone(use.arguments), make([]ast.Node, len(getItems(node.AggOrder)))...)
		}
		if slices.ContainsFunc(use.arguments, func(argument ast.Node) bool { return argument != nil && isNamed(argument) }) {
			use.arguments = make([]ast.Node, len(use.arguments))
		}
	case *ast.A_Expr:
		names, use.isOperator, use.arguments = node.Name, true, []ast.Node{node.Lexpr, node.Rexpr}
		if node.Lexpr == nil {
			use.arguments = use.arguments[1:]
		} else if node.Kind == ast.AEXPR_OP_ANY || node.Kind == ast.AEXPR_OP_ALL {
			use.arguments[1] = nil
		}
	case *ast.SubLink:
		names, use.isOperator, use.arguments = node.OperName, true, []ast.Node{node.Testexpr, nil}
	case *ast.SortBy:
		names, use.isOperator, use.arguments = node.UseOp, true, []ast.Node{node.Node, node.Node}
	}
	use.schema, use.name = splitName(a.getNames(names))
	return use, use.name != ""
}

func isNamed(argument ast.Node) bool {
	_, isNamed := argument.(*ast.NamedArgExpr)
	return isNamed
}

// listCandidates returns the overloads in the search path that no earlier one with the same parameters hides.
func (a *analysis) listCandidates(use routineUse) (candidates []*Routine) {
	schemas := a.schemas
	if use.schema != "" {
		schemas = []string{use.schema}
	}
	for _, schema := range schemas {
		earlier := candidates
		for _, routine := range a.catalog.routines[use.routineKey] {
			if routine.Schema == schema && !slices.ContainsFunc(earlier, func(other *Routine) bool {
				return slices.Equal(other.ParameterTypes, routine.ParameterTypes)
			}) {
				candidates = append(candidates, routine)
			}
		}
	}
	return candidates
}

// listCombinations returns each combination of the types that a call's arguments may have.
func (t typeInference) listCombinations(use routineUse) [][]uint32 {
	combinations := [][]uint32{nil}
	for _, argument := range use.arguments {
		types := t.inferTypes(argument)
		if len(types) == 0 || len(types)*len(combinations) > maxTypeCombinationCount {
			types = typeSet{anyType}
		}
		var extended [][]uint32
		for _, combination := range combinations {
			for _, oid := range types {
				extended = append(extended, append(slices.Clip(combination), oid))
			}
		}
		combinations = extended
	}
	t.spendSteps(len(combinations))
	return combinations
}

// inferTypes must follow walk.
func (t typeInference) inferTypes(node ast.Node) typeSet {
	key := typedNode{node, t.readsNumbers}
	types, isInferred := t.inferredTypes[key]
	if !isInferred {
		t.enter()
		types = t.inferNodeTypes(removeParentheses(node))
		t.leave()
		t.inferredTypes[key] = types
	}
	return types
}

func (t typeInference) inferNodeTypes(node ast.Node) typeSet {
	switch node := node.(type) {
	case *ast.A_Const:
		return t.inferConstantTypes(node)
	case *ast.ColumnRef:
		if column := t.visible.findColumn(t.getNames(node.Fields)); column != nil {
			return column.types
		}
	case *ast.TypeCast:
		if target := t.findType(node.TypeName); target != anyType {
			return typeSet{target}
		}
	case *ast.CollateClause:
		return t.inferTypes(node.Arg)
	case *ast.CoalesceExpr:
		return t.inferCommonTypes(getItems(node.Args))
	case *ast.MinMaxExpr:
		return t.inferCommonTypes(getItems(node.Args))
	case *ast.CaseExpr:
		return t.inferCommonTypes(listCaseResults(node))
	case *ast.SubLink:
		if subquery := t.subqueries[node]; node.SubLinkType == ast.EXPR_SUBLINK && subquery != nil && subquery.positionCount > 0 {
			return subquery.columns[0].types
		}
	case *ast.A_Expr:
		if node.Kind == ast.AEXPR_OP {
			return t.inferResultTypes(node)
		}
	case *ast.FuncCall:
		return t.inferResultTypes(node)
	}
	return nil
}

func listCaseResults(expression *ast.CaseExpr) (results []ast.Node) {
	for _, branch := range getItems(expression.Args) {
		results = append(results, branch.(*ast.CaseWhen).Result)
	}
	if expression.Defresult != nil {
		results = append(results, expression.Defresult)
	}
	return results
}

func (t typeInference) inferConstantTypes(constant *ast.A_Const) typeSet {
	switch constant.Val.(type) {
	case *ast.Boolean:
		return typeSet{pgtype.BoolOID}
	case *ast.String:
		return typeSet{pgtype.UnknownOID}
	case *ast.Integer:
		if number := t.getConstant(constant); number != nil && t.readsNumbers {
			t.plan.dependsOnHoles = true
			hole := t.query.holes[number.values[0].index]
			text := t.query.Text[hole.start:hole.end]
			if _, err := strconv.ParseInt(text, 10, 32); err == nil {
				return typeSet{pgtype.Int4OID}
			} else if strings.Contains(text, ".") {
				return typeSet{pgtype.NumericOID}
			}
		}
		return typeSet{pgtype.Int4OID, pgtype.Int8OID, pgtype.NumericOID}
	}
	if constant.Isnull {
		return typeSet{pgtype.UnknownOID}
	}
	return nil
}

// inferCommonTypes is for a construct whose type is that of one of its alternatives. The server requires one category
// of them, so a parameter beside a known type has that category.
func (t typeInference) inferCommonTypes(alternatives []ast.Node) (types typeSet) {
	var known []typeSet
	for _, alternative := range alternatives {
		added := t.inferTypes(alternative)
		if added != nil && !slices.Contains(added, pgtype.UnknownOID) {
			known = append(known, added)
		}
		if _, isParameter := removeParentheses(alternative).(*ast.ParamRef); added == nil && !isParameter {
			return nil
		}
		for _, oid := range added {
			if oid != pgtype.UnknownOID && !slices.Contains(types, oid) {
				types = append(types, oid)
			}
		}
	}
	// The result is a type to which each alternative converts implicitly, as an integer does to numeric.
	return slices.DeleteFunc(types, func(result uint32) bool {
		return slices.ContainsFunc(known, func(alternative typeSet) bool {
			return !slices.ContainsFunc(alternative, func(oid uint32) bool { return t.catalog.acceptsArgument(result, oid) })
		})
	})
}

func (t typeInference) inferResultTypes(node ast.Node) (types typeSet) {
	use, _ := t.describeUse(node)
	candidates := t.listCandidates(use)
	for _, arguments := range t.listCombinations(use) {
		for _, routine := range t.catalog.chooseOverloads(candidates, arguments) {
			if result := t.catalog.types[routine.ResultType]; result == nil || result.Category == "P" {
				return nil
			}
			if !slices.Contains(types, routine.ResultType) {
				types = append(types, routine.ResultType)
			}
		}
	}
	return types
}

// findType returns anyType for a name that the catalog lacks.
func (a *analysis) findType(typeName *ast.TypeName) uint32 {
	schema, name := splitName(a.getNames(typeName.Names))
	found, _ := a.findObject(Type, schema, name)
	if found == nil {
		return anyType
	}
	switch dataType := a.catalog.typesByName[[2]string{found.Schema, found.Name}]; {
	case dataType == nil:
		return anyType
	case typeName.ArrayBounds != nil:
		return dataType.Array
	default:
		return dataType.OID
	}
}

// inferColumnTypes returns the types of a result column, or nil if no name of the catalog needs them.
func (a *analysis) inferColumnTypes(target ast.Node, visible *scope) typeSet {
	if len(a.catalog.ambiguousNames)+len(a.catalog.missingCasts) == 0 {
		return nil
	}
	types := typeInference{a, visible, false}.inferTypes(target)
	if slices.Contains(types, pgtype.UnknownOID) {
		return nil
	}
	return types
}
