package route

import (
	"slices"

	"github.com/multigres/multigres/go/common/parser/ast"
)

// relation is an item of a FROM list, or the result of a query.
type relation struct {
	name    string
	columns []outputColumn
	// isOpen means that it may have columns with other names. Only the first positionCount are in their positions.
	isOpen        bool
	positionCount int
	// isComplete means that columns has every position.
	isComplete bool
	// flags has the reads that a locking clause on the relation turns into locks.
	flags Flags
	// occurrence is set for a co-located table.
	occurrence *occurrence
	// condition is set for a query that returns a row only if some input row satisfies it.
	condition *condition
	// input is set for a query that returns one row for each of these rows that satisfies its WHERE.
	input *scope
	// level has the FROM list of a SELECT.
	level *scope
}

type outputColumn struct {
	name string
	// operand is nil if the values are unknown.
	operand *operand
	// elements is the operand of an array's elements. Only a TableCode's statements have it.
	elements *operand
	types    typeSet
}

func newRelation(name string, columns []outputColumn) *relation {
	return &relation{name: name, columns: columns, positionCount: len(columns), isComplete: true}
}

func (r *relation) findColumn(name string) *outputColumn {
	for i := range r.columns {
		if r.columns[i].name == name {
			return &r.columns[i]
		}
	}
	return nil
}

// getOperand returns the operand in a position, or nil.
func (r *relation) getOperand(index int) *operand {
	if index >= r.positionCount {
		return nil
	}
	return r.columns[index].operand
}

func (r *relation) appendColumns(other *relation) {
	if r.isComplete {
		r.positionCount += other.positionCount
	}
	r.columns = append(r.columns, other.columns...)
	r.isOpen, r.isComplete = r.isOpen || other.isOpen, r.isComplete && other.isComplete
}

// rename returns a copy with another name, and with other names for its first columns.
func (r *relation) rename(name string, columnNames []string) *relation {
	renamed := *r
	renamed.name, renamed.columns = name, slices.Clone(r.columns)
	if len(columnNames) > r.positionCount {
		unknownColumns := make([]outputColumn, len(columnNames)-r.positionCount)
		renamed.columns = append(renamed.columns[:r.positionCount], unknownColumns...)
		renamed.isOpen = true
	}
	for i, columnName := range columnNames {
		renamed.columns[i].name = columnName
	}
	return &renamed
}

func (a *analysis) applyAlias(r *relation, alias *ast.Alias) *relation {
	if alias == nil {
		return r
	}
	a.spendSteps(len(r.columns))
	return r.rename(a.getName(alias.AliasName), a.getNames(alias.ColNames))
}

// scope has the names that one level of a query can see. The nil scope has none.
type scope struct {
	parent *scope
	// named has the relations that can qualify a column, and items those whose columns need no qualifier.
	named, items []*relation
	ctes         map[string]*relation
	// occurrences has the co-located tables of this level's joins, without those in subqueries.
	occurrences []*occurrence
}

func newItemScope(item *relation) *scope {
	result := &scope{named: []*relation{item}, items: []*relation{item}}
	if item.occurrence != nil {
		result.occurrences = []*occurrence{item.occurrence}
	}
	return result
}

// mergeScopes returns the level below parent that has the relations of both scopes.
func (a *analysis) mergeScopes(parent, left, right *scope) *scope {
	a.spendSteps(len(left.named) + len(right.named))
	return &scope{
		parent: parent, named: slices.Concat(left.named, right.named), items: slices.Concat(left.items, right.items),
		occurrences: slices.Concat(left.occurrences, right.occurrences),
	}
}

func (s *scope) findRelation(name string) *relation {
	for ; s != nil; s = s.parent {
		for _, candidate := range s.named {
			if candidate.name == name {
				return candidate
			}
		}
	}
	return nil
}

func (s *scope) findCTE(name string) *relation {
	for ; s != nil; s = s.parent {
		if found := s.ctes[name]; found != nil {
			return found
		}
	}
	return nil
}

// resolveColumn returns nil for a column that is unknown.
func (s *scope) resolveColumn(names []string) *operand {
	if column := s.findColumn(names); column != nil {
		return column.operand
	}
	return nil
}

// findColumn returns nil for a name that is unknown. The server rejects one that is ambiguous.
func (s *scope) findColumn(names []string) *outputColumn {
	tableName, name := splitName(names)
	if len(names) > 1 {
		owner := s.findRelation(tableName)
		if owner == nil || name == "" || len(names) > 2 && s.countRelations(tableName) > 1 {
			return nil
		}
		return owner.findColumn(name)
	}
	for ; s != nil; s = s.parent {
		isOpen := false
		for _, item := range s.items {
			if column := item.findColumn(name); column != nil {
				return column
			}
			isOpen = isOpen || item.isOpen
		}
		if isOpen {
			break
		}
	}
	return nil
}

// countSearchSteps estimates the cost of resolving a name.
func (s *scope) countSearchSteps() (count int) {
	const namesPerStep = 32
	for ; s != nil; s = s.parent {
		count += 1 + len(s.named)
		for _, item := range s.items {
			count += len(item.columns)
		}
	}
	return count / namesPerStep
}

// countRelations exceeds 1 if a schema is needed to tell the relations apart.
func (s *scope) countRelations(name string) (count int) {
	for ; s != nil; s = s.parent {
		for _, candidate := range s.named {
			if candidate.name == name {
				count++
			}
		}
	}
	return count
}

// addCondition records that the rows of the scope's tables have no effect unless they satisfy filter.
func (s *scope) addCondition(filter *condition) {
	if filter == nil {
		return
	}
	for _, table := range s.occurrences {
		table.conditions = append(table.conditions, filter)
	}
}
