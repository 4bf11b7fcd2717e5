package route

import (
	"maps"
	"slices"

	"github.com/multigres/multigres/go/common/parser/ast"
)

// analyzeCTE is analyzeQuery for a CTE of level. In a TableCode it follows a recursion, as along a row's ancestors.
//
// The proof is by induction: the recursive term may assume of each column what the first term gives it, if it then
// gives that column nothing else. A column for which that fails is unknown in the next try.
func (a *analysis) analyzeCTE(cte *ast.CommonTableExpr, isRecursive bool, level *scope) *relation {
	union, _ := removeParentheses(cte.Ctequery).(*ast.SelectStmt)
	if a.frame == nil || !isRecursive || union == nil || union.Op != ast.SETOP_UNION || union.WithClause != nil ||
		union.SortClause != nil || union.LimitCount != nil || union.LimitOffset != nil {
		return a.analyzeQuery(cte.Ctequery, level)
	}
	name := a.getName(cte.Ctename)
	first := a.analyzeQuery(union.Larg, level)
	assumed := first.rename(name, a.getNames(cte.Aliascolnames))
	assumed.condition, assumed.input, assumed.flags = nil, nil, 0
	for index := range assumed.columns {
		assumed.columns[index].elements = nil
	}
	level.ctes[name] = assumed
	occurrenceCount, callCount, subqueries := len(a.occurrences), len(a.calls), a.subqueries
	for {
		a.occurrences, a.calls, a.subqueries = a.occurrences[:occurrenceCount], a.calls[:callCount], maps.Clone(subqueries)
		next, isProved := a.analyzeQuery(union.Rarg, level), true
		for index, column := range assumed.columns {
			if column.operand != nil && !column.operand.covers(next.getOperand(index)) {
				assumed.columns[index].operand, isProved = nil, false
			}
		}
		if isProved {
			return a.uniteRelations(first, next)
		}
	}
}

// covers reports whether other has only NULL and columns that o has too, although of other rows.
func (o *operand) covers(other *operand) bool {
	return other != nil && !other.hasConstant() && !slices.ContainsFunc(other.columns, func(added tableColumn) bool {
		return !slices.ContainsFunc(o.columns, added.isEquivalent)
	})
}
